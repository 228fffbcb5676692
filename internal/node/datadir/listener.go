package datadir

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"swarmboot/internal/node/nodeapi"
)

const memoryPause = 50 * time.Millisecond

// Listener is a Unix listener that can be given a new file if someone deletes its own. Its connections go on.
type Listener struct {
	path string
	open func() (net.Listener, error)

	mu      sync.Mutex
	changed sync.Cond
	current net.Listener // nil while Renew fails, and after Close
	closed  bool
}

// ListenRenewably returns a listener even with an error, and Renew may yet make it work.
func ListenRenewably(path string, open func() (net.Listener, error)) (*Listener, error) {
	l := &Listener{path: path, open: open}
	l.changed.L = &l.mu
	return l, l.Renew()
}

// Lost reports whether the socket's file is missing.
func (l *Listener) Lost() bool {
	_, err := os.Lstat(l.path)
	return errors.Is(err, fs.ErrNotExist)
}

// Renew listens again if the file is missing, or if the last attempt failed.
func (l *Listener) Renew() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || l.current != nil && !l.Lost() {
		return nil
	}
	_ = l.drop() // before open, since closing a listener deletes the file at its path
	l.current, err = l.open()
	l.changed.Broadcast()
	return err
}

// LeaveFile has Close leave the socket's file.
func (l *Listener) LeaveFile() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if own, ok := l.current.(interface{ SetUnlinkOnClose(bool) }); ok { // a socket that systemd holds keeps its file anyway
		own.SetUnlinkOnClose(false)
	}
}

// drop needs l.mu.
func (l *Listener) drop() error {
	old := l.current
	if old == nil {
		return nil
	}
	l.current = nil
	return old.Close()
}

// Accept waits for a connection, across renewals.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		l.mu.Lock()
		for l.current == nil && !l.closed {
			l.changed.Wait()
		}
		current := l.current
		l.mu.Unlock()
		if current == nil {
			return nil, net.ErrClosed
		}
		conn, err := current.Accept()
		if errors.Is(err, syscall.ENOMEM) || errors.Is(err, syscall.ENOBUFS) { // an HTTP server would give up for good
			time.Sleep(memoryPause)
		} else if !errors.Is(err, net.ErrClosed) {
			return conn, err
		}
	}
}

// Close ends the listener for good.
func (l *Listener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.changed.Broadcast()
	return l.drop()
}

// Addr returns the socket's path.
func (l *Listener) Addr() net.Addr { return &net.UnixAddr{Net: "unix", Name: l.path} }

// Listen opens a socket in the data folder, with space from the cache or the reserve if need be. The owner is nil for the node's user.
func (d *Dir) Listen(path string, owner *nodeapi.Owner) (listener net.Listener, err error) {
	if err := os.Mkdir(d.Path(SocketFolder), 0o711); err != nil && !errors.Is(err, os.ErrExist) { // whatever deleted the sockets may have deleted their folder too
		return nil, err
	}
	if owner != nil {
		if err := letThrough(d.Path(), d.Path(SocketFolder)); err != nil {
			return nil, err
		}
	}
	err = d.Reserve.Do(func() error {
		return d.Precedence.Do(func() (err error) {
			listener, err = nodeapi.Listen(path, owner)
			return err
		})
	})
	return listener, err
}
