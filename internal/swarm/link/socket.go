package link

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// unsentLimit keeps the kernel's queue short: what is in there cannot be overtaken. It is 1 ms at 1 Gb/s.
	unsentLimit = 128 << 10
	// leastRTO replaces the 200 ms that TCP adds to a round trip before it sends a lost packet again. It outlasts a delayed acknowledgement.
	leastRTO = 50 * time.Millisecond
	// siteRoundTrip is longer than any within one site.
	siteRoundTrip = 10 * time.Millisecond
)

// socket is what a link's TLS runs on. It can gather writes, because crypto/tls makes one for every 16 KiB.
//
// Once it carries a link, it does not announce its system calls to Go's scheduler, since they never block.
// Each announcement in an idle process wakes the runtime's monitor thread, which costs more than the call.
type socket struct {
	net.Conn
	raw   syscall.RawConn // nil until adopt, and for a connection that is no real socket
	onDry func()
	heard atomic.Pointer[time.Time] // see LastHeard

	mu    sync.Mutex // guards the rest, and is held while a write waits for the kernel
	batch *[]byte    // nil unless gathering; set until all of it is sent
	sent  int        // of the batch
}

var batches = sync.Pool{New: func() any { return new([]byte) }}

// adopt is called by the reading goroutine when the link begins. onDry then runs there before each wait for input.
func (s *socket) adopt(onDry func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onDry = onDry
	if conn, ok := s.Conn.(syscall.Conn); ok {
		s.raw, _ = conn.SyscallConn() // fails only for a nil connection
	}
}

// transfer makes a read or a write, and again if a signal interrupts it.
func transfer(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		if errno == 0 {
			return int(n), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func (s *socket) failure(op string, errno syscall.Errno) error {
	return &net.OpError{Op: op, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}

func (s *socket) Read(p []byte) (n int, err error) {
	if s.raw == nil {
		if s.onDry != nil {
			s.onDry()
		}
		n, err = s.Conn.Read(p)
		if n > 0 || errors.Is(err, io.EOF) {
			s.heard.Store(new(time.Now()))
		}
		return n, err
	}
	var errno syscall.Errno
	err = s.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(unix.SYS_READ, fd, p)
		if errno == unix.EAGAIN {
			s.onDry()
		}
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, s.failure("read", errno)
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return n, nil
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.batch == nil {
		return s.Conn.Write(p)
	}
	*s.batch = append(*s.batch, p...)
	return len(p), nil
}

// send writes all of p or, unless it may wait, as much as the kernel takes.
func (s *socket) send(p []byte, wait bool) (sent int, err error) {
	if s.raw == nil && wait {
		return s.Conn.Write(p)
	} else if s.raw == nil {
		return 0, nil
	}
	var errno syscall.Errno
	err = s.raw.Write(func(fd uintptr) bool {
		for n := 0; sent < len(p); sent += n {
			n, errno = transfer(unix.SYS_WRITE, fd, p[sent:])
			if errno != 0 {
				break
			}
		}
		return errno != unix.EAGAIN || !wait
	})
	if err == nil && errno != 0 && errno != unix.EAGAIN {
		err = s.failure("write", errno)
	}
	return sent, err
}

// gather holds back all writes until flush has sent them.
func (s *socket) gather() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batch, s.sent = batches.Get().(*[]byte), 0
	*s.batch = (*s.batch)[:0]
}

// flush sends what was gathered, and reports whether that is done. It always is if flush may wait.
func (s *socket) flush(wait bool) (done bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.batch == nil {
		return true, nil
	}
	n, err := s.send((*s.batch)[s.sent:], wait)
	s.sent += n
	if s.sent < len(*s.batch) {
		return false, err
	}
	batches.Put(s.batch)
	s.batch = nil
	return true, err
}

// control calls use with the descriptor, unless there is none or it is closed.
func (s *socket) control(use func(fd int)) {
	if conn, ok := s.Conn.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}

// tuneForPieces sets options that a link also works without, as it must where the kernel lacks or forbids them.
//
// Many links share a full network link in bursts. BBR sends each burst at the rate that it once saw, and ignores the losses, so
// some connections stand still. CUBIC yields to the others. A distant link keeps the system's choice, since CUBIC is slow to fill it.
// journal/origin-pacing.md has the figures.
func (s *socket) tuneForPieces() {
	s.control(func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLimit)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(leastRTO.Microseconds()))
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && int64(info.Min_rtt) < siteRoundTrip.Microseconds() {
			_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
		}
	})
}

// backlog returns the bytes that wait for this machine's network card, and all that are not yet acknowledged, with the kernel's overheads.
func (s *socket) backlog() (atCard, inSocket int) {
	s.control(func(fd int) {
		var info [unix.SK_MEMINFO_VARS]uint32 // stays zero on a failure
		size := uint32(unsafe.Sizeof(info))
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		atCard, inSocket = int(info[unix.SK_MEMINFO_WMEM_ALLOC]), int(info[unix.SK_MEMINFO_WMEM_QUEUED])
	})
	return atCard, inSocket
}

// unsent returns the bytes that TCP has taken, and has not yet given to the network card.
func (s *socket) unsent() (bytes int) {
	s.control(func(fd int) { bytes, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQNSD) })
	return bytes
}

// acknowledged reports that the socket is open, and that TCP can send on it without retransmitting or has had data within that time.
func (s *socket) acknowledged(within time.Duration) (ok bool) {
	s.control(func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			// Once its own address or its route has gone, a socket sends nothing, and so has nothing to retransmit.
			unsendable := info.Probes > 0 && info.Notsent_bytes > 0 && info.Snd_wnd > 0
			ok = info.Retransmits == 0 && !unsendable || int64(info.Last_data_recv) < within.Milliseconds()
		}
	})
	return ok
}

// resetIfBackedOff ends a connection on which TCP has lost the same packet several times running. The other end cannot see that
// while small packets pass, and TCP's next try may be a minute away. An orderly close would wait behind that packet.
func (s *socket) resetIfBackedOff() {
	const tries, backedOff = 3, 1500 * time.Millisecond
	lost := false
	s.control(func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		lost = err == nil && info.Retransmits >= tries && int64(info.Rto) >= backedOff.Microseconds() &&
			unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) == nil
	})
	if lost {
		s.Close()
	}
}
