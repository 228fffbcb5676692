package record

import (
	"context"
	"fmt"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/platform/vfs"
)

// CountDistinct looks the workload's reads up in a published image. Host i is in rack i / rackSize.
func CountDistinct(ctx context.Context, storeDir, name string, w *workload.Workload, rackSize int) (*Distinct, error) {
	if rackSize < 1 {
		return nil, fmt.Errorf("a rack cannot have %d hosts", rackSize)
	}
	pieces, err := store.Open(vfs.OS, storeDir)
	if err != nil {
		return nil, err
	}
	defer pieces.Close()
	image, err := pieces.Image(name)
	if err != nil {
		return nil, err
	}
	x, pages := index.New(pieces, image.Digest, image.Size), int64(0)
	err = x.Walk(ctx, piece.Demand, func(page piece.Ref, _, _ int64) error {
		pages += int64(page.Size)
		return nil
	}, nil)
	if err != nil {
		return nil, err
	}

	d := &Distinct{Format: DistinctFormat, Workload: w.Spec, Farm: pages}
	lastRack := map[piece.Name]int{} // the last rack that read each piece
	var entries []index.Entry
	for i := range w.Hosts * w.Guests {
		rack := i / w.Guests / rackSize
		if i%(w.Guests*rackSize) == 0 {
			d.Racks += pages
		}
		for _, op := range w.Trace(i) {
			if op.Kind != trace.Read {
				continue
			}
			entries, err = x.Lookup(ctx, piece.Need{Urgency: piece.Demand}, entries[:0], op.Offset, int64(op.Length))
			if err != nil {
				return nil, err
			}
			for _, e := range entries {
				last, seen := lastRack[e.Ref.Name]
				if !seen {
					d.Farm += int64(e.Ref.Size)
				}
				if !seen || last != rack {
					d.Racks, lastRack[e.Ref.Name] = d.Racks+int64(e.Ref.Size), rack
				}
			}
		}
	}
	return d, nil
}
