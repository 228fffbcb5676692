package prefetch

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/must"
)

// renewing counts the pieces that a placer keeps from ageing, as a pass does with every one that has room.
type renewing struct {
	*fakeSwarm
	renewed atomic.Int64
}

func (s *renewing) Renew(name piece.Name) bool {
	s.renewed.Add(1)
	return s.fakeSwarm.Renew(name)
}

func (f *fixture) piecesIn(share, not grid.Share) (names []piece.Name) {
	for _, e := range f.entries {
		if key := e.Ref.Name.Key(); share.Holds(key) && !not.Holds(key) {
			names = append(names, e.Ref.Name)
		}
	}
	return names
}

func (f *fixture) evict(name piece.Name) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.held, name)
}

func TestANewShareCostsOnlyThePiecesThatItGains(t *testing.T) {
	scenario(t, func(f *fixture) {
		swarm, next := &renewing{fakeSwarm: f.fakeSwarm}, shareOf(1, 2)
		p, rc := f.placer(shareOf(0, 3), func(c *PlacerConfig) { c.Swarm = swarm })
		must.Pass(f, p.Await(f.Context(), rc))
		time.Sleep(time.Minute)
		swarm.renewed.Store(0)
		p.SetShare(next)
		f.wantHeld(shareOf(0, 3), next)
		gained, lost := f.piecesIn(next, shareOf(0, 3)), f.piecesIn(shareOf(0, 3), next)
		if renewed := swarm.renewed.Load(); renewed != int64(len(gained)) || !p.Settled()[rc.Name] {
			f.Errorf("%d pieces were renewed for %d that were gained, and the images are %v", renewed, len(gained), p.Settled())
		}
		if f.evict(lost[0]); p.Lost(rc.Digest) {
			f.Error("a piece that has left the share is still watched")
		}
		if f.evict(gained[0]); !p.Lost(rc.Digest) {
			f.Error("a piece that the share has gained is not watched")
		}
		p.SetShare(shareOf(1, 3))
		time.Sleep(time.Minute)
		if slices.ContainsFunc(f.entries, func(e index.Entry) bool { return shareOf(1, 3).Holds(e.Ref.Name.Key()) && !f.Has(e.Ref.Name) }) {
			f.Error("after a loss, the next share is not whole")
		}
	})
}

func TestAShareThatOutgrowsItsRoomIsNotPlaced(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, rc := f.placer(third, func(c *PlacerConfig) { c.MaxPieces = len(f.entries) * 2 / 3 })
		must.Pass(f, p.Await(f.Context(), rc))
		time.Sleep(time.Minute)
		p.SetShare(shareOf(0, 1))
		time.Sleep(time.Minute)
		if whole, settled := p.Settled()[rc.Name]; whole || !settled {
			f.Errorf("the images are %v", p.Settled())
		}
	})
}
