package gate

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// handshakeBytes is over twice what a caller sends to prove its key. crypto/tls would keep messages of up to 256 KiB.
const handshakeBytes = 8 << 10

var errLongHandshake = errors.New("it sent too much without proving a key")

// rationed is a connection from which only handshakeBytes are read until it is settled.
type rationed struct {
	net.Conn
	left    int // only the reader uses it
	lifted  atomic.Bool
	settled chan struct{}
	settle  func() // once the key is proved, or the connection is closed
}

func ration(conn net.Conn) *rationed {
	r := &rationed{Conn: conn, left: handshakeBytes, settled: make(chan struct{})}
	r.settle = sync.OnceFunc(func() {
		r.lifted.Store(true)
		close(r.settled)
	})
	return r
}

func (r *rationed) Read(p []byte) (int, error) {
	if r.lifted.Load() {
		return r.Conn.Read(p)
	}
	if r.left > 0 {
		n, err := r.Conn.Read(p[:min(len(p), r.left)])
		r.left -= n
		return n, err
	}
	// A member's first request can get here just before the news that its handshake has ended.
	select {
	case <-r.settled:
		return r.Conn.Read(p)
	case <-time.After(longestTurn):
		return 0, errLongHandshake
	}
}

func (r *rationed) Close() error {
	defer r.settle()
	return r.Conn.Close()
}

// SyscallConn implements syscall.Conn, for the socket's options and for a member's reads.
func (r *rationed) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := r.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
