package profile

import (
	"context"
	"math"
	"slices"

	"swarmboot/internal/image/index"
)

const (
	// GuessedRun bounds the changed pieces that an unchanged neighbour brings into a boot, on each side.
	GuessedRun = 256
	// maxGrowth bounds how many times longer a run may be than the one that it replaces.
	maxGrowth = 4
)

// inheritance turns an ancestor's boots into the boots that its descendant can expect.
type inheritance struct {
	ancestor, image *outline
	// heirs[i] are the descendant's items that are read in place of the ancestor's item i.
	heirs []span

	// These are translate's, which reuses them.
	offsets []int64
	listed  []bool
}

type span struct{ from, to int32 }

func (s span) length() int32 { return s.to - s.from }

// runAfter returns up to limit unmatched items, starting at from.
func runAfter(matched []int32, from, limit int32) span {
	run := span{from, from}
	for run.length() < limit && int(run.to) < len(matched) && matched[run.to] < 0 {
		run.to++
	}
	return run
}

// runBefore returns up to limit unmatched items, ending before to.
func runBefore(matched []int32, to, limit int32) span {
	run := span{to, to}
	for run.length() < limit && run.from > 0 && matched[run.from-1] < 0 {
		run.from--
	}
	return run
}

func readInheritance(ctx context.Context, ancestor *index.Index, image *layout) (*inheritance, error) {
	old, err := readLayout(ctx, ancestor)
	if err != nil {
		return nil, err
	}
	shared := sharedLeaves(old, image)
	before, err := readOutline(ctx, old, shared)
	if err != nil {
		return nil, err
	}
	after, err := readOutline(ctx, image, shared)
	if err != nil {
		return nil, err
	}
	return newInheritance(before, after), nil
}

func newInheritance(ancestor, image *outline) *inheritance {
	forward, backward := matches(ancestor, image), matches(image, ancestor)
	h := &inheritance{ancestor: ancestor, image: image, heirs: make([]span, len(forward)), listed: make([]bool, len(backward))}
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

// translate returns the boot that the descendant can expect. It lasts until the next call.
func (h *inheritance) translate(b Boot) Boot {
	offsets, listed := slices.Grow(h.offsets[:0], len(b.Offsets)), h.listed
	clear(listed)
	item := int32(-1)
	for _, offset := range b.Offsets {
		var ok bool
		item, ok = h.ancestor.find(offset, item+1)
		if !ok {
			continue
		}
		for heir := h.heirs[item].from; heir < h.heirs[item].to && len(offsets) < MaxBootPieces; heir++ {
			if h.image.whole[heir] {
				offsets = append(offsets, h.image.offset(heir)+offset-h.ancestor.offset(item))
			} else if !listed[heir] {
				offsets, listed[heir] = append(offsets, h.image.offset(heir)), true
			}
		}
	}
	h.offsets = offsets
	return Boot{offsets}
}
