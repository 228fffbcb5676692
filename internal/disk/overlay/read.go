package overlay

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
)

// baseReadsAtOnce is for one guest read that the overlay cuts into several. They wait for the network together, and take few goroutines.
const baseReadsAtOnce = 16

// span is the range [off, end) of the guest's disk.
type span struct{ off, end int64 }

// readOwn fills what the overlay knows of p, and appends the ranges left to the base.
func (d *Disk) readOwn(gaps []span, p []byte, off int64, wait bool) ([]span, error) {
	var few [8]extent
	end := off + int64(len(p))
	at := off
	gapUntil := func(next int64) {
		if baseEnd := min(next, d.baseSize); at < baseEnd {
			gaps, at = append(gaps, span{at, baseEnd}), baseEnd
		}
		clear(p[at-off : next-off])
	}
	for from := off; from < end; {
		found, log, next, err := d.find(few[:0], from, end, wait)
		if err != nil {
			return nil, err
		}
		for _, e := range found {
			gapUntil(e.off)
			at = e.end
			if err := d.readFound(p[e.off-off:e.end-off], e, log, wait); err != nil {
				return nil, err
			}
		}
		from = next
	}
	gapUntil(end)
	return gaps, nil
}

var errMoved = errors.New("compaction moved the data")

func (d *Disk) readFound(p []byte, e extent, log segments, wait bool) error {
	if e.zero() {
		clear(p)
		return nil
	}
	s := log.holding(e.body)
	err := d.readExtent(s, p, e, wait)
	if err != nil && s.dropped.Load() {
		return errMoved
	}
	return err
}

// TryReadAt fills p if that needs no wait for the network or a device, and reports whether it did.
func (d *Disk) TryReadAt(p []byte, off int64) bool {
	if !within(off, int64(len(p)), d.size) {
		return false
	}
	var few [8]span
	gaps, err := d.readOwn(few[:0], p, off, false)
	for _, gap := range gaps {
		if !d.base.TryReadAt(p[gap.off-off:gap.end-off], gap.off) {
			return false
		}
	}
	return err == nil
}

// ReadAt fills p. It asks the base only for what the guest has neither written nor zeroed.
func (d *Disk) ReadAt(ctx context.Context, p []byte, off int64) error {
	if err := d.checkRange(off, int64(len(p))); err != nil {
		return err
	}
	var few [8]span
	gaps, err := d.readOwn(few[:0], p, off, true)
	for errors.Is(err, errMoved) {
		gaps, err = d.readOwn(few[:0], p, off, true)
	}
	switch len(gaps) {
	case 0:
		return err
	case 1:
		return d.base.ReadAt(ctx, p[gaps[0].off-off:gaps[0].end-off], gaps[0].off)
	}
	var reads errgroup.Group
	reads.SetLimit(baseReadsAtOnce)
	for _, gap := range gaps {
		if part := p[gap.off-off : gap.end-off]; !d.base.TryReadAt(part, gap.off) {
			reads.Go(func() error { return d.base.ReadAt(ctx, part, gap.off) })
		}
	}
	return reads.Wait()
}

// Extents yields consecutive runs that cover [off, off+length), until yield returns false.
// Neighbouring runs may be of one kind.
func (d *Disk) Extents(ctx context.Context, off, length int64, yield func(length int64, zero bool) bool) error {
	if err := d.checkRange(off, length); err != nil {
		return err
	}
	var err error
	var batch []extent
	searched := off // batch holds all extents up to here
	more := true
	emit := func(length int64, zero bool) bool {
		more = more && yield(length, zero)
		return more
	}
	for end := off + length; off < end && more && err == nil; {
		for len(batch) == 0 && searched < end {
			batch, _, searched, err = d.find(nil, searched, end, true)
			if err != nil {
				return err
			}
		}
		next := end
		if len(batch) > 0 {
			next = batch[0].off
		}
		switch {
		case off == next:
			emit(batch[0].length(), batch[0].zero())
			next, batch = batch[0].end, batch[1:]
		case off < d.baseSize:
			next = min(next, d.baseSize)
			err = d.base.Extents(ctx, off, next-off, emit)
		default:
			emit(next-off, true)
		}
		off = next
	}
	return err
}
