package overlay

import "context"

// fetcher is a Base that can get a range ready for a read.
type fetcher interface {
	Fetch(ctx context.Context, off, length int64)
}

// Fetch passes on to the base the least range that holds all that a read would ask of it.
func (d *Disk) Fetch(ctx context.Context, off, length int64) {
	base, fetches := d.base.(fetcher)
	end := min(off+length, d.baseSize)
	if !fetches || off >= end {
		return
	}
	var run span // of the guest's own, which ends with the latest extent
	if d.walk(off, end, func(e extent) error {
		if e.off > run.end {
			run.off = e.off
		}
		run.end = e.end
		if run.off <= off {
			off = run.end
		}
		return nil
	}) != nil {
		return
	}
	if run.end >= end {
		end = run.off
	}
	if off < end {
		base.Fetch(ctx, off, end-off)
	}
}
