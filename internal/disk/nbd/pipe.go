package nbd

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	pipeSize   = 512 << 10 // within the 1 MiB that Linux allows a pipe without privilege
	headerRoom = 32 << 10  // for over a thousand replies
)

// pipe passes pages to a socket by reference, so that only the client copies them.
// It is opened at its first use, and is empty between calls.
type pipe struct {
	ends [2]int
	open bool

	// headers is a mapping in which each byte is written once, so that a reply's header can go by reference too.
	headers []byte
}

// ready reports false if there are no descriptors for a pipe.
func (p *pipe) ready() bool {
	if !p.open && unix.Pipe2(p.ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK) == nil {
		p.open = true
		_, _ = unix.FcntlInt(uintptr(p.ends[1]), unix.F_SETPIPE_SZ, pipeSize) // a small pipe takes less of each reply
	}
	return p.open
}

// keep returns a copy of a header whose page never changes, or nil if there is no memory for that.
func (p *pipe) keep(header []byte) []byte {
	if len(p.headers)+len(header) > cap(p.headers) {
		p.dropHeaders()
		mapping, err := unix.Mmap(-1, 0, headerRoom, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE)
		if err != nil {
			return nil
		}
		p.headers = mapping[:0]
	}
	p.headers = append(p.headers, header...)
	return p.headers[len(p.headers)-len(header):]
}

// dropHeaders leaves their pages to the socket, if it still holds any.
func (p *pipe) dropHeaders() {
	if p.headers != nil {
		_ = unix.Munmap(p.headers[:cap(p.headers)])
		p.headers = nil
	}
}

// send returns how much of pages a non-blocking socket took. The socket holds them until the client reads them, so they must never change.
func (p *pipe) send(socket int, pages []unix.Iovec) (sent int) {
	in, out := uintptr(p.ends[1]), uintptr(p.ends[0])
	held := count(unix.RawSyscall6(unix.SYS_VMSPLICE, in, uintptr(unsafe.Pointer(&pages[0])), uintptr(len(pages)), unix.SPLICE_F_NONBLOCK, 0, 0))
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
