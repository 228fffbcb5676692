package prefetch

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/swarm/sched"
)

func TestAHostIsBusyWhileAGuestBootsOrWaitsButNotWhileOneRuns(t *testing.T) {
	for name, c := range map[string]struct {
		every time.Duration
		do    func(*Calm)
		busy  bool
	}{
		"a boot":                    {10 * time.Millisecond, func(c *Calm) { c.Read(busyBatch, false) }, true},
		"a boot on a starved host":  {800 * time.Millisecond, func(c *Calm) { c.Read(1, true) }, true},
		"few reads, each slow":      {200 * time.Millisecond, func(c *Calm) { c.Waited(50 * time.Millisecond) }, true},
		"a file now and then":       {time.Second, func(c *Calm) { c.Read(2*busyBatch, false) }, false},
		"a quick miss now and then": {100 * time.Millisecond, func(c *Calm) { c.Waited(4 * time.Millisecond) }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var changes, yield atomic.Int32
			calm := NewCalm(func(to sched.Yield, _ bool) { changes.Add(1); yield.Store(int32(to)) })
			for range 100 {
				time.Sleep(c.every)
				c.do(calm)
			}
			synctest.Wait()
			if busy := yield.Load() == int32(sched.ToOwnGuests); busy != c.busy || changes.Load() > 1 {
				t.Errorf("%s: busy is %v, after %d changes", name, busy, changes.Load())
			}
			ended := time.Now()
			if err := calm.Wait(t.Context()); err != nil || time.Since(ended) > maxDebt || yield.Load() != int32(sched.ToNobody) {
				t.Errorf("%s: it was calm again after %v (%v)", name, time.Since(ended), err)
			}
		})
	}
}

func TestPlacementTricklesOnAFarmThatIsNeverQuiet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var yield atomic.Int32
		calm := NewCalm(func(to sched.Yield, _ bool) { yield.Store(int32(to)) })
		for _, quiet := range []time.Duration{time.Hour, time.Second, time.Minute, time.Hour} {
			time.Sleep(quiet)
			began := time.Now()
			calm.SetStorm(true)
			err := calm.Wait(t.Context())
			if held := time.Since(began); err != nil || held != min(quiet, longestHold) || yield.Load() != int32(sched.Trickle) {
				t.Errorf("after %v of quiet it was held for %v, and then yielded to %d (%v)", quiet, held, yield.Load(), err)
			}
			time.Sleep(time.Hour)
			calm.SetStorm(false)
			if yield.Load() != int32(sched.ToNobody) {
				t.Error("it does not run freely once the farm is quiet")
			}
		}
	})
}

func TestAGuestReportsItsNewPiecesAndOnlyItsBootsStarvation(t *testing.T) {
	scenario(t, func(f *fixture) {
		var pieces, starvedReads int
		starved := false
		f.config.Starved = func() bool { return starved }
		f.config.OnRead = func(n int, starved bool) {
			if starved {
				starvedReads++
			} else {
				pieces += n
			}
		}
		g := f.start().Guest()
		f.read(g, count(0, 10*busyBatch)...)
		f.read(g, count(0, 10*busyBatch)...)
		starved = true
		f.read(g, 1000, 1001)
		time.Sleep(bootTime)
		f.read(g, 1002)
		if pieces != 10*busyBatch || starvedReads != 2 {
			f.Errorf("it reported %d pieces, and %d reads of a starved boot", pieces, starvedReads)
		}
	})
}
