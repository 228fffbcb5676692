package catalog

import (
	"cmp"
	"slices"

	"swarmboot/internal/image/store"
)

// This file has what origins announce of their names and tags. Package identity keeps that for an outage.

// MaxImages is how many images a bulletin lists, and how many of the announced ones a host keeps.
const MaxImages = 256

// maxPointers is how many tags an origin announces, and a host keeps.
const maxPointers = 256

// Pointer is where a tag points after one of its moves. It has the whole record, since the image may be too old to be announced.
type Pointer struct {
	Tag   string       `json:"tag"`
	Move  int          `json:"move"`           // the Number of that move
	Image store.Record `json:"image,omitzero"` // zero if the tag is deleted
}

// Pointers returns the tags that have moved last, the latest first.
func (c *Catalog) Pointers() []Pointer {
	c.mu.RLock()
	defer c.mu.RUnlock()
	s := c.state
	tags := sortedKeys(s.Tags)
	slices.SortStableFunc(tags, func(a, b string) int { return cmp.Compare(s.Tags[b].last().Decision, s.Tags[a].last().Decision) })
	pointers := make([]Pointer, min(len(tags), maxPointers))
	for i := range pointers {
		move := s.Tags[tags[i]].last()
		pointers[i] = Pointer{tags[i], move.Number, s.Names[move.Image].Record}
	}
	return pointers
}

// MovedSince returns the pointers that are not among some earlier ones.
func MovedSince(earlier, pointers []Pointer) []Pointer {
	return slices.DeleteFunc(slices.Clone(pointers), func(p Pointer) bool {
		return slices.ContainsFunc(earlier, func(was Pointer) bool { return SameMove(was, p) })
	})
}

// Bulletin is all that one origin announces at some moment.
type Bulletin struct {
	// Receipt is zero while the origin has yet to join its log, and in a farm that has no ID.
	Receipt Receipt
	Images  []store.Record
	Tags    []Pointer // the latest move first
}

// With returns the bulletin after some changes. A zero receipt is no change.
func (l Bulletin) With(changed Bulletin, unlisted []string) Bulletin {
	images := slices.DeleteFunc(slices.Clone(l.Images), func(r store.Record) bool { return slices.Contains(unlisted, r.Name) })
	return Bulletin{cmp.Or(changed.Receipt, l.Receipt), FirstByName(changed.Images, images), FirstByTag(changed.Tags, l.Tags)}
}

// SameMove reports whether two pointers are one move of one tag.
func SameMove(a, b Pointer) bool {
	return a.Tag == b.Tag && a.Move == b.Move && a.Image.SameImage(b.Image)
}

// Contradicts reports whether the bulletin gives a record's name to other bytes.
func (l Bulletin) Contradicts(record store.Record) bool {
	return slices.ContainsFunc(l.Images, func(r store.Record) bool { return r.Name == record.Name && r.Digest != record.Digest })
}

// FirstByName joins lists, and keeps the first record of each name, up to MaxImages.
func FirstByName(lists ...[]store.Record) []store.Record {
	return firstOfEach(slices.Concat(lists...), MaxImages, func(r store.Record) string { return r.Name })
}

// FirstByTag is FirstByName for pointers.
func FirstByTag(lists ...[]Pointer) []Pointer {
	return firstOfEach(slices.Concat(lists...), maxPointers, func(p Pointer) string { return p.Tag })
}

// firstOfEach keeps the first value with each key, up to a limit. It reuses the list's memory.
func firstOfEach[T any](list []T, limit int, key func(T) string) []T {
	seen := map[string]bool{}
	return slices.DeleteFunc(list, func(value T) bool {
		dropped := seen[key(value)] || len(seen) >= limit
		seen[key(value)] = true
		return dropped
	})
}
