package origin

import (
	"context"
	"sync"
	"testing"

	"swarmboot/internal/node/identity"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/bubble"
)

// checkInAt has a host's process check in from another address too.
func (r *rig) checkInAt(h *host, addr string) {
	client := r.client(keys.Node)
	client.SpeakFor(h.identity)
	h.identity.Move(identity.Location{Addr: addr}, identity.Machine{})
	ctx, cancel := context.WithCancel(context.Background())
	var following sync.WaitGroup
	following.Go(func() {
		client.Follow(ctx, originclient.Follower{Self: grid.Member{Addr: addr, Rack: "r"}, Log: quiet})
	})
	r.t.Cleanup(func() { cancel(); following.Wait() })
}

// N3101.
func TestAHostThatMovesLeavesNothingAtItsOldAddress(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		mover, neighbour := r.joined(0), r.joined(1)
		neighbour.await(t, 2, 0)
		id := mover.identity.State().ID
		mover.leave()
		neighbour.await(t, 1, 1)
		r.checkInAt(mover, "new.invalid:1")
		eventually(t, "the old address has left the origins' rosters", func() bool {
			one, other := r.origins[0].fleet, r.origins[1].fleet
			return one.IsUp(id) && other.IsUp(id) && len(one.Hosts()) == 2 && len(other.Hosts()) == 2
		})
		if hosts := r.origins[0].catalog.Hosts(); len(hosts) != 2 || hosts[id].Addr != "new.invalid:1" {
			t.Errorf("the catalogue has %+v", hosts)
		}
	})
}

func TestAProcessThatAnswersAtTwoAddressesIsACopy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		original := r.joined(0)
		id := original.identity.State().ID
		r.checkInAt(original, "new.invalid:1")
		eventually(t, "the ID is given up", func() bool { return original.identity.State().ID != id })
	})
}
