// Package gate is how TCP connections begin: every port accepts through it, and links and the control client dial through it.
//
// Connections that have proved no key get an eighth of a daemon's descriptors at each port, and at most 256. Each may send 8 KiB.
// No connection between machines gets the last eighth of the descriptors, or the last 512, which are kept for files.
package gate

import (
	"container/list"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/keys"
)

const (
	// A port's strangers, the connections that have proved no key, get this share of the process's descriptors.
	strangersShare = 8
	// Each can take 100 KiB in the middle of its handshake, which must fit beside the smallest memory budget's other uses.
	maxStrangers = 256
	// turn is how long a stranger keeps its place while a newer connection needs one.
	turn = 500 * time.Millisecond
	// While handshakes are succeeding, a slow one probably waits only for a processor, so its turn stretches up to this.
	longestTurn = 10 * turn
)

// ListenTLS is tls.NewListener for a configuration from ring.Server. A connection is a stranger until
// its handshake ends, and is closed once ring no longer trusts it. TLS runs on what wrap makes of the socket.
func ListenTLS(inner net.Listener, ring *keys.Ring, config *tls.Config, wrap func(net.Conn) net.Conn) net.Listener {
	return newListener(sparing{inner}, func(raw *rationed, leave func(member bool)) net.Conn {
		conn := tls.Server(wrap(raw), config)
		go func() {
			watch := ring.Watcher()
			member := conn.Handshake() == nil // the server's own call gets the same result, and sets the deadline
			leave(member)
			if member {
				raw.settle()
				watch(conn)
			}
		}()
		return conn
	})
}

// ListenPlain is for a port that asks for no key. A connection is a stranger until it is closed.
func ListenPlain(inner net.Listener) net.Listener {
	return newListener(inner, func(raw *rationed, leave func(bool)) net.Conn { return plainConn{raw.Conn, leave} })
}

type plainConn struct {
	net.Conn
	leave func(member bool)
}

func (c plainConn) Close() error {
	defer c.leave(false)
	return c.Conn.Close()
}

// listener has a limited number of places for strangers. While all are taken, newer connections
// wait in the kernel's backlog, where they cost no descriptor. One goroutine at a time may accept.
type listener struct {
	net.Listener
	greet  func(raw *rationed, leave func(member bool)) net.Conn
	places func() int
	left   chan struct{} // holds a token once a stranger has left

	mu        sync.Mutex
	strangers list.List // of stranger, oldest first
	admitted  time.Time // when one last proved its key
}

type stranger struct {
	conn     net.Conn
	accepted time.Time
}

func newListener(inner net.Listener, greet func(*rationed, func(bool)) net.Conn) *listener {
	return &listener{Listener: inner, greet: greet, places: places, left: make(chan struct{}, 1)}
}

func places() int { return int(min(max(descriptorLimit()/strangersShare, 1), maxStrangers)) }

func (l *listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := ration(raw)
	for wait := l.makeRoom(); wait > 0; wait = l.makeRoom() {
		select {
		case <-l.left:
		case <-time.After(wait):
		}
	}
	l.mu.Lock()
	entry := l.strangers.PushBack(stranger{conn, time.Now()})
	l.mu.Unlock()
	return l.greet(conn, func(member bool) { l.leave(entry, member) }), nil
}

// makeRoom closes the oldest strangers until a place is free, or returns what is left of the oldest one's turn.
func (l *listener) makeRoom() time.Duration {
	places := l.places()
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.strangers.Len() >= places {
		oldest := l.strangers.Front().Value.(stranger)
		age := time.Since(oldest.accepted)
		stalled := max(min(age, time.Since(l.admitted)), silence(oldest.conn))
		if wait := min(turn-stalled, longestTurn-age); wait > 0 {
			return wait
		}
		oldest.conn.Close()
		l.strangers.Remove(l.strangers.Front())
	}
	return 0
}

func (l *listener) leave(entry *list.Element, member bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if member {
		l.admitted = time.Now()
	}
	l.strangers.Remove(entry) // does nothing if it was turned out
	select {
	case l.left <- struct{}{}:
	default:
	}
}

// silence is how long a connection that has sent nothing has been open, the backlog included.
// That lets a backlog full of idle connections drain at once.
func silence(conn net.Conn) (open time.Duration) {
	withDescriptor(conn, func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Bytes_received == 0 {
			open = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return open
}
