package files

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"swarmboot/internal/lab/rig"
	"swarmboot/test/must"
)

// submitWrite makes a write through Linux's AIO, as QEMU does with aio=native, and calls meanwhile while that is under way.
func submitWrite(t *testing.T, file *os.File) func(data []byte, meanwhile func()) error {
	submit := submitWriteAt(t, file)
	return func(data []byte, meanwhile func()) error { return submit(data, 0, meanwhile) }
}

func submitWriteAt(t *testing.T, file *os.File) func(data []byte, off int64, meanwhile func()) error {
	var queue uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&queue)), 0); errno != 0 {
		t.Fatal(errno)
	}
	t.Cleanup(func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, queue, 0, 0) })
	return func(data []byte, off int64, meanwhile func()) error {
		const write = 1
		request := &struct {
			_                   [16]byte
			operation, priority uint16
			fd                  uint32
			data                unsafe.Pointer
			length, offset      uint64
			_                   [16]byte
		}{operation: write, fd: uint32(file.Fd()), data: unsafe.Pointer(&data[0]), length: uint64(len(data)), offset: uint64(off)}
		defer runtime.KeepAlive(request)
		if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, queue, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
			return errno
		}
		meanwhile()
		var event struct{ _, _, result, _ int64 }
		for errno := unix.EINTR; errno == unix.EINTR; {
			_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, queue, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		}
		if event.result != int64(len(data)) {
			return fmt.Errorf("the write gave %d", event.result)
		}
		return nil
	}
}

// N2601, N2602, N1506, N1847: however a write is made, every way to read has it once it has returned.
// That holds although pages are read and the file is opened meanwhile, and over a restart of the node and of the file's server.
func TestEveryReaderHasEveryWrite(t *testing.T) {
	for name, first := range map[string]int{"cached": 0, "direct": unix.O_DIRECT} { // how the first handle for writing is opened
		t.Run(name, func(t *testing.T) { everyReaderHasEveryWrite(t, first) })
	}
}

