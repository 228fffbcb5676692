package nbd

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	pipeSize    = 512 << 10 // within the 1 MiB that Linux allows a pipe without privilege
	worthPiping = 32 << 10  // a shorter reply is copied faster than it is piped
)

// pipe passes pages to a socket by reference, so that only the client copies them.
// It is opened at its first use, and is empty between calls.
type pipe struct {
	ends [2]int
	open bool
}

// ready reports false if there are no descriptors for a pipe.
func (p *pipe) ready() bool {
	if !p.open && unix.Pipe2(p.ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK) == nil {
		p.open = true
		_, _ = unix.FcntlInt(uintptr(p.ends[1]), unix.F_SETPIPE_SZ, pipeSize) // a small pipe takes less of each reply
	}
	return p.open
}

// send returns how much of a copy of head, and then of pages, a non-blocking socket took.
// The socket holds the pages until the client reads them, so they must never change.
func (p *pipe) send(socket int, head []byte, pages []unix.Iovec) (sent int) {
	in, out := uintptr(p.ends[1]), uintptr(p.ends[0])
	held := count(unix.RawSyscall(unix.SYS_WRITE, in, uintptr(unsafe.Pointer(&head[0])), uintptr(len(head))))
	if held == len(head) {
		held += count(unix.RawSyscall6(unix.SYS_VMSPLICE, in, uintptr(unsafe.Pointer(&pages[0])), uintptr(len(pages)), unix.SPLICE_F_NONBLOCK, 0, 0))
	}
	sent = count(unix.RawSyscall6(unix.SYS_SPLICE, out, 0, uintptr(socket), 0, uintptr(held), unix.SPLICE_F_NONBLOCK))
	if sent < held {
		p.close() // the cheapest way to empty it
	}
	return sent
}

func (p *pipe) close() {
	if p.open {
		_, _ = unix.Close(p.ends[0]), unix.Close(p.ends[1])
		p.open = false
	}
}

// count is the result of a system call that moves bytes, or 0 if it failed.
func count(n, _ uintptr, errno unix.Errno) int {
	if errno != 0 {
		return 0
	}
	return int(n)
}
