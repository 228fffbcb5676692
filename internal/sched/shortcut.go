package sched

import (
	"swarmboot/internal/piece"
	"swarmboot/internal/wire"
)

// shortcut decides whether a read that no plan foresaw goes straight to an origin, which saves
// two hops if no other host has needed the piece, and wastes a round trip if one has.
type shortcut struct {
	success float64 // a moving average of how often the origin sent the piece
	skipped int
}

// While shortcuts mostly fail, one in shortcutProbe is still tried.
const shortcutProbe = 16

func (c *shortcut) worthTrying() bool {
	if c.skipped++; c.success < 0.5 && c.skipped < shortcutProbe {
		return false
	}
	c.skipped = 0
	return true
}

func (c *shortcut) record(sent bool) {
	c.success *= 0.75
	if sent {
		c.success += 0.25
	}
}

// Expect notes pieces that a plan lists, and that many hosts will therefore want.
func (s *Scheduler) Expect(refs []piece.Ref) {
	for i := range refs {
		s.expected.Set(refs[i].Name.Key(), struct{}{})
	}
}

func (s *Scheduler) isExpected(name piece.Name) bool {
	_, expected := s.expected.Get(name.Key())
	return expected
}

func (s *Scheduler) tryShortcut(f *fetch) {
	if len(f.tried) > 0 || len(f.asks) > 0 || len(f.route) == 0 || s.isExpected(f.ref.Name) || s.holder(f) != nil {
		return
	}
	if p := s.origin(f); p != nil && s.trusted(p) && s.shortcut.worthTrying() {
		s.ask(f, p, wire.Routed)
		f.asks[0].shortcut = true
	}
}
