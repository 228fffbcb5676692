package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/retry"
)

// A folderLock is a reader-writer lock among goroutines and processes. It locks a folder
// because stores made of hard links would share a lock file. A waiting exclusive holder
// never blocks shared ones, so those may nest.
type folderLock struct {
	path  string // empty if only this process can reach the store
	local sync.RWMutex
}

const (
	shared    = unix.LOCK_SH
	exclusive = unix.LOCK_EX
)

var errBusy = errors.New("in use")

// try takes the lock or returns errBusy.
func (l *folderLock) try(mode int) (release func(), err error) {
	if l.path == "" {
		switch {
		case mode == shared && l.local.TryRLock():
			return l.local.RUnlock, nil
		case mode == exclusive && l.local.TryLock():
			return l.local.Unlock, nil
		}
		return nil, errBusy
	}
	folder, err := os.Open(l.path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(folder.Fd()), mode|unix.LOCK_NB); err != nil {
		folder.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, errBusy
		}
		return nil, fmt.Errorf("lock %s: %w", l.path, err)
	}
	return func() {
		// Closing is not enough while a child process that is being started shares the descriptor.
		_ = unix.Flock(int(folder.Fd()), unix.LOCK_UN)
		folder.Close()
	}, nil
}

// lock makes the store's folders and waits for one of its locks.
func (s *Store) lock(ctx context.Context, l *folderLock, mode int) (release func(), err error) {
	if err := s.prepare(); err != nil {
		return nil, err
	}
	for {
		if release, err := l.try(mode); !errors.Is(err, errBusy) {
			return release, err
		}
		if !retry.Sleep(ctx, 10*time.Millisecond) {
			return nil, fmt.Errorf("waiting for a publish or gc in %s: %w", s.dir, ctx.Err())
		}
	}
}

// clearIncoming deletes what killed writers left behind, unless any writer is at work.
func (s *Store) clearIncoming() error {
	release, err := s.staging.try(exclusive)
	if errors.Is(err, errBusy) {
		return nil
	} else if err != nil {
		return err
	}
	defer release()
	names, err := s.list(incomingDir)
	for _, name := range names {
		err = errors.Join(err, s.fs.Remove(s.path(incomingDir, name)))
	}
	return err
}
