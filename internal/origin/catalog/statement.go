package catalog

import (
	"maps"
	"reflect"
	"slices"
)

// Statement says who the host is, what it uses, and which removals it has saved.
func (l *Ledger) Statement() Caller {
	l.stating.Lock()
	defer l.stating.Unlock()
	now := l.survey()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.said != nil {
		now.Version = l.said.Version
	}
	if l.said == nil || !reflect.DeepEqual(now, *l.said) {
		l.version++
		now.Version, l.said = l.version, &now
	}
	caller := Caller{ID: l.page.ID, Secret: l.page.Secret, Statement: *l.said, Receipt: l.page.Receipt, LastWords: l.page.LastWords}
	for _, former := range []Former{l.page.Former, {ID: l.page.Formerly}} {
		if former.ID != "" {
			caller.Formers = append(caller.Formers, former)
		}
	}
	return caller
}

func (l *Ledger) survey() Statement {
	// An image goes from not being removed to being taken, and then to having a VM. Read in that order, none is missed.
	l.mu.Lock()
	s := Statement{Run: l.run, Addr: l.config.Addr, Farm: l.page.Farm, Trail: l.trail, Ephemeral: l.config.Ephemeral}
	left := l.page.Left != "" && l.leftID == l.page.ID
	for _, origin := range sortedKeys(l.trash) {
		trash := l.trash[origin]
		if len(trash) > 0 && !slices.ContainsFunc(trash, func(name string) bool { return !listed(l.saved, name) }) {
			s.Heeded = append(s.Heeded, trash[len(trash)-1])
		}
	}
	taken := slices.Collect(maps.Keys(l.taken))
	l.mu.Unlock()
	s.Heeded, s.Uses = slices.Compact(s.Heeded), sortedDigests(taken, l.config.VMs())
	s.Left = left && len(s.Uses) == 0
	s.Drained = l.config.Drained != nil && l.config.Drained()
	return s
}
