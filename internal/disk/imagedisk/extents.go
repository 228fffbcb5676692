package imagedisk

import (
	"context"

	"swarmboot/internal/image/index"
)

// extentStep bounds the entries that Extents holds at once, to about a thousand.
const extentStep = 64 << 20

// Extents yields alternating runs of data and holes that cover the range, until yield returns false.
// It fetches index pages only.
func (d *Disk) Extents(ctx context.Context, off, length int64, yield func(length int64, zero bool) bool) error {
	if !d.inside(off, length) {
		return d.outside(off, length)
	}
	// The run from start to at is not yet yielded.
	start, at, end, zero := off, off, off+length, false
	extend := func(to int64, isZero bool) bool {
		to = min(to, end)
		if to <= at {
			return true
		}
		if isZero != zero && at > start {
			if !yield(at-start, zero) {
				return false
			}
			start = at
		}
		at, zero = to, isZero
		return true
	}
	var entries []index.Entry
	for at < end {
		stop := at + min(extentStep, end-at)
		var err error
		entries, err = d.index.Lookup(ctx, d.Guest.Reads(), entries[:0], at, stop-at)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if !extend(e.Offset, true) || !extend(e.Offset+int64(e.Length), false) {
				return nil
			}
		}
		if !extend(stop, true) {
			return nil
		}
	}
	if at > start {
		yield(at-start, zero)
	}
	return nil
}
