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

func TestAReadThatWaitedForAPausedNodeIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		totals, pauses := new(Totals), new(health.Pauses) // its pauses are the times in which nobody asks for them
		waiting, inProgress, idle := newMeter(totals, pauses), newMeter(totals, pauses), newMeter(totals, pauses)
		pauses.Last()
		time.Sleep(4 * time.Second)
		waiting.AddRead(0, time.Millisecond, nil)
		waiting.AddRead(0, time.Millisecond, nil)
		inProgress.AddRead(0, 4*time.Second, nil)
		time.Sleep(time.Second)
		idle.AddRead(0, time.Millisecond, nil)
		if got := fmt.Sprint(waiting.slow, inProgress.slow, idle.slow, totals.Reads().Slow(), inProgress.longest); got != "1 1 0 2 4s" {
			t.Errorf("the slow reads are %s", got)
		}
	})
}

// indexlessImage cannot say where its data lie.
type indexlessImage struct{ overlay.Base }

func (indexlessImage) Size() int64 { return 4096 }

func (indexlessImage) Extents(context.Context, int64, int64, func(int64, bool) bool) error {
	return syscall.EIO
}

func TestAFailedBlockStatusIsAFailedRead(t *testing.T) {
	files, meter := crashfs.New(1), newMeter(new(Totals), new(health.Pauses))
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
		meter := newMeter(new(Totals), nil)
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
