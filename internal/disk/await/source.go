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
	clients  int   // 1 if it brings requests
	id       int32 // unlike fd, it is not soon reused, so a late event finds nobody
	handle   func(w *Worker, events uint32)
	armed    atomic.Bool // orders what precedes Arm before the handler, which Go's memory model would not infer from epoll
	always   bool        // it belongs to a Bell, and needs no Arm
	handling sync.WaitGroup
	stopping sync.Once
}

// shared holds the pool while there are sources.
var shared struct {
	sync.Mutex
	pool *pool
}

// NewSource takes over the descriptor that brings a client's requests, even if it fails. Nothing is reported before the first Arm.
func NewSource(fd int, handle func(w *Worker, events uint32)) (*Source, error) {
	return start(&Source{fd: fd, clients: 1, handle: handle})
}

// NewOutput is NewSource for a descriptor whose events are too rare to need a worker of their own.
func NewOutput(fd int, handle func(w *Worker, events uint32)) (*Source, error) {
	return start(&Source{fd: fd, handle: handle})
}

func start(s *Source) (*Source, error) {
	if err := s.join(); err != nil {
		_ = unix.Close(s.fd)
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

// Stop waits for the handlers that are running. No other starts.
func (s *Source) Stop() {
	s.stopping.Do(func() {
		shared.Lock()
		last := s.pool.remove(s)
		if last {
			shared.pool = nil
		}
		shared.Unlock()
		s.handling.Wait()
		if last {
			s.pool.relay.Stop()
		}
	})
}

// Close stops the source, and closes its descriptor.
func (s *Source) Close() {
	s.Stop()
	_ = s.control(unix.EPOLL_CTL_DEL, 0) // closing alone would not do, since the descriptor may have duplicates
	_ = unix.Close(s.fd)
	s.pool.users.Done()
}
