package nbd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/platform/goruntime"
	"swarmboot/test/must"
)

// bothSockets runs a test with workers that Go's poller starts, and with ones that wait on their threads.
func bothSockets(t *testing.T, test func(t *testing.T)) {
	for name, procs := range map[string]int{"poller": 1, "thread": 8} {
		t.Run(name, func(t *testing.T) {
			defer useThreads(runtime.GOMAXPROCS(0))
			useThreads(procs)
			test(t)
		})
	}
}

// useThreads lets half of that many threads be dedicated.
func useThreads(threads int) {
	runtime.GOMAXPROCS(threads)
	goruntime.NewProcessors(threads).SetDisks(threads / 2)
}

// stallingDisk holds every operation at offset 0, and so every flush, until release is closed.
func stallingDisk(size int) (d *memoryDisk, stalled *atomic.Int32, release chan struct{}) {
	d, stalled, release = newMemoryDisk(size), new(atomic.Int32), make(chan struct{})
	d.cold = func(off int64) bool { return off == 0 }
	d.before = func(ctx context.Context, _ int, off int64) error {
		if off == 0 {
			stalled.Add(1)
			select {
			case <-release:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	}
	return d, stalled, release
}

func TestRefusalsLeaveTheConnectionUsable(t *testing.T) {
	const size = 8192
	for _, structured := range []bool{false, true} {
		for _, c := range []struct {
			request
			readOnly bool
			want     Errno
		}{
			{request{command: cmdRead, offset: size, length: 1}, false, EINVAL},
			{request{command: cmdRead, offset: math.MaxUint64, length: 2}, false, EINVAL},
			{request{command: cmdRead, length: math.MaxUint32}, false, EINVAL},
			{request{command: cmdRead}, false, EINVAL},
			{request{command: cmdRead, length: 1, flags: flagNoHole}, false, EINVAL},
			{request{command: cmdTrim, offset: 1, length: size}, false, EINVAL},
			{request{command: cmdBlockStatus, offset: 1, length: size}, false, EINVAL},
			{request{command: 5, length: 1}, false, EINVAL},
			{request{command: 999}, false, EINVAL},
			{request{command: cmdWrite, length: 1 << 20}, false, ENOSPC},
			{request{command: cmdZero, offset: 1, length: size}, false, ENOSPC},
			{request{command: cmdWrite, length: 512}, true, EPERM},
			{request{command: cmdTrim, length: 512}, true, EPERM},
			{request{command: cmdZero, length: 512}, true, EPERM},
		} {
			disk := newMemoryDisk(size)
			w := serve(t, device.Config{Disk: disk, ReadOnly: c.readOnly}).transmit(t, structured)
			w.put(request{command: cmdFlush, cookie: 1}.append(c.withPayload()))
			if why := w.expect(0, c.want); structured && len(why) == 0 {
				t.Errorf("%+v: no message", c)
			}
			w.expect(1, 0)
			if !bytes.Equal(disk.snapshot(), randomBytes(0, size)) {
				t.Errorf("%+v changed the disk", c)
			}
		}
	}
}

func TestBadRequestsEndTheConnection(t *testing.T) {
	for cause, input := range map[string][]byte{
		"magic number": make([]byte, requestSize),
		"the limit is": request{command: cmdWrite, length: maxPayload + 1}.append(nil),
	} {
		f := serve(t, device.Config{Disk: newMemoryDisk(4096)})
		w := f.transmit(t, false)
		w.put(input)
		_, err := io.ReadAll(w)
		must.Pass(t, err)
		if log := f.logged(t); !strings.Contains(log, cause) {
			t.Errorf("the log lacks %q: %s", cause, log)
		}
	}
}

func TestDiskErrorsReachTheClient(t *testing.T) {
	disk := newMemoryDisk(4096)
	disk.cold = func(off int64) bool { return off == 0 }
	disk.before = func(_ context.Context, command int, _ int64) error {
		if command == cmdWrite {
			return fmt.Errorf("overlay: %w", syscall.ENOSPC)
		}
		return errors.New("no origin answers")
	}
	var served, failed atomic.Int32
	f := serve(t, device.Config{Disk: disk, OnRead: func(n int, _ time.Duration, err error) {
		if err != nil {
			failed.Add(1)
		} else {
			served.Add(int32(n))
		}
	}})
	c, p := dial(t, f.uri), make([]byte, 512)
	if r, w, s := c.ReadAt(p, 0), c.WriteAt(p, 0), c.Flush(); !errors.Is(r, EIO) || !errors.Is(w, ENOSPC) || !errors.Is(s, EIO) {
		t.Fatalf("read: %v; write: %v; flush: %v", r, w, s)
	}
	must.Pass(t, c.ReadAt(p, 512))
	c.Close()
	if log := f.logged(t); served.Load() != 512 || failed.Load() != 1 || !strings.Contains(log, "no origin answers") {
		t.Fatalf("%d bytes served, %d reads failed, log: %s", served.Load(), failed.Load(), log)
	}
}

func TestFUAFlushesBeforeTheReply(t *testing.T) {
	disk := newMemoryDisk(maxPayload + 1)
	w := serve(t, device.Config{Disk: disk}).transmit(t, false)
	for i, r := range []request{
		{command: cmdWrite, length: maxPayload},
		{command: cmdWrite, length: 1, flags: flagFUA},
		{command: cmdTrim, length: maxPayload + 1, flags: flagFUA},
		{command: cmdZero, length: maxPayload + 1, flags: flagFUA | flagNoHole},
	} {
		w.put(r.withPayload())
		if w.expect(0, 0); int(disk.flushes.Load()) != i {
			t.Fatalf("%d flushes after %+v, want %d", disk.flushes.Load(), r, i)
		}
	}
}

func TestBlockStatus(t *testing.T) {
	disk := newMemoryDisk(8192)
	clear(disk.bytes[2048:6144])
	w := serve(t, device.Config{Disk: disk}).transmit(t, true)
	for flags, words := range map[uint16][]uint32{
		0:          {allocationID, 1948, 0, 4096, stateHoleAndZero, 956, 0},
		flagReqOne: {allocationID, 1948, 0},
	} {
		var want []byte
		for _, word := range words {
			want = be.AppendUint32(want, word)
		}
		w.put(request{flags, cmdBlockStatus, 0, 100, 7000}.append(nil))
		if got := w.expect(0, 0); !bytes.Equal(got, want) {
			t.Errorf("flags %d: got %x, want %x", flags, got, want)
		}
	}
}

func TestBlockedRequestsHoldUpNoOthers(t *testing.T) {
	bothSockets(t, func(t *testing.T) {
		disk, stalled, release := stallingDisk(8192)
		w := serve(t, device.Config{Disk: disk}).transmit(t, true)
		blocked := []uint16{cmdRead, cmdWrite, cmdFlush, cmdZero, cmdBlockStatus}
		for i, command := range blocked {
			w.put(request{command: command, cookie: 1, length: 512}.withPayload())
			eventually(t, "the request reaches the disk", func() bool { return int(stalled.Load()) == i+1 })
			w.put(request{command: cmdRead, cookie: 2, offset: 4096, length: 512}.append(nil))
			w.expect(2, 0)
		}
		w.put(request{command: cmdDisconnect}.append(nil)) // replies are still due
		close(release)
		for range blocked {
			w.expect(1, 0)
		}
		w.expectEnd()
	})
}

func TestDeparturesAreQuietAndLeakNothing(t *testing.T) {
	descriptors := func() int {
		entries, err := os.ReadDir("/proc/self/fd")
		must.Pass(t, err)
		return len(entries)
	}
	bothSockets(t, func(t *testing.T) {
		disk, stalled, _ := stallingDisk(8 << 20)
		f := serve(t, device.Config{Disk: disk})
		before := descriptors()
		f.connect(t).Close()
		f.greet(t).option(optAbort, nil)
		dial(t, f.uri).Close()
		for _, c := range []struct {
			input  []byte
			stalls int32
		}{
			{request{command: cmdRead, length: 512}.append(nil), 1},
			{bytes.Repeat(request{command: cmdRead, length: 512}.append(nil), 1000), device.MaxRequests},
			{bytes.Repeat(request{command: cmdRead, length: 8 << 20}.append(nil), 20), 2*maxPayload/(8<<20) + device.OwnBytes/(1<<20)}, // whole, and in parts
			{bytes.Repeat(request{command: cmdRead, offset: 1, length: 1 << 20}.append(nil), 100), 0},                                  // replies unread
			{request{command: cmdWrite, offset: 1, length: 4096}.withPayload()[:100], 0},
			{request{}.append(nil)[:5], 0},
		} {
			stalled.Store(0)
			w := f.transmit(t, false)
			w.put(c.input)
			eventually(t, "the reads reach the disk", func() bool { return stalled.Load() >= c.stalls })
			time.Sleep(10 * time.Millisecond) // room for a mistake
			if stalled.Load() != c.stalls {
				t.Errorf("%d requests are in progress, want %d", stalled.Load(), c.stalls)
			}
			w.Close()
			eventually(t, "the client is gone", func() bool { return f.Clients() == 0 })
		}
		eventually(t, "descriptors are closed", func() bool { return descriptors() <= before+1 }) // our end of the aborted one
		if log := f.logged(t); log != "" || !bytes.Equal(disk.snapshot(), randomBytes(0, 8<<20)) {
			t.Fatalf("the disk changed, or this was logged: %s", log)
		}
	})
}

func TestCloseFailsNoRequest(t *testing.T) {
	bothSockets(t, func(t *testing.T) {
		disk, stalled, _ := stallingDisk(4096)
		f := serve(t, device.Config{Disk: disk})
		greeted, c, results := f.greet(t), dial(t, f.uri), make(chan error)
		for range 4 {
			go func() { results <- c.ReadAt(make([]byte, 512), 0) }()
		}
		eventually(t, "the reads stall", func() bool { return stalled.Load() == 4 })
		must.Pass(t, f.Close())
		for range 4 {
			if err := <-results; err == nil || errors.As(err, new(Errno)) {
				t.Errorf("got %v, want a broken connection", err)
			}
		}
		greeted.expectEnd()
		if log := f.logged(t); log != "" {
			t.Fatal(log)
		}
	})
}

func TestTooManyClientsAreRefused(t *testing.T) {
	f := serve(t, device.Config{Disk: newMemoryDisk(4096)})
	first := dial(t, f.uri)
	for range device.MaxClients - 1 {
		f.connect(t)
	}
	if _, err := Dial(t.Context(), f.uri); err == nil {
		t.Fatal("a client past the limit was served")
	}
	first.Close()
	dial(t, f.uri)
}

func FuzzRequests(f *testing.F) {
	for command := range uint16(9) {
		f.Add(request{command: command, offset: 100, length: 600}.withPayload(), command%2 == 1)
	}
	server := serve(f, device.Config{Disk: newMemoryDisk(4096)})
	f.Fuzz(func(t *testing.T, input []byte, structured bool) {
		w := server.transmit(t, structured)
		go func() {
			_, _ = w.Write(input)
			_ = w.Conn.(*net.UnixConn).CloseWrite()
		}()
		if _, err := io.Copy(io.Discard, w); err != nil && !device.IsDeparture(err) {
			t.Fatal(err)
		}
	})
}
