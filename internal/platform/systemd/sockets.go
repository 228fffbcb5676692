// Package systemd has the service manager hold a daemon's listening sockets while the daemon restarts.
// A client that reconnects meanwhile waits in the backlog, where a refusal would send it backing off for seconds.
package systemd

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/coreos/go-systemd/v22/activation"
)

// Sockets is the service's file descriptor store. A nil *Sockets holds nothing.
type Sockets struct {
	manager  string // the notification socket
	log      *slog.Logger
	stopping atomic.Bool

	mu        sync.Mutex
	inherited map[string]*net.UnixListener // by path; not yet claimed by Listen
	kept      map[string][]int             // by name; not yet claimed by TakeKept
}

// Inherit takes over the sockets that an earlier run left. It returns nil if systemd did not start this process.
func Inherit(log *slog.Logger) *Sockets {
	manager := os.Getenv("NOTIFY_SOCKET")
	if manager == "" {
		return nil
	}
	s := &Sockets{manager: manager, log: log, inherited: map[string]*net.UnixListener{}, kept: map[string][]int{}}
	for _, file := range activation.Files(true) {
		if name, isKept := strings.CutPrefix(file.Name(), keptPrefix); isKept {
			s.inheritKept(name, file)
		} else if listener, err := net.FileListener(file); err == nil {
			if unix, ok := listener.(*net.UnixListener); ok {
				s.inherited[unix.Addr().String()] = unix
			}
		}
		file.Close() // both have made a copy
	}
	return s
}

// storedName is short, since systemd joins all the names in one variable, which the kernel limits to 128 KiB.
func storedName(listener *net.UnixListener) string {
	sum := sha256.Sum256([]byte(listener.Addr().String()))
	return hex.EncodeToString(sum[:8])
}

func (s *Sockets) store(listener *net.UnixListener) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { s.notify("FDSTORE=1", storedName(listener), syscall.UnixRights(int(fd))) })
}

// Listen returns the inherited socket at path, or else the Unix listener that open makes there.
func (s *Sockets) Listen(path string, open func() (net.Listener, error)) (net.Listener, error) {
	if s == nil {
		return open()
	}
	s.mu.Lock()
	listener := s.inherited[path]
	delete(s.inherited, path)
	s.mu.Unlock()
	if listener != nil {
		if _, err := os.Lstat(path); err == nil {
			return s.held(listener), nil
		}
		s.held(listener).Close() // nobody can find it
	}
	opened, err := open()
	if err != nil {
		return nil, err
	}
	listener = opened.(*net.UnixListener)
	listener.SetUnlinkOnClose(false)
	if err := s.store(listener); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return s.held(listener), nil
}

// DropUnclaimed gives up the inherited sockets that Listen has not been asked for.
func (s *Sockets) DropUnclaimed() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, listener := range s.inherited {
		s.held(listener).Close()
	}
	clear(s.inherited)
}

// Stopping makes the sockets that are closed from now on stay with systemd, for the next run.
func (s *Sockets) Stopping() {
	if s != nil {
		s.stopping.Store(true)
	}
}

type heldListener struct {
	net.Listener
	close func() error
}

func (l heldListener) Close() error { return l.close() }

func (s *Sockets) held(listener *net.UnixListener) net.Listener {
	return heldListener{listener, sync.OnceValue(func() error {
		if path := listener.Addr().String(); !s.stopping.Load() {
			s.notify("FDSTOREREMOVE=1", storedName(listener), nil)
			_ = os.Remove(path) // a leftover is replaced by the next listener
		}
		return listener.Close()
	})}
}

// notify only logs a failure, which costs time at the next restart and nothing else.
func (s *Sockets) notify(state, name string, rights []byte) {
	fd, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, 0)
	if err == nil {
		message := fmt.Appendf(nil, "%s\nFDNAME=%s", state, name)
		err = errors.Join(syscall.Sendmsg(fd, message, rights, &syscall.SockaddrUnix{Name: s.manager}, 0), syscall.Close(fd))
	}
	if err != nil {
		s.log.Warn("could not tell systemd of a descriptor", "name", name, "err", err)
	}
}
