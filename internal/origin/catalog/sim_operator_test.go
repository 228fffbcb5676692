package catalog

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// named is the origins in the operator's commands.
func (s *sim) named() []*simOrigin {
	return slices.DeleteFunc(slices.Clone(s.origins), func(o *simOrigin) bool { return o.retired })
}

func (s *sim) convene(least int) (q Quorum, reached []*simOrigin, ok bool) {
	q = Quorum{Runs: map[string]string{}, Min: least}
	named := s.named()
	for _, o := range named {
		if q.Runs[o.addr], _ = ask(&s.world, desk, o, func(r *Replica) (string, error) { return r.Run, nil }); q.Runs[o.addr] != "" {
			reached = append(reached, o)
		}
	}
	return q, reached, len(reached) == len(named) || least > 0 && len(reached) >= least
}

func (s *sim) least() int {
	if s.lone {
		return s.IntN(2)
	}
	return 0
}

func (s *sim) publish() {
	if s.IntN(3) == 0 {
		s.newName()
	}
	s.publishAs(s.names[max(0, len(s.names)-1-s.IntN(2))], s.least())
}

func (s *sim) publishAs(n *nameHistory, least int) {
	if n.reserved {
		return
	}
	began := s.now
	record := store.Record{Name: n.name, Digest: piece.Name{1, byte(len(s.names) + s.IntN(2))}}
	n.began = min(n.began, began)
	q, reached, ok := s.convene(least)
	if !ok {
		return
	}
	s.Shuffle(len(reached), func(i, j int) { reached[i], reached[j] = reached[j], reached[i] })
	for _, o := range reached {
		_, err := ask(&s.world, desk, o, func(r *Replica) (_ struct{}, err error) {
			if _, asked := n.alone[o.addr]; q.Min > 0 && !asked {
				n.alone[o.addr] = s.now
			}
			record.Published = s.clock()
			bound, err := r.Bind(always, q, record)
			if s.note("%s binds %s to %x, needing %d: %v", o.addr, n.name, record.Digest[1], q.Min, err); err == nil {
				s.yield()
				err = o.shelve(r, bound)
			}
			return struct{}{}, err
		})
		if errors.Is(err, store.ErrTaken) {
			s.judged["refused as taken"]++
		} else if errors.Is(err, ErrDisputed) {
			// A lost disk may have had the only record of a decision that is still on its way to the others.
			if s.judged["disputes"]++; !s.lone && s.lastLoss <= n.began {
				s.violate("two publishers both bound %s", n.name)
			}
		}
		if err != nil {
			return
		}
	}
	s.judged["published"]++
	if least == 0 && len(reached) == len(s.origins) {
		n.everywhere = s.now
	}
	n.confirmed = min(n.confirmed, s.now)
	n.published[record.Digest] = cmp.Or(n.published[record.Digest], s.now)
	s.means(record, "a publisher")
	if n.removed < began {
		s.violate("the removed name %s was published", n.name)
	}
}

func (s *sim) remove() { s.removeName(s.recentName()) }

func (s *sim) removeName(n *nameHistory) {
	if q, reached, ok := s.convene(0); ok {
		_, err := ask(&s.world, desk, pick(&s.world, reached), func(r *Replica) ([]Listing, error) {
			removed, err := r.Remove(always, q, []string{n.name})
			n.mayBeRemoved = n.mayBeRemoved || mayHaveChanged(err)
			if err == nil && s.shunned(r) {
				s.violate("an origin that the others have forgotten removed %s", n.name)
			}
			return removed, err
		})
		if s.note("rm %s: %v", n.name, err); err == nil {
			s.judged["removed"]++
			n.removed = min(n.removed, s.now)
		}
	}
}

func (s *sim) retire() {
	q, reached, ok := s.convene(0)
	if !ok {
		return
	}
	began := s.now
	heard := s.callRoll()
	old, err := ask(&s.world, desk, pick(&s.world, reached), func(r *Replica) (Retired, error) {
		old, err := r.Retire(always, q, Retention{KeepLast: 1, Heard: heard})
		for _, name := range old.Removed {
			s.history(name).mayBeRemoved = s.history(name).mayBeRemoved || mayHaveChanged(err)
		}
		return old, err
	})
	if s.note("keep the last: %v, %v", old.Removed, err); err != nil {
		return
	}
	for _, name := range old.Removed {
		s.judged["retired"]++
		n := s.history(name)
		n.removed = min(n.removed, s.now)
		s.checkUnused(name, began)
		newer := func(other *nameHistory) bool { return other != n && other.began < s.now && other.confirmed > n.began }
		if !slices.ContainsFunc(s.names, newer) {
			s.violate("--keep-last removed the newest image, %s", name)
		}
	}
}

func (s *sim) collect() {
	if q, reached, ok := s.convene(0); ok {
		s.collectOn(pick(&s.world, reached), q)
	}
}

