package node

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const memoryPause = 50 * time.Millisecond

// renewableListener is a Unix listener that can be given a new file if someone deletes its own. Its connections go on.
type renewableListener struct {
	path string
	open func() (net.Listener, error)

	mu      sync.Mutex
	changed sync.Cond
	current net.Listener // nil while renew fails, and after Close
	closed  bool
}

// listenRenewably returns a listener even with an error, and renew may yet make it work.
func listenRenewably(path string, open func() (net.Listener, error)) (*renewableListener, error) {
	l := &renewableListener{path: path, open: open}
	l.changed.L = &l.mu
	return l, l.renew()
}

func (l *renewableListener) lost() bool {
	_, err := os.Lstat(l.path)
	return errors.Is(err, fs.ErrNotExist)
}

func (l *renewableListener) renew() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || l.current != nil && !l.lost() {
		return nil
	}
	_ = l.drop() // first, since it would delete its successor's file
	l.current, err = l.open()
	l.changed.Broadcast()
	return err
}

// leaveFile has Close leave the socket's file.
func (l *renewableListener) leaveFile() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if own, ok := l.current.(*net.UnixListener); ok { // systemd's stay anyway
		own.SetUnlinkOnClose(false)
	}
}

// drop needs l.mu.
func (l *renewableListener) drop() error {
	old := l.current
	if old == nil {
		return nil
	}
	l.current = nil
	return old.Close()
}

func (l *renewableListener) Accept() (net.Conn, error) {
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

func (l *renewableListener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.changed.Broadcast()
	return l.drop()
}

func (l *renewableListener) Addr() net.Addr { return &net.UnixAddr{Net: "unix", Name: l.path} }
