package await

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/network"
)

// relay watches the pool's epoll set while no worker, or reader, is left to do so. If input arrives meanwhile, a new reader starts.
// So a client that sends one request at a time meets no hand-off, and no request waits for another.
// Stepping away wakes no thread, unlike setting a Go timer.
type relay struct {
	input, epoll int
	file         *os.File // epoll, in Go's poller

	turn sync.Mutex // keeps epoll in step with away
	away bool       // there is no reader; whoever clears this becomes the reader
}

// newRelay returns a relay for a descriptor, which must stay open until Close.
func newRelay(input int) (*relay, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(unix.SetNonblock(epoll, true),
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, input, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	if err != nil {
		_ = unix.Close(epoll)
		return nil, err
	}
	file := os.NewFile(uintptr(epoll), "relay")
	if err := file.SetReadDeadline(time.Time{}); err != nil { // Go's poller refused the file, so Watch could not wait.
		return nil, errors.Join(err, file.Close())
	}
	return &relay{input: input, epoll: epoll, file: file}, nil
}

// StepAway is for the reader. It must not touch the reader's state again, unless ComeBack says that it may.
func (r *relay) StepAway() { r.setAway(true) }

// ComeBack tells whether the caller has become the reader.
func (r *relay) ComeBack() bool { return r.setAway(false) }

// setAway has epoll report once: a hang-up always, and input if the reader is away.
func (r *relay) setAway(away bool) (was bool) {
	r.turn.Lock()
	defer r.turn.Unlock()
	was, r.away = r.away, away
	event := unix.EpollEvent{Events: unix.EPOLLONESHOT}
	if away {
		event.Events |= unix.EPOLLIN
	}
	_ = unix.EpollCtl(r.epoll, unix.EPOLL_CTL_MOD, r.input, &event) // cannot fail while both are open
	return was
}

// Watch calls startReader whenever one is needed. It returns when the descriptor hangs up, or after Stop.
func (r *relay) Watch(startReader func()) {
	raw, err := r.file.SyscallConn()
	if err != nil {
		return
	}
	_ = network.Current.Waitable(raw).Read(func(uintptr) (hungUp bool) { // after an error, too, the connection has to end
		var events [1]unix.EpollEvent
		for {
			n, err := unix.EpollWait(r.epoll, events[:], 0)
			if n == 0 || err != nil || events[0].Events != unix.EPOLLIN {
				return n != 0
			}
			if r.ComeBack() {
				startReader()
			}
		}
	})
}

// Stop ends Watch.
func (r *relay) Stop() { _ = r.file.SetReadDeadline(time.Unix(1, 0)) }

// Close needs every other call to have returned.
func (r *relay) Close() { r.file.Close() }
