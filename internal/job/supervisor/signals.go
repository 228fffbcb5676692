package supervisor

import (
	"context"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var (
	stopping = []syscall.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT}
	passedOn = append(slices.Clip(stopping), syscall.SIGUSR1, syscall.SIGUSR2)
)

// signalSet has the kernel's layout: bit n-1 stands for signal n.
type signalSet uint64

func setOf(signals ...syscall.Signal) (set signalSet) {
	for _, s := range signals {
		set |= 1 << (s - 1)
	}
	return set
}

func (set signalSet) has(s syscall.Signal) bool { return set&setOf(s) != 0 }

// firstStop returns a signal of the set that tells a job to stop, or 0.
func (set signalSet) firstStop() syscall.Signal {
	if i := slices.IndexFunc(stopping, set.has); i >= 0 {
		return stopping[i]
	}
	return 0
}

// lateSignals has the time of each signal that has not yet been matched with one of Run's.
type lateSignals map[syscall.Signal]time.Time

func (late lateSignals) note(signals signalSet) {
	for _, s := range passedOn {
		if signals.has(s) {
			late[s] = time.Now()
		}
	}
}

// take returns those of the signals that have just come, and forgets them.
func (late lateSignals) take(signals signalSet) (had signalSet) {
	for s, at := range late {
		if signals.has(s) && time.Since(at) < orderDelay {
			had |= setOf(s)
			delete(late, s)
		}
	}
	return had
}

// catch starts to receive the signals that are passed on. One that is ignored, as under nohup, stays so, and the command inherits that.
func catch() chan os.Signal {
	signals := make(chan os.Signal, 4*len(passedOn))
	for _, s := range passedOn {
		if !signal.Ignored(s) {
			signal.Notify(signals, s)
		}
	}
	return signals
}

// UntilStopped returns a context that ends on any signal that tells a job to stop, unless that is ignored.
func UntilStopped(parent context.Context) (_ context.Context, stop func()) {
	return signal.NotifyContext(parent, slices.DeleteFunc([]os.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT}, signal.Ignored)...)
}

// collect empties the channel, once the signals that have been sent to this process have reached it.
func collect(signals <-chan os.Signal) (set signalSet) {
	// A thread that unblocks a signal takes it at once, where the one that the kernel chose may be waiting for a processor.
	whileBlocked(setOf(passedOn...), func() {})
	signal.Stop(catch()) // waits for those that are between the handler and the channels
	for range len(signals) {
		set |= setOf((<-signals).(syscall.Signal))
	}
	return set
}

// whileBlocked calls do on a thread that has some signals blocked meanwhile.
func whileBlocked(signals signalSet, do func()) {
	var blocked, before unix.Sigset_t
	blocked.Val[0] = uint64(signals)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &before)
	do()
	if err == nil {
		_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) // the same call has just worked
	}
}
