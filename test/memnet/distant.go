package memnet

import (
	"net"
	"sync/atomic"
	"time"
)

// Distant has each request to a TLS server take a millisecond to arrive. It is for tests of figures that would otherwise all be zero.
func Distant(l net.Listener) net.Listener { return distant{l} }

type distant struct{ net.Listener }

func (l distant) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &distantConn{Conn: conn}, nil
}

type distantConn struct {
	net.Conn
	writes atomic.Int32
}

func (c *distantConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func (c *distantConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.writes.Load() > 1 { // the first is the handshake's, which holds a mutex
		time.Sleep(time.Millisecond)
	}
	return n, err
}
