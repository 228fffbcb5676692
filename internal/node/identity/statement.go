package identity

import (
	"maps"
	"reflect"
	"slices"

	"swarmboot/internal/origin/catalog"
)

// Statement says who the host is, what it uses, and which removals it has saved.
func (h *Host) Statement() catalog.Caller {
	h.stating.Lock()
	defer h.stating.Unlock()
	now := h.survey()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.said != nil {
		now.Version = h.said.Version
	}
	if h.said == nil || !reflect.DeepEqual(now, *h.said) {
		h.version++
		now.Version, h.said = h.version, &now
	}
	caller := catalog.Caller{ID: h.state.ID, Secret: h.state.Secret, Statement: *h.said, Receipt: h.state.Receipt, LastWords: h.state.LastWords}
	for _, former := range []catalog.Former{h.state.Former, {ID: h.state.Formerly}} {
		if former.ID != "" {
			caller.Formers = append(caller.Formers, former)
		}
	}
	return caller
}

func (h *Host) survey() catalog.Statement {
	// An image goes from not being removed to being taken, and then to having a VM. Read in that order, none is missed.
	h.mu.Lock()
	s := catalog.Statement{Run: h.run, Addr: h.config.Location.Addr, Farm: h.state.Farm, Trail: h.trail, Ephemeral: h.config.Ephemeral}
	left := h.state.Left != "" && h.leftID == h.state.ID
	for _, origin := range slices.Sorted(maps.Keys(h.trash)) {
		trash := h.trash[origin]
		if len(trash) > 0 && !slices.ContainsFunc(trash, func(name string) bool { return !listed(h.saved, name) }) {
			s.Heeded = append(s.Heeded, trash[len(trash)-1])
		}
	}
	taken := slices.Collect(maps.Keys(h.taken))
	h.mu.Unlock()
	s.Heeded, s.Uses = slices.Compact(s.Heeded), catalog.SortedDigests(taken, h.config.VMs())
	s.Left = left && len(s.Uses) == 0
	s.Drained = h.config.Drained != nil && h.config.Drained()
	return s
}
