package pressure

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestTheWaitFollowsTheThreadsThatLive(t *testing.T) {
	var now time.Duration
	var turns, waited uint64
	ended := false
	g := gauge{changes: make(chan struct{}, 1), threads: func() map[int]procfs.ProcSchedstat {
		stats := map[int]procfs.ProcSchedstat{1: {RunTimeslices: turns, RunningNanoseconds: turns * 1e6, WaitingNanoseconds: waited}}
		if !ended {
			stats[2] = procfs.ProcSchedstat{RunTimeslices: turns, RunningNanoseconds: turns * 1e6, WaitingNanoseconds: waited}
		}
		return stats
	}}
	after := func(span, eachWait time.Duration) (wait time.Duration) {
		for end := now + span; now < end; wait = g.read(now) {
			now += samplePeriod / 4
			turns++
			waited += uint64(eachWait)
		}
		return wait
	}
	if wait := after(time.Second, 20*time.Microsecond); wait >= contendedFrom {
		t.Errorf("on a free processor the wait is %v", wait)
	}
	for _, step := range []struct {
		wait   time.Duration
		shared bool
	}{{contendedFrom / 2, false}, {2 * contendedFrom, true}, {contendedFrom / 2, true}, {0, false}} {
		was := g.shared.Load()
		for len(g.changes) > 0 {
			<-g.changes
		}
		after(5*time.Second, wakeUp+step.wait)
		if g.shared.Load() != step.shared || was != step.shared && len(g.changes) == 0 {
			t.Errorf("shared is %v, with %d signals, want %+v", g.shared.Load(), len(g.changes), step)
		}
	}
	<-g.changes
	if wait := after(time.Second, 30*time.Millisecond); wait < starvedFrom || wait > 30*time.Millisecond {
		t.Errorf("after waits of 30 ms the wait is %v", wait)
	}
	if len(g.changes) == 0 {
		t.Error("the change was not signalled")
	}
	ended = true
	if wait := after(5*time.Second, 0); wait >= contendedFrom {
		t.Errorf("5 s after the last wait, and a thread's end, the wait is %v", wait)
	}
}

func TestTheWatcherPollsOnlyWhileTheProcessIsStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gauge{changes: make(chan struct{}, 1)}
		var wait atomic.Int64
		var mu sync.Mutex
		var heard []any
		note := func(what any) {
			mu.Lock()
			defer mu.Unlock()
			heard = append(heard, what)
		}
		read := func() time.Duration { return time.Duration(wait.Load()) }
		go g.watch(t.Context(), read, func(starved bool) { note(starved) }, func(wait time.Duration) { note(wait) })
		time.Sleep(time.Minute)
		wait.Store(int64(starvedFrom))
		g.changes <- struct{}{}
		time.Sleep(starvedPeriod * 3 / 2)
		wait.Store(0)
		time.Sleep(time.Minute)
		mu.Lock()
		defer mu.Unlock()
		if want := []any{false, time.Duration(0), true, starvedFrom, starvedFrom, false, time.Duration(0)}; !slices.Equal(heard, want) {
			t.Errorf("it reported %v, want %v", heard, want)
		}
	})
}

func TestThreadsThatShareOneProcessorAreStarved(t *testing.T) {
	const threads = 32
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads + 1))
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for cpu := 0; one.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	var stop atomic.Bool
	var spinners sync.WaitGroup
	defer spinners.Wait()
	defer stop.Store(true)
	for range threads {
		spinners.Go(func() {
			runtime.LockOSThread() // so the thread ends with the goroutine
			if err := unix.SchedSetaffinity(0, &one); err != nil {
				t.Error(err)
			}
			for !stop.Load() {
				runtime.KeepAlive(0)
			}
		})
	}
	for start := time.Now(); !Starved(); time.Sleep(samplePeriod) {
		if time.Since(start) > 20*time.Second {
			t.Fatalf("the wait is only %v", Wait())
		}
	}
}

func BenchmarkWait(b *testing.B) {
	for b.Loop() {
		Wait()
	}
}

func BenchmarkSample(b *testing.B) {
	for b.Loop() {
		b.ReportMetric(float64(len(threadTimes())), "threads")
	}
}

func TestADelayAddsUpWaitsOnlyUntilThreadsFillTheTime(t *testing.T) {
	type threads = map[int]procfs.ProcSchedstat
	thread := func(ran, waited uint64) procfs.ProcSchedstat {
		return procfs.ProcSchedstat{RunningNanoseconds: ran * 1e6, WaitingNanoseconds: waited * 1e6}
	}
	start := time.Now()
	for name, c := range map[string]struct {
		threads threads
		since   time.Time
		want    time.Duration
	}{
		"one thread":           {threads{1: thread(100, 700)}, start, 700 * time.Millisecond},
		"threads in turn":      {threads{1: thread(100, 200), 2: thread(100, 300)}, start, 500 * time.Millisecond},
		"threads side by side": {threads{1: thread(250, 750), 2: thread(250, 750)}, start, 750 * time.Millisecond},
		"an older process":     {threads{1: thread(100, 700)}, time.Time{}, 0},
		"an ended process":     {nil, start, 0},
	} {
		d := Delay{threads: func() threads { return c.threads }, at: c.since}
		if first, second := d.Sample(start.Add(time.Second)), d.Sample(start.Add(2*time.Second)); first != c.want || second != 0 {
			t.Errorf("%s: the delays are %v and %v, not %v and 0", name, first, second, c.want)
		}
	}
}

// BenchmarkDelay is what a node spends each second on a booting guest.
func BenchmarkDelay(b *testing.B) {
	d := DelayOf(os.Getpid(), time.Now())
	for b.Loop() {
		d.Sample(time.Now())
	}
	b.ReportMetric(float64(len(d.last)), "threads")
}
