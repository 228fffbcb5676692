package gate

import (
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A paced connection may have as much under way as its peer has received in the last one or two paceSpans.
	paceSpan = 500 * time.Millisecond
	// leastUnderWay is what it may have besides. From there the allowance doubles with each round trip.
	leastUnderWay = 32 << 10
	// A write of up to unpacedWrite, such as a ping or a farewell, never waits.
	unpacedWrite = 256
	pacePoll     = time.Millisecond
)

// Paced returns a connection whose writes wait while about a second's worth of earlier ones is under way.
// TCP alone would fill a slow link's queue, however deep, and then pings of any connection on that link would seem to go unanswered.
// Closing the connection ends such a wait, and a deadline does not.
func Paced(conn net.Conn) net.Conn {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			return &paced{Conn: conn, underWay: func() int { return unacknowledged(raw) }}
		}
	}
	return conn
}

// unacknowledged gives 0 for a socket that is closed or cannot tell, so that the write goes ahead and reports any failure.
func unacknowledged(socket syscall.RawConn) (bytes int) {
	_ = socket.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	return bytes
}

type paced struct {
	net.Conn
	underWay func() int

	mu             sync.Mutex
	written, limit int64
	spanBegan      time.Time
	received       [2]int64 // by the starts of the last span and of this one
}

func (p *paced) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(b) > unpacedWrite && !p.hasRoom() {
		time.Sleep(pacePoll)
	}
	n, err := p.Conn.Write(b)
	p.written += int64(n)
	return n, err
}

func (p *paced) hasRoom() bool {
	age := time.Since(p.spanBegan)
	if p.written < p.limit && age < paceSpan {
		return true
	}
	received := p.written - int64(p.underWay())
	if age >= 2*paceSpan {
		p.received[1] = received // an idle time says nothing of the link
	}
	if age >= paceSpan {
		p.spanBegan, p.received = time.Now(), [2]int64{p.received[1], received}
	}
	p.limit = received + leastUnderWay + received - p.received[0]
	return p.written < p.limit
}
