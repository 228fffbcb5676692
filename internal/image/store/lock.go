package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

// A folderLock is a reader-writer lock among goroutines and processes. It locks a folder
// because stores made of hard links would share a lock file. A waiting exclusive holder
// never blocks shared ones, so those may nest.
type folderLock struct {
	path  string // empty if only this process can reach the store
	local sync.RWMutex
}

const (
	shared    = vfs.Shared
	exclusive = vfs.Exclusive
)

// lockPoll is how often a waiter tries again.
const lockPoll = 10 * time.Millisecond

var errBusy = vfs.ErrLocked

// try takes the lock or returns errBusy.
func (l *folderLock) try(mode vfs.LockMode) (release func(), err error) {
	if l.path == "" {
		switch {
		case mode == shared && l.local.TryRLock():
			return l.local.RUnlock, nil
		case mode == exclusive && l.local.TryLock():
			return l.local.Unlock, nil
		}
		return nil, errBusy
	}
	return vfs.TryLock(l.path, os.O_RDONLY, mode)
}

// isHeld reports whether anybody holds the lock exclusively.
func (l *folderLock) isHeld() bool {
	release, err := l.try(shared)
	if err == nil {
		release()
	}
	return errors.Is(err, errBusy)
}

// lock makes the store's folders and waits for one of its locks.
func (s *Store) lock(ctx context.Context, l *folderLock, mode vfs.LockMode) (release func(), err error) {
	if err := s.prepare(); err != nil {
		return nil, err
	}
	for {
		if release, err := l.try(mode); !errors.Is(err, errBusy) {
			return release, err
		}
		if !retry.Sleep(ctx, lockPoll) {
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
	names, err := s.listOwn(incomingDir, ownStaged())
	for _, name := range names {
		err = errors.Join(err, s.fs.Remove(s.path(incomingDir, name)))
	}
	return err
}
