package vfs

import (
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// aioDepth is the most reads that are at the devices at once. It fills an NVMe drive.
	aioDepth = 256
	// aioPoll is the longest that a new read waits to be submitted while none ends.
	aioPoll = time.Millisecond
)

// iocb and ioEvent are the kernel's structures, as in linux/aio_abi.h. An opcode of 0 is a read.
type (
	iocb struct {
		data        uint64
		_           [3]uint32 // key, flags, opcode and priority
		fd          uint32
		buf, length uint64
		offset      int64
		_           [2]uint64
	}
	ioEvent struct {
		data, _   uint64
		result, _ int64
	}
)

type aioRead struct {
	control iocb
	done    chan int // takes the count of bytes, which is negative after a failure
}

// aioQueue does the direct reads of many goroutines with one thread, which runs only while there are any.
// Waking a thread for each read takes more of a processor than the read itself.
type aioQueue struct {
	context uintptr

	mu      sync.Mutex
	waiting []*aioRead
	running bool
}

// sharedAIO returns nil if the kernel gives the process no asynchronous I/O.
var sharedAIO = sync.OnceValue(func() *aioQueue {
	q := &aioQueue{}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, aioDepth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil
	}
	return q
})

// read returns the count of bytes, which is negative after a failure.
func (q *aioQueue) read(fd int, buf []byte, offset int64) int {
	var pinner runtime.Pinner
	pinner.Pin(&buf[0])
	defer pinner.Unpin()
	address := uint64(uintptr(unsafe.Pointer(&buf[0])))
	r := &aioRead{iocb{fd: uint32(fd), buf: address, length: uint64(len(buf)), offset: offset}, make(chan int, 1)}
	q.mu.Lock()
	q.waiting = append(q.waiting, r)
	if !q.running {
		q.running = true
		go q.run()
	}
	q.mu.Unlock()
	return <-r.done
}

func (q *aioQueue) run() {
	submitted := map[uint64]*aioRead{} // by control.data
	var serial uint64
	for {
		q.mu.Lock()
		batch := q.waiting[:min(len(q.waiting), aioDepth-len(submitted))]
		q.waiting = q.waiting[len(batch):]
		idle := len(batch)+len(submitted) == 0
		q.running = !idle
		q.mu.Unlock()
		if idle {
			return
		}
		controls := make([]*iocb, len(batch))
		for i, r := range batch {
			serial++
			r.control.data, controls[i], submitted[serial] = serial, &r.control, r
		}
		for _, event := range append(q.submit(controls), q.reap()...) {
			submitted[event.data].done <- int(event.result)
			delete(submitted, event.data)
		}
	}
}

// submit starts reads, and returns an event for each one that the kernel refuses.
func (q *aioQueue) submit(controls []*iocb) (refused []ioEvent) {
	for len(controls) > 0 {
		taken, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(controls)), uintptr(unsafe.Pointer(&controls[0])))
		if errno != 0 {
			refused, taken = append(refused, ioEvent{data: controls[0].data, result: -int64(errno)}), 1
		}
		controls = controls[taken:]
	}
	return refused
}

// reap returns the reads that have ended, after waiting up to aioPoll for the first.
func (q *aioQueue) reap() []ioEvent {
	events, timeout := make([]ioEvent, aioDepth), unix.NsecToTimespec(int64(aioPoll))
	count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, 1, aioDepth, uintptr(unsafe.Pointer(&events[0])), uintptr(unsafe.Pointer(&timeout)), 0)
	if errno != 0 { // a signal
		return nil
	}
	return events[:count]
}
