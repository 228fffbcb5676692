package catalog

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs/crashfs"
)

// publishToStore is `publish --store`, which needs no running origin. It reports whether it succeeded.
func (s *sim) publishToStore(o *simOrigin, name string, digest piece.Name) bool {
	old, held := o.disk.records[name]
	if o.disk.full || o.disk.removed[name] || held && old.Digest != digest {
		return false
	}
	record, agreed, err := Saved{o.disk.files, "/"}.Propose(store.Record{Name: name, Digest: digest, Published: s.clock()})
	if s.note("%s is published into the store of %s as %x: %v", name, o.addr, digest[1], err); err != nil {
		s.judged["refused by a store's catalogue"]++
		return false
	}
	for _, other := range o.disk.records {
		if !agreed {
			record.Seq = max(record.Seq, other.Seq+1)
		}
	}
	if !held {
		o.disk.records[name] = record
	}
	if o.Replica != nil {
		_ = o.Look()
	}
	s.judged["published into a store"]++
	return true
}

// newInStore publishes a name that no other publisher uses.
func (s *sim) newInStore(o *simOrigin) *nameHistory {
	s.newName()
	n := s.names[len(s.names)-1]
	n.reserved = true
	if !s.publishToStore(o, n.name, piece.Name{3, byte(len(s.names))}) {
		return nil
	}
	n.began, n.confirmed = s.now, s.now
	return n
}

// misuseStore tries to give other bytes to a word that an origin's disk was told of.
func (s *sim) misuseStore() {
	o, n := pick(&s.world, s.origins), s.recentName()
	if n.everywhere != never && o.lost < n.began && s.publishToStore(o, n.name, piece.Name{4}) {
		s.violate("publish --store gave %s other bytes", n.name)
	}
	for _, move := range s.moves {
		if move.end != never && !move.lone && o.lost < move.start && s.lastLoss == 0 && s.publishToStore(o, theTag, piece.Name{4}) {
			s.violate("publish --store took the tag's word")
		}
	}
}

// seedDisk publishes a release into a replaced disk before its origin has met the others. --keep-last must keep it.
func (s *sim) seedDisk() {
	o := pick(&s.world, s.origins)
	if s.IntN(2) == 0 {
		s.loseDisk(o, emptyDisk(s.Uint64()))
	}
	if s.newInStore(o) != nil {
		s.choresOf(o)
		s.retire()
	}
}

// failWrites makes some step of each write of an origin's catalogue fail, until its disk is mended.
func (s *sim) failWrites() {
	o, step := pick(&s.world, s.origins), pick(&s.world, []crashfs.Kind{crashfs.Write, crashfs.Sync, crashfs.Rename, crashfs.SyncDir})
	s.note("writes fail on %s, at %v", o.addr, step)
	writing, spared := false, s.IntN(3)
	o.disk.files.SetHook(func(op crashfs.Op) error {
		if op.Kind != crashfs.SyncDir {
			writing = strings.Contains(op.Path, mainFile)
		}
		if !writing || op.Kind != step {
			return nil
		}
		if spared--; spared >= 0 {
			return nil
		}
		s.judged["failed writes"]++
		return syscall.EIO
	})
}

// breakRemoval has a fault strike during an rm, and then tags the image wherever that can be done.
func (s *sim) breakRemoval() {
	n, o := s.recentName(), pick(&s.world, s.origins)
	s.spawn(func() { s.removeName(n) })
	for range s.IntN(16) {
		s.yield()
	}
	if s.IntN(2) == 0 {
		s.failWrites()
	} else {
		s.note("%s crashes", o.addr)
		o.crash()
	}
	s.tagImage(n, s.least())
}

// restoreTorn brings back a backup whose catalogue was copied before an rm and its folders after, or the reverse.
func (s *sim) restoreTorn() {
	o := pick(&s.world, s.origins)
	if s.unsettled() {
		return
	}
	early, began := o.disk.afterPowerLoss(), s.now
	s.remove()
	late := o.disk.afterPowerLoss()
	if s.IntN(2) == 0 {
		early, late = late, early
	}
	if s.lastLoss < began {
		s.judged["torn backups"]++
		s.loseDisk(o, &simDisk{files: late.files, records: maps.Clone(early.records), removed: maps.Clone(early.removed)})
	}
}

// commitDisk is a commit, which may break off before its last step.
func (s *sim) commitDisk() {
	s.newName()
	n := s.names[len(s.names)-1]
	n.reserved, n.private, n.began = true, true, s.now
	record := store.Record{Name: n.name, Digest: piece.Name{5, byte(len(s.names))}, Commit: true}
	q, reached, ok := s.convene(0)
	for _, o := range reached {
		_, err := ask(&s.world, desk, o, func(r *Replica) (struct{}, error) {
			if !ok {
				return struct{}{}, errNoAnswer
			}
			bound, err := r.Begin(always, q, record)
			if err == nil {
				err = o.shelve(r, bound)
			}
			return struct{}{}, err
		})
		ok = ok && err == nil
	}
	if s.attachOn(pick(&s.world, s.hosts), n.name); !ok || s.IntN(3) == 0 {
		s.judged["failed commits"]++
		return
	}
	n.private = false
	_, err := ask(&s.world, desk, reached[0], func(r *Replica) (Tagged, error) { return r.Finish(always, q, Ref{Name: n.name}) })
	if s.note("the commit of %s ends: %v", n.name, err); err == nil {
		n.confirmed = s.now
	}
}

// callRoll has each host tell an origin what it uses, and returns the IDs of those that did.
func (s *sim) callRoll() (heard []string) {
	for _, h := range s.hosts {
		if h.Ledger == nil {
			continue
		}
		caller := h.Statement()
		if _, err := ask(&s.world, h.name, pick(&s.world, s.origins), func(r *Replica) (struct{}, error) {
			err := r.Admit(caller)
			r.Hear(caller)
			return struct{}{}, errors.Join(err, r.SaveHosts())
		}); err == nil {
			heard = append(heard, caller.ID)
		}
	}
	return heard
}

// checkUnused demands that --keep-last has removed no image that had a VM when it began.
func (s *sim) checkUnused(name string, began int) {
	for _, h := range s.hosts {
		f := h.folder
		if s.lastLoss == 0 && f.twinned == 0 && f.made[name] != 0 && f.made[name] < began && !f.everDamaged &&
			slices.ContainsFunc(f.vms, func(vm store.Record) bool { return vm.Name == name }) {
			s.violate("--keep-last removed %s, which has a VM on %s", name, h.name)
		}
	}
}

// mayHaveChanged reports whether a command's outcome leaves open that it has had an effect.
func mayHaveChanged(err error) bool {
	return Made(err) || errors.Is(err, ErrUnsynced)
}

// checkRemovals demands, once all is mended, that no removal has come of a command that was refused, or has taken a tag's image.
func (s *sim) checkRemovals(r *Replica) {
	for _, n := range s.names {
		if row, known := r.names.rows[n.name]; known && row.removed() && !n.mayBeRemoved {
			s.violate("%s is removed, though every rm of it was refused", n.name)
		}
	}
	for _, move := range r.tags.rows[theTag].standing() {
		if r.names.rows[move.Image].removed() && s.lastLoss == 0 {
			s.violate("%s was removed, though it has the tag", move.Image)
		}
	}
}
