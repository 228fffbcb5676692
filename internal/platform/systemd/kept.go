package systemd

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// This file has the store hold descriptors that are not listeners.

const keptPrefix = "kept-"

// Keep has the manager hold some descriptors until Drop, for later runs. The name must be short, and have only letters and digits.
func (s *Sockets) Keep(name string, fds ...int) {
	s.notify("FDSTORE=1", keptPrefix+name, syscall.UnixRights(fds...))
}

// Drop undoes Keep.
func (s *Sockets) Drop(name string) { s.notify("FDSTOREREMOVE=1", keptPrefix+name, nil) }

// TakeKept returns what earlier runs have kept, by name, for the caller to close. The manager may have reordered
// a name's descriptors, and drops one that has hung up.
func (s *Sockets) TakeKept() map[string][]int {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := s.kept
	s.kept = nil
	return kept
}

func (s *Sockets) inheritKept(name string, file *os.File) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // the file is open
			if own, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0); err == nil {
				s.kept[name] = append(s.kept[name], own)
			}
		})
	}
}
