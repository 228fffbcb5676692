package vhostuser

import (
	"testing"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/vhostuser/protocol"
)

// Each guest sends bursts of reads at its own pace, and waits for all of a burst's answers before the next.
func TestOnlyASlowGuestWithManyReadsInFlightIsMadeToWait(t *testing.T) {
	const quick, slow, reads = 5 * time.Microsecond, 100 * time.Microsecond, 100_000
	for _, c := range []struct {
		burst            int
		gap              time.Duration
		interrupts, lost float64 // at most, for each read and of its time
	}{
		{1, quick, 1, 0}, {1, slow, 1, 0},
		{4, quick, 1, 0.01}, {12, quick, 1, 0.01}, {20, quick, 1, 0.01}, {300, quick, 1, 0.01},
		{4, slow, 1, 0.01}, {12, slow, 1, 0.01}, {50, slow, 0.15, 0.05},
	} {
		var b batcher
		var answers, interrupts int
		var lost time.Duration
		began := time.Unix(1, 0)
		now := began
		for n := 1; n <= reads; n++ {
			now, answers = now.Add(c.gap), answers+1
			if c.burst > 1 {
				b.start(now)
			}
			held := b.holds(answers, uint16(n), now)
			for ; held && n%c.burst == 0; held = b.holds(answers, uint16(n), now) {
				now, lost = now.Add(time.Microsecond), lost+time.Microsecond
			}
			if !held {
				answers, interrupts = 0, interrupts+1
			}
		}
		if float64(interrupts) > c.interrupts*reads || lost.Seconds() > c.lost*now.Sub(began).Seconds() {
			t.Errorf("bursts of %d, %v apart: %d interrupts, and %v of %v lost", c.burst, c.gap, interrupts, lost, now.Sub(began))
		}
	}
}

func TestABatchThatNeverFillsGetsItsInterrupt(t *testing.T) {
	g := serve(t, device.Config{Disk: newDisk()}).guest(1)
	interrupted := g.watchInterrupts()
	g.call(protocol.SetVringEnable, protocol.VringState{})
	for n := range 3 {
		g.send(n, protocol.TypeRead, 1)
	}
	g.call(protocol.SetVringEnable, protocol.VringState{Num: 1}) // so they are found together
	eventually(t, "the guest is interrupted", interrupted)
	for n := range 3 {
		g.expect(n, protocol.StatusOK)
	}
}
