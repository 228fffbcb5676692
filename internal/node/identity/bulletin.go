package identity

import (
	"fmt"
	"slices"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
)

// This file has what origins announce of their names and tags, and what a host keeps of that for an outage.

// Hear takes in the bulletin of an origin at which the host has checked in under an ID. From then on gc spares those images
// until that ID has heeded their removal, so the host may attach them while no origin answers.
func (h *Host) Hear(id string, bulletin catalog.Bulletin) {
	h.mu.Lock()
	defer h.mu.Unlock()
	state := &h.state
	heard, tags := state.Heard, state.Tags
	switch {
	case id != state.ID:
	case state.Farm == "": // Nothing shows that this is the store which listed the earlier ones.
		heard = bulletin.Images
	case bulletin.Receipt.Farm.Shares(state.Farm) && bulletin.Receipt.Pardons == state.Receipt.Pardons:
		heard, tags = catalog.FirstByName(bulletin.Images, heard), latestMoves(bulletin.Tags, tags)
	default: // The bulletin is not from the farm's log. It adds nothing, but a name that it gives to other bytes is in doubt.
		heard = slices.DeleteFunc(slices.Clone(heard), bulletin.Contradicts)
		tags = slices.DeleteFunc(slices.Clone(tags), func(p catalog.Pointer) bool { return bulletin.Contradicts(p.Image) })
	}
	heard = slices.DeleteFunc(slices.Clone(heard), h.isRemoved)
	slices.SortFunc(heard, func(a, b store.Record) int { return store.OldestFirst(b, a) })
	if !slices.EqualFunc(heard, state.Heard, store.Record.SameImage) || !slices.EqualFunc(tags, state.Tags, catalog.SameMove) {
		state.Heard, state.Tags, h.unsaved = heard, tags, true
		h.announce()
	}
}

// latestMoves merges announced tags into known ones. An origin may lag, so a tag follows only a later move.
func latestMoves(announced, known []catalog.Pointer) []catalog.Pointer {
	moves := map[string]int{}
	for _, p := range known {
		moves[p.Tag] = p.Move
	}
	return catalog.FirstByTag(slices.DeleteFunc(slices.Clone(announced), func(p catalog.Pointer) bool { return p.Move <= moves[p.Tag] }), known)
}

// Pointer returns where the host last knew a tag to point. Its image is zero if that is nowhere, or has been removed since.
func (h *Host) Pointer(tag string) catalog.Pointer {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.pointer(tag)
}

func (h *Host) pointer(tag string) catalog.Pointer {
	pointer := catalog.Pointer{Tag: tag}
	if i := slices.IndexFunc(h.state.Tags, func(p catalog.Pointer) bool { return p.Tag == tag }); i >= 0 {
		pointer = h.state.Tags[i]
	}
	if h.isRemoved(pointer.Image) {
		pointer.Image = store.Record{}
	}
	return pointer
}

// Confirm takes in what a confirmed lookup found a tag to mean: an image, or a zero record. before is the Pointer from before the lookup,
// so the answer is at least as new as that move. If a later move has been announced meanwhile, that stands.
func (h *Host) Confirm(before catalog.Pointer, image store.Record) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now := h.pointer(before.Tag); catalog.SameMove(now, before) && !now.Image.SameImage(image) {
		now.Image = image
		h.state.Tags, h.unsaved = catalog.FirstByTag([]catalog.Pointer{now}, h.state.Tags), true
		h.announce()
	}
}

// LastKnown is Recall for every image that the host has used or heard of, and for a tag as the host last knew it.
func (h *Host) LastKnown(word string) (store.Record, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if image := h.pointer(word).Image; image.Name != "" {
		return image, nil
	} else if listed(h.state.Removed, word) {
		return h.recall(word)
	}
	for _, record := range h.state.Attachable() {
		if record.Name == word {
			return record, nil
		}
	}
	return store.Record{}, fmt.Errorf("image %s: %w", word, store.ErrNotFound)
}

// Attachable lists the images that the host may attach while no origin answers. Those that it has used come first.
func (p State) Attachable() []store.Record {
	records := slices.Concat(p.Known, p.Heard)
	for _, pointer := range p.Tags {
		if pointer.Image.Name != "" && !listed(p.Removed, pointer.Image.Name) {
			records = append(records, pointer.Image)
		}
	}
	seen := map[string]bool{}
	return slices.DeleteFunc(records, func(r store.Record) bool {
		repeated := seen[r.Name]
		seen[r.Name] = true
		return repeated
	})
}

// forgetBulletins drops what was announced to another ID, or by a log that is no longer the farm's. The caller holds mu.
func (h *Host) forgetBulletins() { h.state.Heard, h.state.Tags = nil, nil }

// Attachable is that of the present State.
func (h *Host) Attachable() []store.Record { return h.State().Attachable() }
