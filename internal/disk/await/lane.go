package await

import (
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/goruntime"
)

// lane is one goroutine that waits for many connections, and answers their quick requests itself.
// The goroutine and its epoll exist only while the lane has connections.
type lane struct {
	mu     sync.Mutex
	active bool
	epoll  int
	parked map[int32]*parked
}

type parked struct {
	serve func() bool
	woken chan struct{}
}

var lanes [64]lane

// UseLanes is the switch of a trial. See journal/dense-hosts.md.
var UseLanes = os.Getenv("SB_LANES") != ""

func laneCount() int { return min(goruntime.Shared(), len(lanes)) }

// Park has a shared thread call serve whenever fd has input or hangs up, and returns once serve reports false.
// serve must not block. Park returns at once if threads are not being shared.
func Park(fd int, serve func() bool) {
	count := laneCount()
	if count == 0 {
		return
	}
	number, p := int(uint32(fd)*2654435761>>16)%count, &parked{serve, make(chan struct{})}
	if lanes[number].add(number, fd, p) {
		<-p.woken
	}
}

func (l *lane) add(number, fd int, p *parked) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.active {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return false
		}
		l.active, l.epoll, l.parked = true, epoll, map[int32]*parked{}
		go l.run(number)
	}
	if unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}) != nil {
		return false
	}
	l.parked[int32(fd)] = p
	return true
}

func (l *lane) run(number int) {
	const patience = 50 // milliseconds
	events := make([]unix.EpollEvent, 32)
	for {
		var ready int
		if number < laneCount() {
			n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), patience, 0, 0)
			ready = int(n)
		}
		for ready <= 0 {
			if l.retire() {
				return
			}
			ready, _ = unix.EpollWait(l.epoll, events, 20*patience)
		}
		woke := false
		for _, event := range events[:ready] {
			woke = !l.serve(event.Fd) || woke
		}
		if woke {
			runtime.Gosched() // or the woken goroutine would queue behind a wait that the scheduler cannot see
		}
	}
}

func (l *lane) serve(fd int32) (stays bool) {
	l.mu.Lock()
	p := l.parked[fd]
	l.mu.Unlock()
	if p.serve() {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	_ = unix.EpollCtl(l.epoll, unix.EPOLL_CTL_DEL, int(fd), nil) // cannot fail while both are open
	delete(l.parked, fd)
	close(p.woken)
	return false
}

func (l *lane) retire() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.parked) == 0 {
		l.active = false
		_ = unix.Close(l.epoll)
	}
	return !l.active
}
