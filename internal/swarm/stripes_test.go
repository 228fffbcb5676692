package swarm_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/bubble"
)

func TestAStripeEntersEachRackOfAnEmptySiteThroughOneHost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for stock, together := range map[grid.Stock]bool{grid.Empty: true, grid.Stocked: false} {
			f := newFarm(t)
			origin := f.origin(f.honest)
			hosts := f.hosts(8, 0)
			f.members = slices.Clone(f.members) // the hosts keep the first roster
			for i := range f.members {
				f.members[i].Stock = stock
			}
			for _, host := range hosts {
				host.SetRoster(f.members)
			}
			f.refs = f.refs[:32]
			for i := range f.refs {
				f.refs[i].Stripe = 7
			}
			f.readAll(hosts)
			senders := slices.DeleteFunc(slices.Clone(hosts), func(host *swarm.Swarm) bool { return host.Stats().Sent == 0 })
			if stats := origin.Stats(); (len(senders) == 2) != together || stats.Bytes != stats.DistinctBytes {
				t.Errorf("with stock %q, %d hosts sent pieces, and the origin sent %d bytes of %d", stock, len(senders), stats.Bytes, stats.DistinctBytes)
			}
		}
	})
}

func TestAnOrderFetchesItsPiecesUntilItEnds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.origin(f.honest)
		host, refs := f.hosts(1, 0)[0], f.refs[:4]
		end := host.Order(append(slices.Clone(refs), piece.Ref{Name: piece.Name{1}}), piece.NewGuest().Reads())
		time.Sleep(time.Second)
		synctest.Wait()
		if slices.ContainsFunc(refs, func(ref piece.Ref) bool { return !host.Has(ref.Name) }) || len(host.Stats().Waiting) != 1 {
			t.Errorf("it has not fetched just the pieces that exist, and waits for %v", host.Stats().Waiting)
		}
		end()
		if waiting := host.Stats().Waiting; len(waiting) > 0 {
			t.Errorf("still waiting for %v", waiting)
		}
	})
}