func (s *sim) collectOn(o *simOrigin, q Quorum) {
	_, _ = ask(&s.world, desk, o, func(r *Replica) (struct{}, error) {
		for id, host := range r.Hosts() { // every fault here leaves another origin the lost one's hosts, and the operator knows
			if IsUnknownHosts(host.Addr) {
				r.apply(Facts{Hosts: map[string]Host{id: host.forget()}})
			}
		}
		_, removed := r.Held()
		for _, record := range removed {
			s.history(record.Name).doomed = true
		}
		plan, spares, err := r.Collectable(always, q, nil)
		if err == nil {
			err = r.PrepareToFree(always, plan.Free)
		}
		if err != nil {
			return struct{}{}, err
		}
		if s.yield(); o.Replica != r {
			return struct{}{}, errNoAnswer
		}
		if slices.ContainsFunc(spares, func(spare Spare) bool { return !spare.InUse }) {
			s.judged["spared for a silent host"]++
		}
		for _, name := range plan.Free {
			if !o.disk.removed[name] {
				s.violate("the store of %s takes %s for a live image, and its gc fails", o.addr, name)
			}
			if record, held := o.disk.records[name]; held && !slices.Contains(plan.Keep, record.Digest) {
				s.free(o, name)
			}
		}
		return struct{}{}, r.Look()
	})
}

func (s *sim) free(o *simOrigin, name string) {
	s.note("%s frees %s", o.addr, name)
	s.judged["freed"]++
	s.history(name).freed = true
	if h := s.user(o, o.disk.records[name]); h != nil {
		s.violate("%s freed %s under a VM on %s", o.addr, name, h.name)
	}
	delete(o.disk.records, name)
}

// user returns a host that needs an origin's copy of an image, if any does.
func (s *sim) user(o *simOrigin, image store.Record) *simHost {
	for _, h := range s.hosts {
		for _, f := range []*folder{h.folder, h.spare} {
			// An image that came back with an old disk need only stay on that disk. A disputed name has another digest elsewhere.
			if f != nil && (f.late[image.Name] == nil || f.late[image.Name] == o) && slices.ContainsFunc(f.vms, func(vm store.Record) bool {
				return vm.Name == image.Name && vm.Digest == image.Digest && f.promised(vm) && !s.orphaned(vm, o)
			}) {
				return h
			}
		}
	}
	return nil
}

// orphaned reports whether a VM's image was bound on one origin alone, went with it, and has been published anew on this one.
func (s *sim) orphaned(vm store.Record, o *simOrigin) bool {
	binderWasLost := slices.ContainsFunc(s.origins, func(binder *simOrigin) bool {
		at, bound := s.history(vm.Name).alone[binder.addr]
		return bound && at < binder.lost
	})
	return binderWasLost && o.Replica != nil && vm.Seq < o.names.rows[vm.Name].Seq
}

// replaceable is `images --check`.
func (s *sim) replaceable() bool {
	inventories := map[string]Inventory{}
	for _, o := range s.origins {
		inventory, err := ask(&s.world, desk, o, func(r *Replica) (Inventory, error) {
			err := r.CatchUp(always)
			inventory := r.Inventory()
			inventory.CaughtUp = true
			return inventory, err
		})
		if err == nil {
			inventories[o.addr] = inventory
		}
	}
	return Survey(inventories, len(s.origins)).Replaceable() == nil
}

// replace gives an origin an empty disk as the manual says, and reports whether the check let it.
func (s *sim) replace(o *simOrigin) bool {
	r, began, held := o.Replica, s.now, maps.Clone(o.disk.records)
	if r == nil {
		return false
	}
	changes := r.changes
	if !s.replaceable() || o.Replica != r || s.lastLoss >= began || slices.ContainsFunc(s.origins, func(o *simOrigin) bool { return o.away || o.Replica == nil }) {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(s.origins), func(other *simOrigin) bool { return other == o })
	for _, name := range sortedKeys(held) {
		copied := slices.ContainsFunc(others, func(other *simOrigin) bool { return other.disk.records[name].Digest == held[name].Digest })
		if !copied && (!o.disk.removed[name] || s.user(o, held[name]) != nil) && !s.history(name).freed {
			s.violate("replacing %s loses the only copy of %s", o.addr, name)
		} else if copied && o.disk.removed[name] && s.user(o, held[name]) != nil {
			s.judged["replaced under a removed image"]++
		}
	}
	if late := r.hosts.since(changes); len(late) > 0 { // the check says nothing of hosts that spoke after it began
		others[0].apply(Facts{Hosts: late})
		_ = others[0].SaveHosts()
	}
	if other := others[0]; s.IntN(2) == 0 {
		other.crash()
		s.start(other)
	}
	s.judged["replaced origins"]++
	s.swapDisk(o, emptyDisk(s.Uint64()))
	return true
}

func (s *sim) tag() { s.moveTag(s.least()) }

func (s *sim) moveTag(least int) { s.tagImage(s.recentName(), least) }

func (s *sim) tagImage(n *nameHistory, least int) {
	move := &tagHistory{image: n.name, start: s.now, end: never}
	q, reached, ok := s.convene(least)
	if !ok {
		return
	}
	s.moves = append(s.moves, move)
	done, err := ask(&s.world, desk, reached[0], func(r *Replica) (Tagged, error) {
		return r.Tag(always, q, Tagging{Tag: theTag, Image: Ref{Name: move.image}, At: s.clock()})
	})
	if s.note("%s tags %s: %d copies, %v", reached[0].addr, move.image, done.Copies, err); err == nil {
		move.end, move.lone = s.now, done.Copies < done.Origins
	}
}
