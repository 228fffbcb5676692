package catalog

import (
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// roots is what depends on images, besides the hosts' disks. Retention removes no name that it has, and a sweep frees no image
// that is read.
type roots struct {
	reading   []piece.Name    // the digests that clients hold
	bases     map[string]bool // of the publishes that are unfinished, whose repeats read them
	tagged    map[string]bool // now, or once their publishes end
	wasTagged map[string]bool // a tag may be rolled back to each
}

// roots takes the digests that clients hold, and how far a tag must be able to go back.
func (s *State) roots(reading []piece.Name, keepTagged int) roots {
	if !s.upgraded() {
		reading = nil
	}
	r := roots{reading, map[string]bool{}, map[string]bool{}, map[string]bool{}}
	for key, name := range s.openNames() {
		if name.live() && name.Pending != nil {
			r.bases[name.Pending.Base] = true
		}
		if s.awaitsAnyTag(name) {
			r.tagged[key] = true
		}
	}
	for tag, moves := range s.Tags {
		r.tagged[moves.Image()] = true
		var earlier []string
		if moves.Image() != "" || s.Clock < s.Turns[tag].UndoUntil || s.upgraded() && moves.unsettled() {
			earlier = moves.earlier(keepTagged)
			if s.upgraded() {
				earlier = append(earlier, moves.waysBack(keepTagged)...)
			}
		}
		for _, image := range earlier {
			r.wasTagged[image] = true
		}
	}
	return r
}

// reads reports whether something needs an image's data, whatever becomes of its name.
func (r roots) reads(name Name) bool {
	return r.bases[name.Record.Name] || slices.Contains(r.reading, name.Record.Digest)
}

// unsettled reports whether the founding of the log has deleted the tag, so that an operator has yet to say where it belongs.
func (t Tag) unsettled() bool {
	return t.Image() == "" && t.last().Decision == 0 && t.last().At.IsZero()
}

// waysBack lists the images that up to count rollbacks in a row would reach.
func (t Tag) waysBack(count int) (images []string) {
	for t = slices.Clone(t); len(images) < count && t.previous() != ""; {
		images = append(images, t.previous())
		t = append(t, Move{Image: t.previous(), Back: true})
	}
	return images
}

// Readable returns an image that a client may begin to read: a live one, or the base of the unfinished publish that it names.
// To a client that has begun, it gives even a freed image, since a sweep may have missed its hold, and the store then keeps the data.
func (c *Catalog) Readable(name, publishing string, begun bool) (store.Record, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	user := c.state.Names[publishing]
	isBase := user.live() && user.Pending != nil && user.Pending.Base == name
	if n, known := c.state.Names[name]; known && (begun || isBase && !n.Freed) {
		return n.Record, nil
	}
	return c.state.image(name)
}
