package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"swarmboot/internal/image/store"
)

// This file has what origins announce of their names and tags, and what a host keeps of that for an outage.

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
		return slices.ContainsFunc(earlier, func(was Pointer) bool { return sameMove(was, p) })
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
	return Bulletin{cmp.Or(changed.Receipt, l.Receipt), firstByName(changed.Images, images), firstByTag(changed.Tags, l.Tags)}
}

// Hear takes in the bulletin of an origin at which the host has checked in under an ID. From then on gc spares those images
// until that ID has heeded their removal, so the host may attach them while no origin answers.
func (l *Ledger) Hear(id string, bulletin Bulletin) {
	l.mu.Lock()
	defer l.mu.Unlock()
	page := &l.page
	heard, tags := page.Heard, page.Tags
	switch {
	case id != page.ID:
	case page.Farm == "": // Nothing shows that this is the store which listed the earlier ones.
		heard = bulletin.Images
	case bulletin.Receipt.Farm.shares(page.Farm) && bulletin.Receipt.Pardons == page.Receipt.Pardons:
		heard, tags = firstByName(bulletin.Images, heard), latestMoves(bulletin.Tags, tags)
	default: // The bulletin is not from the farm's log. It adds nothing, but a name that it gives to other bytes is in doubt.
		heard = slices.DeleteFunc(slices.Clone(heard), bulletin.contradicts)
		tags = slices.DeleteFunc(slices.Clone(tags), func(p Pointer) bool { return bulletin.contradicts(p.Image) })
	}
	heard = slices.DeleteFunc(slices.Clone(heard), l.isRemoved)
	slices.SortFunc(heard, func(a, b store.Record) int { return store.OldestFirst(b, a) })
	if !slices.EqualFunc(heard, page.Heard, store.Record.SameImage) || !slices.EqualFunc(tags, page.Tags, sameMove) {
		page.Heard, page.Tags, l.unsaved = heard, tags, true
		l.announce()
	}
}

func sameMove(a, b Pointer) bool {
	return a.Tag == b.Tag && a.Move == b.Move && a.Image.SameImage(b.Image)
}

func (l Bulletin) contradicts(record store.Record) bool {
	return slices.ContainsFunc(l.Images, func(r store.Record) bool { return r.Name == record.Name && r.Digest != record.Digest })
}

// latestMoves merges announced tags into known ones. An origin may lag, so a tag follows only a later move.
func latestMoves(announced, known []Pointer) []Pointer {
	moves := map[string]int{}
	for _, p := range known {
		moves[p.Tag] = p.Move
	}
	return firstByTag(slices.DeleteFunc(slices.Clone(announced), func(p Pointer) bool { return p.Move <= moves[p.Tag] }), known)
}

func firstByName(lists ...[]store.Record) []store.Record {
	return firstOfEach(slices.Concat(lists...), maxKnown, func(r store.Record) string { return r.Name })
}

func firstByTag(lists ...[]Pointer) []Pointer {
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

// Pointer returns where the host last knew a tag to point. Its image is zero if that is nowhere, or has been removed since.
func (l *Ledger) Pointer(tag string) Pointer {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pointer(tag)
}

func (l *Ledger) pointer(tag string) Pointer {
	pointer := Pointer{Tag: tag}
	if i := slices.IndexFunc(l.page.Tags, func(p Pointer) bool { return p.Tag == tag }); i >= 0 {
		pointer = l.page.Tags[i]
	}
	if l.isRemoved(pointer.Image) {
		pointer.Image = store.Record{}
	}
	return pointer
}

// Confirm takes in what a confirmed lookup found a tag to mean: an image, or a zero record. before is the Pointer from before the lookup,
// so the answer is at least as new as that move. If a later move has been announced meanwhile, that stands.
func (l *Ledger) Confirm(before Pointer, image store.Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := l.pointer(before.Tag); sameMove(now, before) && !now.Image.SameImage(image) {
		now.Image = image
		l.page.Tags, l.unsaved = firstByTag([]Pointer{now}, l.page.Tags), true
		l.announce()
	}
}

// LastKnown is Recall for every image that the host has used or heard of, and for a tag as the host last knew it.
func (l *Ledger) LastKnown(word string) (store.Record, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if image := l.pointer(word).Image; image.Name != "" {
		return image, nil
	} else if listed(l.page.Removed, word) {
		return l.recall(word)
	}
	for _, record := range l.page.Attachable() {
		if record.Name == word {
			return record, nil
		}
	}
	return store.Record{}, fmt.Errorf("image %s: %w", word, store.ErrNotFound)
}

// Attachable lists the images that the host may attach while no origin answers. Those that it has used come first.
func (p Page) Attachable() []store.Record {
	records := slices.Concat(p.Known, p.Heard)
	for _, pointer := range p.Tags {
		if pointer.Image.Name != "" && !listed(p.Removed, pointer.Image.Name) {
			records = append(records, pointer.Image)
		}
	}
	return firstOfEach(records, len(records), func(r store.Record) string { return r.Name })
}

// forgetBulletins drops what was announced to another ID, or by a log that is no longer the farm's. The caller holds mu.
func (l *Ledger) forgetBulletins() { l.page.Heard, l.page.Tags = nil, nil }
