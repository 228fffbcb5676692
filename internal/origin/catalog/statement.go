package catalog

import (
	"maps"
	"slices"

	"swarmboot/internal/image/piece"
)

// Statement says what the host uses, and which removed images it has done with.
func (l *Ledger) Statement() Caller {
	l.stating.Lock()
	defer l.stating.Unlock()
	now := l.survey()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.said == nil || now.Hearsay != l.said.Hearsay || now.Drained != l.said.Drained || !slices.Equal(now.Trail, l.said.Trail) ||
		!slices.Equal(now.Uses, l.said.Uses) || !slices.Equal(now.Released, l.said.Released) {
		l.version++
		now.Version, l.said = l.version, &now
	}
	caller := l.speaker()
	caller.Statement = *l.said
	return caller
}

func (l *Ledger) survey() Statement {
	// An image goes from not being removed to being taken, and then to having a VM. Read in that order, none is missed.
	l.mu.Lock()
	c := Statement{Addr: l.config.Addr, Hearsay: l.page.Hearsay, Trail: l.trail}
	saved, uses, doomed := l.saved, slices.Collect(maps.Keys(l.taken)), slices.Concat(slices.Collect(maps.Values(l.doomed))...)
	l.mu.Unlock()
	c.Drained = l.config.Drained != nil && l.config.Drained()
	uses = append(uses, l.config.VMs()...)
	slices.SortFunc(uses, compareDigests)
	c.Uses = slices.Compact(uses)
	if len(uses) > 0 && uses[0] == (piece.Name{}) {
		c.Uses = c.Uses[1:]
		return c // that disk may stand on anything
	}
	inUse := map[string]bool{}
	for _, record := range doomed {
		inUse[record.Name] = inUse[record.Name] || slices.Contains(c.Uses, record.Digest)
	}
	c.Released = slices.DeleteFunc(sortedKeys(inUse), func(name string) bool { return inUse[name] || !listed(saved, name) })
	return c
}
