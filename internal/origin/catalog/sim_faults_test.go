package catalog

import (
	"fmt"
	"maps"
	"slices"
)

func (s *sim) failOrigin() {
	o := pick(&s.world, s.origins)
	switch s.IntN(6) {
	case 0:
		if !s.unsettled() {
			o.backup = o.disk.afterPowerLoss()
		}
	case 1:
		o.disk.full = true
	case 2:
		s.note("%s crashes", o.addr)
		o.crash()
	case 3:
		s.loseDisk(o, emptyDisk(s.Uint64()))
	default:
		if o.backup != nil {
			s.loseDisk(o, o.backup.afterPowerLoss())
		}
	}
}

// loseDisk keeps to the promises' condition: another origin is sound, and knows of the hosts that this one served.
func (s *sim) loseDisk(o *simOrigin, replacement *simDisk) {
	other := pick(&s.world, s.origins)
	if other == o || other.Replica == nil || o.Replica == nil || s.unsettled() {
		return
	}
	if other.apply(Facts{Hosts: o.saved.rows}); other.SaveHosts() != nil {
		return
	}
	s.judged["lost disks"]++
	s.swapDisk(o, replacement)
}

func (s *sim) swapDisk(o *simOrigin, replacement *simDisk) {
	s.note("%s loses its disk, and has %v", o.addr, sortedKeys(replacement.records))
	maps.Copy(o.unknew, o.disk.removed)
	o.Replica, o.disk, o.behind, o.lost, s.lastLoss = nil, replacement, true, s.now, s.now
	s.start(o)
}

// unsettled reports whether an origin has yet to catch up, or to hear that another is a member again.
func (s *sim) unsettled() bool {
	return slices.ContainsFunc(s.origins, func(o *simOrigin) bool {
		return o.behind || o.Replica != nil && o.Origins() < len(s.origins)
	})
}

// forgetOrigin retires an origin as the manual says, and later starts it again, where only some can reach it.
// It keeps to the promises' condition: the others know of its hosts.
func (s *sim) forgetOrigin() {
	gone := pick(&s.world, s.origins)
	if s.unsettled() || slices.ContainsFunc(s.origins, func(o *simOrigin) bool { return o.Replica == nil || o.disk.full }) {
		return
	}
	for _, o := range s.origins {
		o.apply(Facts{Hosts: gone.saved.rows})
		_ = o.SaveHosts()
	}
	s.note("%s is stopped, to be forgotten", gone.addr)
	gone.crash()
	gone.behind, gone.away, gone.retired, gone.kept = true, true, true, true
	gone.lost, s.lastLoss = s.now, s.now
	for _, o := range s.named() {
		known, err := ask(&s.world, desk, o, func(r *Replica) (bool, error) { return r.ForgetOrigin(always, gone.addr) })
		if s.note("%s forgets it: %v", o.addr, err); known && err == nil {
			s.judged["forgotten origins"]++
		}
	}
	s.publish()
	s.cleanUp()
	s.tag()
	s.note("%s starts again", gone.addr)
	gone.kept, s.lastLoss = false, s.now
	s.start(gone)
	if s.IntN(2) == 0 { // the operator names it again at once
		gone.retired = false
		s.remove()
	}
	for range 3 {
		pick(&s.world, []func(){s.cut, s.publish, s.remove, s.tag})()
		s.choresOf(gone)
		s.attach()
	}
}

// shunned reports whether every other origin has forgotten the one that runs a replica.
func (s *sim) shunned(r *Replica) bool {
	i := slices.IndexFunc(s.origins, func(o *simOrigin) bool { return o.Replica == r })
	return i >= 0 && !slices.ContainsFunc(s.origins, func(other *simOrigin) bool {
		return other.Replica != r && (other.Replica == nil || !other.Replica.retired(s.origins[i].addr))
	})
}

// copyDisk copies a host's whole disk, so that the place stays the same. The copy discards its VMs.
func (s *sim) copyDisk(h *simHost, sameAddress, sameCard bool) *folder {
	s.note("%s is copied; for the same address: %v, and card: %v", h.name, sameAddress, sameCard)
	copied := s.newFolder()
	copied.files, copied.place, copied.oldRuns = h.folder.files.Crash(), h.folder.place, h.folder.oldRuns
	maps.Copy(copied.late, h.folder.late)
	if sameCard {
		copied.card = h.folder.card
	}
	if sameAddress && sameCard {
		h.folder.twinned, copied.twinned, h.folder.restarted = s.now, s.now, false
	}
	return copied
}

func (s *sim) failHost() {
	h := pick(&s.world, s.hosts)
	h.crash()
	kind := pick(&s.world, []string{"crashes", "gets another address", "mounts another folder", "has its VMs' records damaged or restored",
		"has its ledger damaged", "gets a copy of a folder"})
	switch s.note("%s %s", h.name, kind); kind {
	case "gets another address":
		h.addr = fmt.Sprint("h:", s.IntN(2))
	case "mounts another folder":
		if h.spare == nil {
			h.spare = s.newFolder()
		}
		h.folder, h.spare = h.spare, h.folder
	case "has its VMs' records damaged or restored":
		h.folder.damaged, h.folder.everDamaged = !h.folder.damaged, true
	case "has its ledger damaged":
		_ = h.folder.files.Remove("/host.json")
	case "gets a copy of a folder":
		files := pick(&s.world, s.hosts).folder.files.Crash()
		h.folder = s.newFolder()
		h.folder.files = files
	}
	if s.IntN(2) == 0 {
		s.boot(h)
	}
}

func (s *sim) cut() {
	from := pick(&s.world, []string{desk, pick(&s.world, s.hosts).name, pick(&s.world, s.origins).addr})
	to := pick(&s.world, s.origins).addr
	if from == to {
		return
	}
	for _, link := range [][2]string{{from, to}, {to, from}} {
		s.cuts[link] = s.IntN(4) > 0
	}
	s.note("%s and %s are cut", from, to)
}

// confine cuts an origin off from the others, and leaves some machines only that one.
func (s *sim) confine(to *simOrigin, machines ...string) {
	s.note("%v reach only %s, which is cut off", machines, to.addr)
	for _, o := range s.origins {
		s.cuts[[2]string{o.addr, to.addr}], s.cuts[[2]string{to.addr, o.addr}] = o != to, o != to
		for _, machine := range machines {
			s.cuts[[2]string{machine, o.addr}] = o != to
		}
	}
}

func (s *sim) mend() {
	if s.IntN(2) == 0 {
		s.note("the network heals")
		clear(s.cuts)
	}
	o := pick(&s.world, s.origins)
	o.disk.mend()
	s.start(o)
	s.boot(pick(&s.world, s.hosts))
}

// impersonate has the holder of a node key release every name for a host.
func (s *sim) impersonate() {
	h := pick(&s.world, s.hosts)
	if h.Ledger == nil || !sealed(h.Page().ID) {
		return
	}
	id := h.Page().ID
	_, _ = ask(&s.world, desk, pick(&s.world, s.origins), func(r *Replica) (struct{}, error) {
		s.judged["forged statements"]++
		forge(r, id, sortedKeys(r.since(0).Names)...)
		return struct{}{}, nil
	})
}
