// Package pressure measures how short of processors this process is, or another. It reads the kernel's count of the time that the process's
// own threads were ready to run but not running. So it holds under any affinity or quota, and no slow link or disk can move it.
package pressure

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// With a fifth of its time lost, a process is plainly sharing its processors.
	contendedFrom = 250 * time.Microsecond
	// A node that fills its own cores waits 1 ms. With thirty nodes on a core, each waits 6 to 80 ms.
	starvedFrom = 4 * time.Millisecond
	// Waking a free processor takes up to this long, which is no sign of others.
	wakeUp = 50 * time.Microsecond
	// A sample costs about 15 µs for each thread, so this keeps the cost near a thousandth of a processor.
	// A starved process has far less than a processor, so it samples five times less often.
	samplePeriod, starvedPeriod = 200 * time.Millisecond, time.Second
	// One bad sample is forgotten within a read's 2 s.
	halfLife = 500 * time.Millisecond
)

// Wait returns how long this process has lately waited for a processor, for each millisecond that it ran.
// It is 0 if the kernel does not say. Nothing runs between calls, and all but five calls a second only read the clock.
func Wait() time.Duration { return process.read(time.Since(started)) }

// Busy returns how many processors this process kept busy until the last call of Wait, rounded.
func Busy() int { return int(process.busy.Load()) }

// Contended reports that there is no processor to spare, so spinning and work done in advance take time from others.
func Contended() bool { return Wait() >= contendedFrom }

// Shared is Contended for a choice that is dear to change. It lasts until the wait is a quarter of that, and is as of the last call of Wait.
func Shared() bool { return process.shared.Load() }

// Starved reports that the process is slow for lack of processors, so it should do only what somebody waits for.
func Starved() bool { return Wait() >= starvedFrom }

// Watch reports the process's state at once, and again whenever it becomes starved or stops being so. In between, waited hears the wait
// whenever Busy or Shared changes, and every second while the process is starved. Otherwise nothing runs, and it takes a call of Wait to notice a change.
// There is one watcher in a process, and it returns when ctx ends.
func Watch(ctx context.Context, changed func(starved bool), waited func(time.Duration)) {
	process.watch(ctx, Wait, changed, waited)
}

var (
	started = time.Now()
	process = gauge{threads: threadTimes, changes: make(chan struct{}, 1)}
)

type gauge struct {
	threads func() map[int]procfs.ProcSchedstat
	changes chan struct{}
	wait    atomic.Int64
	busy    atomic.Int64
	shared  atomic.Bool
	due     atomic.Int64 // when to sample next. The caller that sets it to never owns the fields below

	starved   bool
	sampledAt time.Duration
	last      map[int]procfs.ProcSchedstat
}

func (g *gauge) watch(ctx context.Context, read func() time.Duration, changed func(bool), waited func(time.Duration)) {
	starved := false
	changed(starved)
	for {
		wait := read()
		if starved != (wait >= starvedFrom) {
			starved = !starved
			changed(starved)
		}
		waited(wait)
		var again <-chan time.Time
		if starved {
			again = time.After(starvedPeriod)
		}
		select {
		case <-ctx.Done():
			return
		case <-g.changes:
		case <-again:
		}
	}
}

func (g *gauge) read(now time.Duration) time.Duration {
	due := g.due.Load()
	if int64(now) >= due && g.due.CompareAndSwap(due, math.MaxInt64) {
		g.sample(now)
		period := samplePeriod
		if g.starved {
			period = starvedPeriod
		}
		g.due.Store(int64(now + period))
	}
	return time.Duration(g.wait.Load())
}

func (g *gauge) sample(now time.Duration) {
	threads := g.threads()
	ran, waited := growth(g.last, threads)
	// Counting a hundredth of the time as work keeps one unlucky turn of an idle process from meaning much.
	ran += float64(now-g.sampledAt)/100 + 1
	kept := math.Exp2(-float64(now-g.sampledAt) / float64(halfLife))
	g.wait.Store(int64(kept*float64(g.wait.Load()) + (1-kept)*max(waited, 0)/ran*float64(time.Millisecond)))
	busy := int64(math.Round(ran / float64(now-g.sampledAt+1)))
	g.sampledAt, g.last = now, threads
	wait := time.Duration(g.wait.Load())
	starved, shared := wait >= starvedFrom, wait >= contendedFrom || g.shared.Load() && wait >= contendedFrom/4
	if starved != g.starved || shared != g.shared.Load() || busy != g.busy.Load() {
		g.starved = starved
		g.shared.Store(shared)
		g.busy.Store(busy)
		select {
		case g.changes <- struct{}{}:
		default:
		}
	}
}

// growth returns for how many nanoseconds some threads ran and waited between two samples.
func growth(before, after map[int]procfs.ProcSchedstat) (ran, waited float64) {
	for id, is := range after {
		if was := before[id]; is.RunningNanoseconds >= was.RunningNanoseconds && is.WaitingNanoseconds >= was.WaitingNanoseconds { // else its id was reused
			ran += float64(is.RunningNanoseconds - was.RunningNanoseconds)
			waited += float64(is.WaitingNanoseconds-was.WaitingNanoseconds) - float64(wakeUp)*float64(is.RunTimeslices-was.RunTimeslices)
		}
	}
	return ran, waited
}

// Threads lists this process's threads, or none if the kernel does not say.
func Threads() procfs.Procs { return threadsOf("self") }

func threadsOf(process string) procfs.Procs {
	tasks, err := procfs.NewFS("/proc/" + process + "/task")
	if err != nil {
		return nil
	}
	threads, _ := tasks.AllProcs()
	return threads
}

func threadTimes() map[int]procfs.ProcSchedstat { return timesOf(Threads()) }

// timesOf leaves out what it cannot read, such as a thread that has just ended.
func timesOf(threads procfs.Procs) map[int]procfs.ProcSchedstat {
	stats := make(map[int]procfs.ProcSchedstat, len(threads))
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			stats[thread.PID] = stat
		}
	}
	return stats
}
