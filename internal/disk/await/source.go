package await

import (
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Source is a descriptor whose events go to the pool's workers. Each Arm allows one call of its handler,
// so a handler owns the descriptor until it arms it again.
type Source struct {
	pool     *pool
	fd       int
	id       int32 // unlike fd, it is not soon reused, so a late event finds nobody
	handle   func(w *Worker, events uint32)
	armed    atomic.Bool // orders what precedes Arm before the handler, which Go's memory model would not infer from epoll
	handling sync.WaitGroup
}

// shared holds the pool while there are sources.
var shared struct {
	sync.Mutex
	pool *pool
}

// NewSource takes a descriptor over, even if it fails. Nothing is reported before the first Arm.
func NewSource(fd int, handle func(w *Worker, events uint32)) (*Source, error) {
	s := &Source{fd: fd, handle: handle}
	if err := s.join(); err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	if err := s.control(unix.EPOLL_CTL_ADD, 0); err != nil {
		s.Close()
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	return s, nil
}

func (s *Source) join() (err error) {
	shared.Lock()
	defer shared.Unlock()
	if shared.pool == nil {
		shared.pool, err = newPool()
	}
	if err == nil {
		shared.pool.add(s)
	}
	return err
}

// Arm has the handler called once, when the descriptor has one of the epoll events or has hung up. It replaces an earlier Arm that is still unanswered.
func (s *Source) Arm(events uint32) {
	s.armed.Store(true)
	_ = s.control(unix.EPOLL_CTL_MOD, events) // cannot fail while both are open
}

func (s *Source) control(op int, events uint32) error {
	return unix.EpollCtl(s.pool.epoll, op, s.fd, &unix.EpollEvent{Events: events | unix.EPOLLONESHOT, Fd: s.id})
}

// Close waits for the handlers that are running. No other starts.
func (s *Source) Close() {
	shared.Lock()
	last := s.pool.remove(s)
	if last {
		shared.pool = nil
	}
	shared.Unlock()
	s.handling.Wait()
	_ = s.control(unix.EPOLL_CTL_DEL, 0) // closing alone would not do, since the descriptor may have duplicates
	_ = unix.Close(s.fd)
	s.pool.users.Done()
	if last {
		s.pool.relay.Stop()
	}
}
