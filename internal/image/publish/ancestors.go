package publish

import (
	"context"
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/source"
)

// maxClonesTried bounds the files whose extents are compared with the input's.
const maxClonesTried = 8

// findDelta returns the smallest delta that can be proven, or nil if the whole disk must be read.
//
// It goes down the chain of backing files. A disk in the chain is an image if --base has put that in its place, or if a note has
// its fingerprint. It also equals a noted file wherever the two share their blocks.
func (in *input) findDelta(ctx context.Context, to Destination, known notes) (best *delta) {
	for a, err := range in.Ancestors() {
		if err != nil { // The whole reading reports it.
			return nil
		}
		consider := func(base *baseImage, changed []index.Range) {
			d := &delta{base, source.SortRanges(slices.Concat(a.Above, changed), in.Size)}
			if best == nil || d.changedBytes() < best.changedBytes() {
				best = d
			}
		}
		if base, named := a.Disk.(*baseImage); named && isKnown(base.Cutting) {
			consider(base, nil)
		}
		own := source.FingerprintOf(a.Disk)
		for _, n := range known {
			if !n.SameDisk(own) {
				continue
			} else if base := n.image(ctx, to); base != nil {
				consider(base, nil)
				return best
			}
		}
		if len(known) > 0 && a.MayBeClone() {
			known.findClones(ctx, to, a, own, consider)
		}
	}
	return best
}

// findClones visits the noted images whose files share blocks with an ancestor's topmost file.
func (all notes) findClones(ctx context.Context, to Destination, a source.Ancestor, own source.Fingerprint, visit func(*baseImage, []index.Range)) {
	var tried []source.Fingerprint
	for _, n := range all {
		if len(tried) == maxClonesTried || slices.ContainsFunc(tried, n.SameDisk) || !n.LiesBeside(own) {
			continue
		}
		if base := n.image(ctx, to); base != nil {
			tried = append(tried, n.Fingerprint)
			if changed, proven := a.DiffersFrom(n.Fingerprint); proven {
				visit(base, changed)
			}
		}
	}
}
