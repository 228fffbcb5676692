package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

func (s *sim) givePeers() { s.givePeersTo(pick(&s.world, s.origins)) }

// givePeersTo restarts an origin with the --peers that it lacks.
func (s *sim) givePeersTo(o *simOrigin) {
	if o.peers != nil {
		return
	}
	s.note("%s gets --peers", o.addr)
	for _, member := range s.origins {
		o.peers = append(o.peers, member.addr)
	}
	o.crash()
	s.start(o)
}

// stray gives an origin an empty disk where nobody can reach it, and has a command that names only it reuse a name.
// If it loses its --peers too, a host tells it of the farm.
func (s *sim) stray() {
	o, n, h := pick(&s.world, s.origins), s.recentName(), pick(&s.world, s.hosts)
	if s.IntN(2) == 0 {
		s.removeName(n)
	}
	s.checkInAt(h, o)
	used, disk := n.confirmed < s.now && !n.reserved, emptyDisk(s.Uint64())
	s.loseDisk(o, disk)
	if o.disk != disk {
		return
	}
	r := o.Replica
	if s.IntN(2) == 0 && h.Ledger != nil && h.folder.toldOfPeers {
		config := r.Config
		config.Peers, config.FS = nil, emptyDisk(1).files
		r, _ = Open(config)
		r.Hear(h.Statement())
	} else if !used {
		return
	}
	s.judged["commands to a stray origin"]++
	if _, err := r.Bind(always, Quorum{Runs: map[string]string{o.addr: r.Run}}, store.Record{Name: n.name, Digest: piece.Name{2}}); err == nil {
		s.violate("%s bound %s by itself, though its farm has other origins", o.addr, n.name)
	}
}

// inherit makes this a rebuilt farm. The one before it used the same names and removed some, and its hosts have heard so.
// It returns a backup of that farm's first origin.
func (s *sim) inherit() *simDisk {
	old := &sim{world: world{Rand: s.Rand, cuts: map[[2]string]bool{}, calm: never, serial: 1 << 20}, judged: map[string]int{}}
	old.hosts = s.hosts
	for _, o := range s.origins {
		old.origins = append(old.origins, &simOrigin{addr: o.addr, disk: emptyDisk(s.Uint64())})
	}
	old.finish(func() {
		for _, o := range old.origins {
			old.givePeersTo(o)
		}
		for i := range 4 {
			old.newName()
			old.publishAs(old.names[i], 0)
		}
		old.removeName(old.names[0])
		old.removeName(old.names[2])
		for _, h := range old.hosts[1:] { // the first has been cleaned in time
			old.checkInAt(h, old.origins[0])
			h.folder.toldOfPeers = false
		}
	})
	s.violation = old.violation
	return old.origins[0].disk
}

// haunt starts a backup from before the rebuild in an origin's stead, for a while.
func (s *sim) haunt() {
	o, h := pick(&s.world, s.origins), pick(&s.world, s.hosts)
	if s.relic == nil || s.unsettled() || slices.ContainsFunc(s.origins, func(o *simOrigin) bool { return o.Replica == nil || o.Farm() == "" }) {
		return
	}
	s.note("%s runs on a backup from before the rebuild", o.addr)
	farm, ghost := o.Farm(), &simOrigin{addr: o.addr, peers: o.peers, disk: s.relic.afterPowerLoss()}
	o.crash()
	o.kept, o.behind, o.ghost = true, true, ghost
	s.start(ghost)
	before := fmt.Sprint(ghost.since(0).Names)
	for range 3 {
		for _, addr := range ghost.Sought() {
			if _, err := ghost.Sync(always, addr); errors.Is(err, ErrOtherFarm) {
				s.judged["met another farm"]++
			}
		}
		pick(&s.world, []func(){s.publish, s.chores, s.attach, s.collect})()
		if h.Ledger != nil && h.Page().Farm.shares(farm) {
			caller := h.Statement()
			_, err := ghost.Resolve("rc1", &caller)
			if err == nil || cmp.Or(ghost.Greet(caller, len(s.origins)), ghost.Estranged()) == nil {
				s.violate("an origin of the old farm served %s", h.name)
			}
		}
	}
	if fmt.Sprint(ghost.since(0).Names) != before {
		s.violate("the old farm's store has changed")
	}
	ghost.crash()
	o.kept, o.ghost = false, nil
	s.start(o)
}

// checkRefusals demands that a host of the farm refuses no name that the farm has.
func (s *sim) checkRefusals(r *Replica) {
	for _, h := range s.hosts {
		for _, name := range h.Page().Removed {
			if _, err := r.Image(name); err == nil && !s.history(name).mayBeRemoved {
				s.violate("%s refuses %s, which only the old farm removed", h.name, name)
			}
		}
	}
}
