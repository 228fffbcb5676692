package catalog

import (
	"slices"

	"swarmboot/internal/image/piece"
)

// NamesOf lists the names that have, or have ever had, a digest in the log or the store. The caller must not change the result.
func (c *Catalog) NamesOf(digest piece.Name) []string {
	c.mu.RLock()
	names, indexed := c.named[digest], c.named != nil
	c.mu.RUnlock()
	if indexed {
		return names
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.named == nil {
		c.named = map[piece.Name][]string{}
		for key := range c.state.Names {
			c.noteDigests(key)
		}
		for key := range c.held {
			c.noteDigests(key)
		}
	}
	return c.named[digest]
}

// noteDigests keeps views.named up to date. The caller holds mu.
func (c *Catalog) noteDigests(key string) {
	if c.named == nil {
		return
	}
	for _, digest := range []piece.Name{c.state.Names[key].Record.Digest, c.held[key].Digest} {
		if digest != (piece.Name{}) && !slices.Contains(c.named[digest], key) {
			c.named[digest] = append(c.named[digest], key)
		}
	}
}

// Moves returns a tag's latest moves, or nil for any other word.
func (c *Catalog) Moves(tag string) Tag {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.Tags[tag]
}
