package memnet

import (
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
)

// tcp is the process's table of ports.
var tcp = struct {
	sync.Mutex
	listeners map[netip.AddrPort]*listener
	// lastPort was given to a listener. None is given twice, so a test can close a port and open it again.
	lastPort uint16
	dials    uint
}{listeners: map[netip.AddrPort]*listener{}, lastPort: firstListenerPort}

// Listeners' ports all have five digits, so that addresses sort alike as text and as numbers. Dialers' ports lie below them.
const firstDialerPort, firstListenerPort = 1024, 10000

// listener's fields are guarded by tcp's lock.
type listener struct {
	addr    netip.AddrPort
	backlog []net.Conn
	closed  bool
	changed sync.Cond
}

func listenTCP(address string) (net.Listener, error) {
	addr, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	tcp.Lock()
	defer tcp.Unlock()
	if addr.Port() == 0 {
		tcp.lastPort++
		addr = netip.AddrPortFrom(addr.Addr(), tcp.lastPort)
	}
	if tcp.listeners[addr] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: net.TCPAddrFromAddrPort(addr), Err: os.NewSyscallError("bind", syscall.EADDRINUSE)}
	}
	l := &listener{addr: addr, changed: sync.Cond{L: &tcp}}
	tcp.listeners[addr] = l
	return l, nil
}

func dialTCP(address string) (net.Conn, error) {
	addr, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	tcp.Lock()
	defer tcp.Unlock()
	l, to := tcp.listeners[addr], net.TCPAddrFromAddrPort(addr)
	if l == nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: to, Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
	}
	tcp.dials++
	from := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(firstDialerPort + tcp.dials%(firstListenerPort-firstDialerPort))}
	up, down := newStream(), newStream()
	l.backlog = append(l.backlog, &conn{in: up, out: down, local: to, remote: from})
	l.changed.Broadcast()
	return &conn{in: down, out: up, local: from, remote: to}, nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }

func (l *listener) Accept() (net.Conn, error) {
	tcp.Lock()
	defer tcp.Unlock()
	for len(l.backlog) == 0 {
		if l.closed {
			return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.Addr(), Err: net.ErrClosed}
		}
		l.changed.Wait()
	}
	next := l.backlog[0]
	l.backlog = l.backlog[1:]
	return next, nil
}

// Close also ends the connections that were never accepted.
func (l *listener) Close() error {
	tcp.Lock()
	defer tcp.Unlock()
	if !l.closed {
		delete(tcp.listeners, l.addr)
	}
	for _, waiting := range l.backlog {
		waiting.Close()
	}
	l.backlog, l.closed = nil, true
	l.changed.Broadcast()
	return nil
}
