package faults

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/lab/latency"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/platform/retry"
)

// N2970: an origin that has failed often is on a long probation, which a read must not sit out when the other origin fails.
// The guest has one read in flight, since any read that has nobody to ask, not even a relay, would end the probation for all.
func TestAReadDoesNotSitOutOneOriginsProbationWhileTheOtherFails(t *testing.T) {
	const relapses, size, block = 6, 2048 * mib, 4096
	f := newFarm(t, "gen:2GiB", rig.Config{Hosts: 5, NodeFlags: []string{noFill}})
	f.up()
	disk := f.attach(f.Hosts[0], "vm")
	reading, stop := context.WithCancel(t.Context())
	defer stop()
	var guest errgroup.Group
	var worst time.Duration
	var reads atomic.Int64
	guest.Go(func() error {
		places := rand.New(rand.NewPCG(1, 1))
		for retry.Sleep(reading, 10*time.Millisecond) {
			began := time.Now()
			if err := disk.ReadAt(make([]byte, block), places.Int64N(size/block)*block); err != nil {
				return err
			}
			worst = max(worst, time.Since(began))
			reads.Add(1)
		}
		return nil
	})
	suspects := func(m *rig.Machine) bool { return slices.Contains(f.status(m).Suspects, f.Origins[0].Addr) }
	trusts := func(m *rig.Machine) bool { return !suspects(m) }
	for range relapses {
		f.until("no host suspects the first origin", func() bool { return !slices.ContainsFunc(f.Hosts, suspects) })
		enough := reads.Load() + 100
		f.until("it has had its trials", func() bool { return reads.Load() >= enough })
		f.must(f.Origins[0].Only().Pause())
		f.until("every host suspects it", func() bool { return !slices.ContainsFunc(f.Hosts, trusts) })
		f.must(f.Origins[0].Only().Resume())
	}
	f.must(f.Origins[1].Only().Pause())
	time.Sleep(2 * latency.Limit)
	f.must(f.Origins[1].Only().Resume())
	stop()
	f.must(guest.Wait())
	if t.Log("the worst read took", worst); worst > latency.Limit {
		t.Errorf("a read took over %v, although an origin was reachable", latency.Limit)
	}
}
