package profile

import (
	"math"
	"slices"

	"swarmboot/internal/image/piece"
)

const (
	// GuessedRun bounds the changed pieces that an unchanged neighbour brings into a boot, on each side.
	GuessedRun = 256
	// maxGrowth bounds how many times longer a run may be than the one that it replaces.
	maxGrowth = 4
)

// inheritance turns an ancestor's boots into the boots that its descendant can expect.
type inheritance struct {
	ancestor, image *layout
	// heirs[i] are the descendant's entries that are read in place of the ancestor's entry i.
	heirs []span
}

type span struct{ from, to int32 }

func (s span) length() int32 { return s.to - s.from }

// matches gives, for each entry of a, an entry of b with the same piece, or -1.
// Among equal pieces it prefers the one that continues the last match.
func matches(a, b *layout) []int32 {
	first := make(map[piece.Name]int32, len(b.entries))
	for i, e := range slices.Backward(b.entries) {
		first[e.Ref.Name] = int32(i)
	}
	matched := make([]int32, len(a.entries))
	next := int32(0)
	for i, e := range a.entries {
		at, ok := next, int(next) < len(b.entries) && b.entries[next].Ref.Name == e.Ref.Name
		if !ok {
			at, ok = first[e.Ref.Name]
		}
		matched[i] = -1
		if ok {
			matched[i], next = at, at+1
		}
	}
	return matched
}

// runAfter returns up to limit unmatched entries, starting at from.
func runAfter(matched []int32, from, limit int32) span {
	run := span{from, from}
	for run.length() < limit && int(run.to) < len(matched) && matched[run.to] < 0 {
		run.to++
	}
	return run
}

// runBefore returns up to limit unmatched entries, ending before to.
func runBefore(matched []int32, to, limit int32) span {
	run := span{to, to}
	for run.length() < limit && run.from > 0 && matched[run.from-1] < 0 {
		run.from--
	}
	return run
}

func newInheritance(ancestor, image *layout) *inheritance {
	forward, backward := matches(ancestor, image), matches(image, ancestor)
	h := &inheritance{ancestor: ancestor, image: image, heirs: make([]span, len(forward))}
	for i := int32(0); int(i) < len(forward); i++ {
		if at := forward[i]; at >= 0 {
			h.heirs[i] = span{runBefore(backward, at, GuessedRun).from, runAfter(backward, at+1, GuessedRun).to}
			continue
		}
		// A run of pieces that are gone was replaced by the changed run beside the same neighbour.
		gone := runAfter(forward, i, math.MaxInt32)
		limit := maxGrowth * gone.length()
		changed := runAfter(backward, 0, limit)
		if i > 0 {
			changed = runAfter(backward, forward[i-1]+1, limit)
		}
		if changed.length() == 0 && int(gone.to) < len(forward) {
			changed = runBefore(backward, forward[gone.to], limit)
		}
		h.spread(gone, changed)
		i = gone.to - 1
	}
	return h
}

// spread gives each piece that is gone the changed pieces at the same fraction of their run.
func (h *inheritance) spread(gone, changed span) {
	old, now := int64(gone.length()), int64(changed.length())
	for i := range old {
		h.heirs[int64(gone.from)+i] = span{changed.from + int32(i*now/old), changed.from + int32(((i+1)*now+old-1)/old)}
	}
}

func (h *inheritance) path(b Boot) path {
	var p path
	listed := make([]bool, len(h.image.entries))
	for _, at := range h.ancestor.path(b) {
		for heir := h.heirs[at].from; heir < h.heirs[at].to; heir++ {
			if !listed[heir] {
				p, listed[heir] = append(p, heir), true
			}
		}
	}
	return p
}
