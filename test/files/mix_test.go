package files

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"swarmboot/internal/lab/rig"
	"swarmboot/test/must"
)

var (
	mixSeed    = flag.Uint64("mix-seed", 1, "the seed of the random mix of changes")
	mixChanges = flag.Int("mix-changes", 150, "how many changes each of the mix's writers makes in each round")
)

// mix is a file's first MiB, with each way to reach it, and the bytes that it must have.
type mix struct {
	buffered, direct, reader *os.File
	shared, private, want    []byte
}

// Four threads each change a quarter of the file's first MiB in every way, at any offset, while others read all of it.
// Each later read, the socket, the holes and a commit must agree with a plain array of bytes.
func TestARandomMixOfChangesLeavesTheRightBytes(t *testing.T) {
	for name, first := range map[string]int{"cached": 0, "direct": unix.O_DIRECT} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.attach("--file disk")
			for round, fault := range []func(){func() {}, h.replaceServer, func() { h.restart(rig.Group.Kill, func() {}) }} {
				h.runMix(first, uint64(round), fault)
				h.expect("a copy that skips the holes", h.readData(mib), h.image[:mib])
				h.expect("the socket", h.readSocket(mib), h.image[:mib])
			}
			h.run("commit vm --name next")
			h.run("attach next --vm vm --file disk --fresh --read-only")
			h.expect("the new image", h.readData(len(h.image)), h.image)
		})
	}
}

// runMix keeps h.image up to date, and leaves the file closed.
func (h *host) runMix(first int, round uint64, fault func()) {
	const writers, part = 4, mib / 4
	defer h.open(os.O_RDWR | first).Close()
	m := mix{buffered: h.open(os.O_RDWR), direct: h.open(os.O_RDWR | unix.O_DIRECT), reader: h.open(os.O_RDONLY), want: h.image}
	var unmapShared, unmapPrivate func()
	m.shared, unmapShared = h.mapping(unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	m.private, unmapPrivate = h.mapping(unix.PROT_READ, unix.MAP_PRIVATE)

	var changing errgroup.Group
	for n := range writers {
		random, submit := rand.New(rand.NewPCG(*mixSeed, round*writers+uint64(n))), submitWriteAt(h.t, m.direct)
		changing.Go(func() error { return m.change(random, n*part, part, submit) })
	}
	ctx, stop := context.WithCancel(h.t.Context())
	var reading sync.WaitGroup
	reading.Go(func() { m.disturb(ctx) })
	fault()
	err := changing.Wait()
	stop()
	reading.Wait()
	unmapShared()
	unmapPrivate()
	must.Pass(h.t, err, m.buffered.Close(), m.direct.Close(), m.reader.Close())
}

// copyByKernel is copy inside system calls. A page fault in Go's own code would hold up the runtime, and with it the node's restart.
func copyByKernel(to, from []byte) error {
	between, err := unix.MemfdCreate("copy", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	length := min(len(to), len(from))
	_, writeErr := unix.Pwrite(between, from[:length], 0)
	copied, readErr := unix.Pread(between, to[:length], 0)
	if copied != length {
		err = io.ErrShortWrite
	}
	return errors.Join(err, writeErr, readErr, unix.Close(between))
}

// disturb takes pages out of the cache and brings them back, at any moment of a change.
func (m mix) disturb(ctx context.Context) {
	for into := make([]byte, 16*page); ctx.Err() == nil; {
		off := rand.IntN(mib - len(into))
		must.Do(unix.Fadvise(int(m.reader.Fd()), int64(off), int64(len(into)), unix.FADV_DONTNEED))
		must.Get(m.reader.ReadAt(into, int64(off)))
		must.Do(copyByKernel(into, m.private[rand.IntN(mib):]))
	}
}

// change makes random changes to a range of whole pages, and reads some of that range after each.
func (m mix) change(random *rand.Rand, start, length int, submit func([]byte, int64, func()) error) error {
	pick := func(unit int) (off, size int) {
		size = unit * (1 + random.IntN([]int{2 * sector, 3 * page, length}[random.IntN(3)]/unit))
		return start + unit*random.IntN((length-size)/unit+1), size
	}
	zero := func(mode uint32) func([]byte, int64) (int, error) {
		return func(data []byte, off int64) (int, error) {
			clear(data)
			return 0, unix.Fallocate(int(m.buffered.Fd()), mode|unix.FALLOC_FL_KEEP_SIZE, off, int64(len(data)))
		}
	}
	type way struct {
		name string
		unit int
		do   func(data []byte, off int64) (int, error)
	}
	changes := []way{
		{"a buffered write", 1, m.buffered.WriteAt},
		{"a direct write", sector, m.direct.WriteAt},
		{"an asynchronous write", sector, func(data []byte, off int64) (int, error) { return 0, submit(data, off, func() {}) }},
		{"a store", 1, func(data []byte, off int64) (int, error) { return 0, copyByKernel(m.shared[off:], data) }},
		{"a hole", 1, zero(unix.FALLOC_FL_PUNCH_HOLE)},
		{"a zeroing", 1, zero(unix.FALLOC_FL_ZERO_RANGE)},
	}
	reads := []way{
		{"a buffered read", 1, m.buffered.ReadAt},
		{"a reader's own handle", 1, m.reader.ReadAt},
		{"a direct read", sector, m.direct.ReadAt},
		{"a shared mapping", 1, func(into []byte, off int64) (int, error) { return 0, copyByKernel(into, m.shared[off:]) }},
		{"a private mapping", 1, func(into []byte, off int64) (int, error) { return 0, copyByKernel(into, m.private[off:]) }},
	}
	changedBy := make([]string, length/sector)
	for range *mixChanges {
		change, read := changes[random.IntN(len(changes))], reads[random.IntN(len(reads))]
		off, size := pick(change.unit)
		data := filled(byte(1+random.IntN(255)), size)
		if _, err := change.do(data, int64(off)); err != nil {
			return fmt.Errorf("%s: %w", change.name, err)
		}
		copy(m.want[off:], data)
		for i := (off - start) / sector; i*sector < off-start+size; i++ {
			changedBy[i] = change.name
		}
		off, size = pick(read.unit)
		got := filled(0, size)
		if _, err := read.do(got, int64(off)); err != nil {
			return fmt.Errorf("%s: %w", read.name, err)
		}
		for i := 0; !bytes.Equal(got[i:], m.want[off+i:off+size]); i++ {
			if at := off + i; got[i] != m.want[at] {
				return fmt.Errorf("%s has %d at byte %d, want %d after %s", read.name, got[i], at, m.want[at], changedBy[(at-start)/sector])
			}
		}
	}
	return nil
}

// readData reads the start of the file as cp does, which takes the holes for zeros.
func (h *host) readData(length int) []byte {
	h.t.Helper()
	file, got := h.open(os.O_RDONLY), make([]byte, length)
	defer file.Close()
	for end := int64(0); ; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) || start >= int64(length) {
			return got
		}
		must.Pass(h.t, err)
		end = min(must.Get(file.Seek(start, unix.SEEK_HOLE)), int64(length))
		if start%page != 0 || end%page != 0 {
			h.t.Fatalf("the data from %d to %d is not in whole blocks", start, end)
		}
		must.Get(file.ReadAt(got[start:end], start))
	}
}
