// The simulator has one goroutine, so the race detector would only make these large farms ten times as dear.

//go:build !race

package sim_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/lab/sim"
	"swarmboot/test/slow"
)

// Every guest has the whole promised load in flight, from empty caches, on origins that share 10 Gb/s. Most reads are common to all.
// The others are as many as the sizing rule allows: 8 MB/s of the origins' links for every 16 distinct reads in flight.
// A tenth of the hosts pause when the queues are longest.
func TestReadsMeetTheirDeadlineIfTheOriginsCarryTheDistinctBytes(t *testing.T) {
	slow.Test(t)
	const origins, depth, perRead, rounds = 10 * gigabit, 16, 10, 3
	for _, c := range []struct{ hosts, guests int }{{400, 2}, {1000, 16}} {
		t.Run(fmt.Sprint(c.hosts, " hosts"), func(t *testing.T) {
			t.Parallel()
			l, random := inRacks(c.hosts, 20, sim.Machine{Rate: gigabit}, sim.Machine{Rate: origins / 2}), rand.New(rand.NewPCG(1, 1))
			private := (origins/8e6 - 1) / float64(c.hosts*c.guests)
			common := make([][]piece.Ref, rounds*depth)
			for i := range common {
				common[i] = l.fresh(perRead)
			}
			for guest := range c.hosts * c.guests {
				for slot := range depth {
					left, own := common[slot*rounds:][:rounds], random.Float64() < private
					l.Boot(sim.Boot{Host: guest / c.guests, VM: uint32(1 + guest), Start: start, Next: func() (read sim.Read, ok bool) {
						if len(left) == 0 {
							return read, false
						}
						read.Pieces, left = left[0], left[1:]
						if own {
							read.Pieces = l.fresh(perRead)
						}
						return read, true
					}})
				}
			}
			pauses := func(host int) bool { return host%10 == host/10%10 }
			for host := range c.hosts {
				if pauses(host) {
					l.At(start+300*ms, func() { l.Pause(host) })
				}
			}
			var worst time.Duration
			for i, boot := range l.Run(8*time.Second, 0).Boots {
				if pauses(i / depth / c.guests) {
					continue
				}
				if !boot.Finished {
					t.Fatal("a guest never finished")
				}
				worst = max(worst, boot.SlowestRead)
			}
			t.Logf("with %.1f%% of reads private, the slowest took %v", 100*private, worst)
			if worst > 2*time.Second {
				t.Error("want at most 2 s")
			}
		})
	}
}
