package boot

import (
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/health"
)

func TestAStallLastsUntilTheGuestIsBackUnlessThatWasIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for back, want := range map[time.Duration]time.Duration{3 * time.Second: 7 * time.Second, time.Minute: 4 * time.Second} {
			b := &Boot{}
			connected := b.NoteAbsence(time.Now().Add(-4 * time.Second))
			for range 2 { // the second is another connection
				time.Sleep(back)
				connected()
			}
			if b.stall != want {
				t.Errorf("a guest that came %v after the node stalled for %v", back, b.stall)
			}
		}
	})
}

func TestAGuestsWorstStallIsItsLongestEvenAfterItsBoot(t *testing.T) {
	t.Parallel()
	totals, pauses := new(Totals), new(health.Pauses) // its pauses are the times in which nobody asks for them
	b := &Boot{pauses: pauses, since: time.Now(), Meter: newMeter(totals), base: &meteredBase{}}
	b.Meter.AddRead(0, 0, nil)
	activity := func() (out originapi.VM) { b.Fill(&out); return out }
	activity()
	const pause = 2100 * time.Millisecond
	var longest time.Duration
	for range 2 {
		began := time.Now()
		pauses.Last()
		time.Sleep(pause)
		pauses.Last()
		longest = max(longest, time.Since(began))
	}
	if stall := activity().WaitNode; stall < pause-time.Second/2 || stall > longest {
		t.Errorf("two pauses of %v count as %v", longest, stall)
	}
}
