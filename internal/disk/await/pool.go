package await

import (
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/goruntime"
)

const (
	// rawLimit bounds a wait that Go's scheduler is not told of. Its signal to yield normally ends one sooner.
	rawLimit = 50 * time.Millisecond
	// stuckAfter is how long all free workers may stay out of the epoll set before they count as away.
	stuckAfter = 20 * time.Millisecond
	// idleWaits in a row that bring nothing end a worker. One is too few, since the scheduler's signal ends a wait every 10 ms.
	idleWaits = 2
)

// pool is an epoll set and its workers.
type pool struct {
	epoll int
	relay *relay         // has stepped away exactly while no worker is free
	users sync.WaitGroup // of epoll: the sources and the workers

	mu      sync.Mutex
	sources map[int32]*Source
	clients int // the sources that bring requests
	lastID  int32
	workers int
	free    int
	waiting int  // free workers that are in the epoll set, or on their way there
	term    int  // a worker is free if its term is this one
	moved   bool // an event was taken since the last check
	checked bool // a check is due
}

// Worker is the goroutine that runs a handler.
type Worker struct {
	pool *pool
	term int // 0 once it has left
}

func newPool() (*pool, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	relay, err := newRelay(epoll)
	if err != nil {
		_ = unix.Close(epoll)
		return nil, err
	}
	p := &pool{epoll: epoll, relay: relay, sources: map[int32]*Source{}, term: 1}
	relay.StepAway()
	go func() {
		relay.Watch(func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.hire()
		})
		p.users.Wait()
		relay.Close()
		_ = unix.Close(epoll)
	}()
	return p, nil
}

func (p *pool) add(s *Source) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.lastID++; p.sources[p.lastID] != nil; {
		p.lastID++
	}
	s.pool, s.id, p.sources[p.lastID] = p, p.lastID, s
	p.clients += s.clients
	p.users.Add(1)
}

func (p *pool) remove(s *Source) (last bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.sources, s.id)
	p.clients -= s.clients
	return len(p.sources) == 0
}

// MayWaitUnseen reports whether a worker may keep its thread during a brief wait.
func MayWaitUnseen() bool { return goruntime.Unseen() > 0 }

// mostFree allows no more workers than clients. It needs p.mu.
func (p *pool) mostFree() int { return max(1, min(goruntime.Unseen(), p.clients)) }

// hire needs p.mu.
func (p *pool) hire() {
	w := &Worker{pool: p}
	p.workers++
	p.waiting++
	p.setFree(w)
	p.users.Go(w.work)
}

// setFree needs p.mu.
func (p *pool) setFree(w *Worker) {
	w.term = p.term
	p.free++
	if p.free == 1 {
		p.relay.ComeBack()
	}
	if !p.checked {
		p.checked = true
		time.AfterFunc(stuckAfter, p.check)
	}
}

// check counts the free workers as away if none has been in the epoll set since the last check.
func (p *pool) check() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.free > 0 && p.waiting == 0 && !p.moved {
		p.term, p.free = p.term+1, 0
		p.relay.StepAway()
	}
	p.moved, p.checked = false, p.free > 0
	if p.checked {
		time.AfterFunc(stuckAfter, p.check)
	}
}

// Leave must precede whatever may block a handler. It holds until the handler returns.
func (w *Worker) Leave() {
	if w.term == 0 {
		return
	}
	w.pool.mu.Lock()
	defer w.pool.mu.Unlock()
	w.leave()
}

// leave needs the pool's lock.
func (w *Worker) leave() {
	p := w.pool
	if w.term == p.term {
		p.free--
		if p.free == 0 {
			p.relay.StepAway()
		}
	}
	w.term = 0
}

// Return ends a Leave early, if the pool has room. A handler calls it before its reply, so that the next request starts no new worker.
func (w *Worker) Return() {
	w.pool.mu.Lock()
	defer w.pool.mu.Unlock()
	w.rejoin()
}

// rejoin needs the pool's lock.
func (w *Worker) rejoin() {
	if p := w.pool; w.term != p.term && p.free < p.mostFree() {
		p.setFree(w)
	}
}

func (w *Worker) work() {
	for idle := 0; ; {
		event, timed := w.pool.wait()
		if s := w.pool.take(event); s != nil {
			s.handle(w, event.Events)
			s.handling.Done()
			idle = 0
		} else if timed {
			idle++
		} else {
			idle = idleWaits
		}
		if !w.goesOn(idle < idleWaits) {
			return
		}
	}
}

// wait returns no events if none came. It only looks if no thread can be spared.
func (p *pool) wait() (event unix.EpollEvent, timed bool) {
	var limit time.Duration
	if MayWaitUnseen() {
		limit = rawLimit
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&event)), 1, uintptr(limit.Milliseconds()), 0, 0)
	return event, limit > 0
}

// take returns the source whose handler must be called, if any. If no worker is left waiting, it may start another.
// Those that are away count unless they are many, since most are back within microseconds.
func (p *pool) take(event unix.EpollEvent) *Source {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting--
	s := p.sources[event.Fd]
	if event.Events == 0 || s == nil || !s.armed.Swap(s.always) {
		return nil
	}
	p.moved = true
	s.handling.Add(1)
	if most := p.mostFree(); p.waiting == 0 && (p.workers < most || 2*p.free < most) {
		p.hire()
	}
	return s
}

// goesOn reports whether the worker should wait again. If not, it has been counted out.
func (w *Worker) goesOn(wanted bool) bool {
	p := w.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	w.rejoin()
	if wanted && w.term == p.term && p.free <= p.mostFree() {
		p.waiting++
		return true
	}
	w.leave()
	p.workers--
	return false
}
