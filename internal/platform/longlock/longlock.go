// Package longlock has the mutex for a lock that is held through a wait, such as a write to a disk that may hang.
//
// A goroutine that waits for a sync.Mutex keeps a virtual clock from moving, so the holder's wait would never end in a test.
package longlock

import "sync"

// Mutex is a sync.Mutex whose waiters count as idle, and take turns. It is slower.
type Mutex struct {
	made sync.Once
	held chan struct{} // has a token while the lock is held
}

func (m *Mutex) token() chan struct{} {
	m.made.Do(func() { m.held = make(chan struct{}, 1) })
	return m.held
}

// Lock waits for the lock.
func (m *Mutex) Lock() { m.token() <- struct{}{} }

// TryLock takes the lock if it is free.
func (m *Mutex) TryLock() bool {
	select {
	case m.token() <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock may be called by any goroutine.
func (m *Mutex) Unlock() {
	select {
	case <-m.token():
	default:
		panic("longlock: unlock of a free mutex")
	}
}
