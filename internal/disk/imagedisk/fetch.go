package imagedisk

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// fetchesAhead covers an ordinary read in one round, and bounds the goroutines of one that has no memory yet.
const fetchesAhead = 8

// Fetch brings a range's pieces to the host, as urgently as a read would. Any failure is left for that read to meet.
func (d *Disk) Fetch(ctx context.Context, off, length int64) {
	need := d.Guest.Reads()
	entries, err := d.index.Lookup(ctx, need, nil, off, length)
	if err != nil {
		return
	}
	var fetches errgroup.Group
	fetches.SetLimit(fetchesAhead)
	for _, e := range entries {
		if loan, ok := d.decoded.Borrow(e.Ref.Name); ok {
			loan.Return()
		} else if ctx.Err() == nil && !d.decoded.InCache(e.Ref.Name) {
			fetches.Go(func() error {
				_, err := d.pieces.Get(ctx, e.Ref, need)
				return err
			})
		}
	}
	_ = fetches.Wait()
}