func everyReaderHasEveryWrite(t *testing.T, first int) {
	const length, rounds = 4 * page, 60
	h := newHost(t)
	h.attach("--file disk")
	h.open(os.O_RDWR | first)
	private, _ := h.mapping(unix.PROT_READ, unix.MAP_PRIVATE)
	buffered, direct := h.open(os.O_RDWR), h.open(os.O_RDWR|unix.O_DIRECT)
	must.Get(buffered.WriteAt(filled(0, length), 0))
	h.expect("a private mapping", private, filled(0, length))
	must.Get(buffered.WriteAt(filled(1, length), 0))
	h.expect("a private mapping", private, filled(1, length))

	shared, _ := h.mapping(unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	fromPipe, toPipe, err := os.Pipe()
	must.Pass(t, err)
	defer fromPipe.Close()
	defer toPipe.Close()
	readers := []struct {
		name string
		read func(into []byte)
	}{
		{"a shared mapping", func(into []byte) { copy(into, shared) }},
		{"a private mapping", func(into []byte) { copy(into, private) }},
		{"read", func(into []byte) { must.Get(buffered.ReadAt(into, 0)) }},
		{"a new opener", func(into []byte) { copy(into, h.readFile(length)) }},
		{"sendfile", func(into []byte) {
			must.Get(unix.Sendfile(int(toPipe.Fd()), int(buffered.Fd()), new(int64), length))
			must.Get(io.ReadFull(fromPipe, into))
		}},
		{"a direct read", func(into []byte) { must.Get(direct.ReadAt(into, 0)) }},
	}
	disturb := func() {
		readers[0].read(make([]byte, length))
		h.open(os.O_RDONLY).Close()
		_, unmap := h.mappingOf(h.open(os.O_RDWR|unix.O_DIRECT), unix.PROT_READ, unix.MAP_PRIVATE)
		unmap()
		readers[2].read(make([]byte, length))
	}
	beside := func(write func(data []byte) error) func([]byte) error {
		return func(data []byte) error {
			done := make(chan error)
			go func() { done <- write(data) }()
			disturb()
			return <-done
		}
	}
	submit := submitWrite(t, direct)
	writers := map[string]func([]byte) error{
		"a buffered write":      beside(func(data []byte) error { _, err := buffered.WriteAt(data, 0); return err }),
		"a direct write":        beside(func(data []byte) error { _, err := direct.WriteAt(data, 0); return err }),
		"an asynchronous write": func(data []byte) error { return submit(data, func() { copy(make([]byte, length), shared) }) },
		"a store":               func(data []byte) error { copy(shared, data); return nil },
		"a hole": beside(func(data []byte) error {
			clear(data)
			return unix.Fallocate(int(buffered.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, length)
		}),
	}
	value := byte(1)
	for _, fault := range []func(){func() {}, h.replaceServer, func() { h.restart(rig.Group.Kill, func() {}) }} {
		fault()
		for range rounds {
			for writer, write := range writers {
				value++
				want, got := filled(value, length), filled(^value, length)
				must.Pass(t, write(want))
				for _, reader := range readers {
					reader.read(got)
					h.expect(reader.name+" after "+writer, got, want)
				}
			}
		}
	}
}

// N2872: a write that passed the cache by was undone by the write-back of a store to another part of its page.
func TestAStoreUndoesNoWriteToItsPage(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk")
	h.open(os.O_RDWR | unix.O_DIRECT)
	file := h.open(os.O_RDWR)
	pages, _ := h.mapping(unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	ctx, stop := context.WithCancel(t.Context())
	var storing sync.WaitGroup
	defer storing.Wait()
	defer stop()
	storing.Go(func() {
		for value := byte(0); ctx.Err() == nil; value++ {
			must.Do(copyByKernel(pages[page/2:], []byte{value}))
			runtime.Gosched()
		}
	})
	for turn := range 500 {
		want, got := []byte{byte(turn)}, []byte{0}
		must.Get(file.WriteAt(want, 0))
		must.Get(file.ReadAt(got, 0))
		h.expect("the writer", got, want)
	}
}

// A socket's reader has a store once that has been written back. A commit has every store, since it waits until the file is unmapped.
func TestStoresToAMappingReachTheDiskBeforeACommit(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk")
	pages, unmap := h.mapping(unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	copy(pages, filled(1, page))
	h.fails("commit vm --name next", 75, "in use")
	must.Pass(t, unix.Msync(pages, unix.MS_SYNC))
	h.expect("the socket after msync", h.readSocket(page), filled(1, page))

	copy(pages, filled(2, page))
	unmap()
	h.run("commit vm --name next")
	h.run("detach vm")
	h.run("attach next --vm vm --file disk")
	h.expect("the new image", h.readFile(mib), append(filled(2, page), h.image[page:mib]...))
}

func TestAReadOnlyFileKeepsItsPages(t *testing.T) {
	h := newHost(t)
	other := h.publish("other", imageSpec+",seed=2")
	h.attach("--file disk --read-only")
	pinned, unmap := h.mapping(unix.PROT_READ, unix.MAP_SHARED)
	h.expect("the first reader", pinned, h.image[:mib])
	unmap()
	h.awaitUnused()
	h.restart(rig.Group.Kill, h.replaceServer)
	for _, sharing := range []int{unix.MAP_SHARED, unix.MAP_PRIVATE} {
		pages, unmap := h.mapping(unix.PROT_READ, sharing)
		h.expect("a later mapping", pages[:page], h.image[:page])
		unmap()
		h.expect("a later reader", h.readFile(page), h.image[:page])
	}
	if reads := h.look().Activity.Reads; reads > 0 {
		t.Errorf("the node's new run got %d reads", reads)
	}

	h.run("attach other --vm vm --file disk --read-only --fresh")
	if bytes.Equal(other[:mib], h.image[:mib]) {
		t.Fatal("the two images are alike")
	}
	h.expect("the path's next disk", h.readFile(mib), other[:mib])
}

func TestAClosedFileShowsTheFolderThatWasRestored(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk")
	restore := h.backUp()
	h.writeFile(filled(1, page))
	h.expect("the file", h.readFile(page), filled(1, page))
	h.awaitUnused()
	h.restart(rig.Group.Stop, restore)
	h.expect("the socket", h.readSocket(page), h.image[:page])
	h.expect("the file", h.readFile(page), h.image[:page])
}

// X115: the kernel copies a buffered write into its cache before the server can refuse it.
func TestARefusedWriteLeavesTheCache(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk")
	late := h.open(os.O_RDWR)
	pages, _ := h.mapping(unix.PROT_READ, unix.MAP_SHARED)
	must.Get(exec.Command("dd", "if=/dev/zero", "of="+h.path, "bs=4096", "count=1", "conv=notrunc").Output())
	h.expect("the mapping", pages, filled(0, page))
	if _, err := late.WriteAt(filled(1, 100), 0); !errors.Is(err, unix.EPERM) {
		t.Fatalf("a second writer got %v", err)
	}
	h.until("the mapping has the disk's bytes", func() bool { return bytes.Equal(pages[:page], filled(0, page)) })
	h.expect("the file", h.readFile(page), filled(0, page))
}

// N2462: the server needs no right to read its own file, as when libvirt has given that to QEMU's user.
func TestAServerThatCannotReadItsFileKeepsMappingsFresh(t *testing.T) {
	h := newHost(t)
	attached := make(chan error)
	go func() {
		runtime.LockOSThread() // only this thread and its child lack the rights
		must.Do(unix.Prctl(unix.PR_CAPBSET_DROP, unix.CAP_DAC_OVERRIDE, 0, 0, 0))
		must.Do(unix.Prctl(unix.PR_CAPBSET_DROP, unix.CAP_DAC_READ_SEARCH, 0, 0, 0))
		attached <- h.command("attach rc --vm vm --file disk").Run()
		select {} // The thread's end would kill any daemon that it had started.
	}()
	must.Pass(t, <-attached, os.Chown(h.path, 65534, 65534))
	h.disk = *h.look()
	pages, _ := h.mapping(unix.PROT_READ, unix.MAP_PRIVATE)
	h.expect("the mapping", pages, h.image[:page])
	h.socketsRefuse("beside the mapping")
	submit := submitWrite(t, h.open(os.O_RDWR|unix.O_DIRECT))
	for value := range byte(20) {
		must.Pass(t, submit(filled(value, page), func() { copy(make([]byte, page), pages) }))
		h.expect("the mapping", pages, filled(value, page))
	}
}
