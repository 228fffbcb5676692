package clients

import (
	"context"
	"slices"

	"swarmboot/internal/platform/process"
)

// Resign takes a file server's word that none of its users can write to the disk in a slot, and treats it as a newcomer there.
// Like one, it gives another writer a moment to go.
func (s *Set) Resign(ctx context.Context, id process.ID, slot int) {
	await(ctx, func() bool {
		s.mu.Lock()
		defer s.unlockAndAwaitNotes()
		s.prune()
		i := slices.IndexFunc(s.clients, func(c *client) bool { return c.server && c.id.Is(id) && c.only&^(1<<slot) == 0 })
		if i < 0 || s.closed || ctx.Err() != nil { // a caller that has given up may have a writer by now
			return true
		}
		c := s.clients[i]
		if slices.ContainsFunc(s.clients, func(other *client) bool { return other.role == Writer && c.rivals(other) }) {
			return false
		}
		for _, p := range c.passes {
			p.readOnly, p.claimed = false, false
			p.wrote.Store(false)
		}
		s.remark(c, Open)
		return true
	})
}
