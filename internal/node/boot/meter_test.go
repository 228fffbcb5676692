package boot

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/node/slots"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestOverlappingWaitsAreCountedByTheClock(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	const s = int64(time.Second)
	var w waits
	w.add(at(0), at(1), [3]int64{300 * s, 0, 100 * s}, new(health.Pauses))     // one read of 400 pieces
	w.add(at(0), at(4), [3]int64{300 * s, 4 * s, 100 * s}, new(health.Pauses)) // one beside it, of one piece
	w.add(at(9), at(11), [3]int64{301 * s, 4 * s, 100 * s}, new(health.Pauses))
	if want := [3]time.Duration{1750 * time.Millisecond, 3 * time.Second, 250 * time.Millisecond}; w.spent != want {
		t.Errorf("got %v, want %v", w.spent, want)
	}
}

func TestAPauseOfTheNodeIsNoWaitForItsSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pauses health.Pauses
		start := time.Now()
		running, stop := context.WithTimeout(t.Context(), 1100*time.Millisecond)
		defer stop()
		pauses.Run(running)
		time.Sleep(time.Second)
		var w waits
		w.add(start, time.Now(), [3]int64{int64(time.Since(start))}, &pauses)
		if w.paused != time.Second || w.spent[0].Round(time.Millisecond) != 1100*time.Millisecond {
			t.Errorf("it was paused for %v, and waited %v for peers", w.paused, w.spent[0])
		}
	})
}

// X14: nothing says when a request came that lay in the socket of a paused node.
func TestAPauseIsReportedByItselfAndLengthensNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		totals, pauses := new(Totals), new(health.Pauses) // its pauses are the times in which nobody asks for them
		boot := func() *Boot {
			return &Boot{Meter: newMeter(totals), pauses: pauses, since: time.Now(), base: &meteredBase{}}
		}
		queued, inProgress, unread := boot(), boot(), boot()
		pauses.Last()
		time.Sleep(4 * time.Second)
		queued.Meter.AddRead(0, time.Millisecond, nil)
		inProgress.Meter.AddRead(0, 4*time.Second, nil)
		for b, want := range map[*Boot]string{queued: "0 1ms 3.9s", inProgress: "1 4s 3.9s", unread: "0 0s 3.9s"} {
			var vm originapi.VM
			b.Fill(&vm)
			stall, _ := b.Stall()
			if got := fmt.Sprint(vm.SlowReads, vm.ReadMax, vm.WaitNode); got != want || stall.Message != "the node did not run for 3.9 s" {
				t.Errorf("got %s and %q, want %s", got, stall.Message, want)
			}
		}
		if slow := totals.Reads().Slow(); slow != 1 {
			t.Errorf("%d reads are slow", slow)
		}
	})
}

// N2621: a read was counted only once it was answered.
func TestAReadIsCountedOnceWhateverBecomesOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		totals := new(Totals)
		m := newMeter(totals)
		expect := func(when, want string) {
			var vm originapi.VM
			m.fill(&vm)
			all := totals.Reads()
			if got := fmt.Sprint(vm.Reads, vm.SlowReads, vm.ReadMax, vm.UnansweredReads, vm.UnansweredFor, vm.FailedReads, all.Slow(), all.Unanswered); got != want {
				t.Errorf("%s: got %s, want %s", when, got, want)
			}
		}
		answered, left := m.Begin(), m.Begin()
		time.Sleep(time.Second)
		expect("in time", "0 0 0s 0 0s 0 0 0")
		time.Sleep(2 * time.Second)
		brief := m.Begin()
		expect("late", "2 2 3s 0 0s 0 0 0")
		m.AddRead(0, time.Since(answered), nil)
		m.End(answered, true)
		m.End(brief, false)
		expect("one answered, and one left at once", "3 2 3s 1 0s 0 1 1")
		time.Sleep(5 * time.Second)
		m.End(left, false)
		expect("at the end", "3 2 8s 2 8s 0 2 2")
	})
}

// indexlessImage cannot say where its data lie.
type indexlessImage struct{ overlay.Base }

func (indexlessImage) Size() int64 { return 4096 }

func (indexlessImage) Extents(context.Context, int64, int64, func(int64, bool) bool) error {
	return syscall.EIO
}

func TestAFailedBlockStatusIsAFailedRead(t *testing.T) {
	files, meter := crashfs.New(1), newMeter(new(Totals))
	must.Do(overlay.Create(files, "/overlay"))
	disk := must.Get(overlay.Open(files, "/overlay", indexlessImage{}, overlay.Options{}))
	defer disk.Close()
	err := meteredOverlay{slots.NewDisk(disk, 0, disk.Size()), meter}.Extents(t.Context(), 0, 4096, func(int64, bool) bool { return true })
	if failed := meter.ofTenant().failedReads; err == nil || failed != 1 {
		t.Errorf("it gave %v, and %d reads have failed", err, failed)
	}
}

func TestAHungFlushIsAStallWhileOtherWritesEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := newMeter(new(Totals))
		go meter.Write(func() error { time.Sleep(4 * time.Second); return nil }) //nolint:errcheck // it is nil
		for second := range 6 {
			synctest.Wait()
			must.Do(meter.Write(func() error { return nil }))
			if got := meter.writes.longestStall(); got != time.Duration(min(second, 4))*time.Second {
				t.Errorf("after %d s, the stall is %v", second, got)
			}
			time.Sleep(time.Second)
		}
	})
}
