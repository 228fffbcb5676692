package record

import (
	"context"
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/platform/vfs"
)

// CountDistinct looks the workload's reads up in its published images. Each rack must be one run of hosts.
func CountDistinct(ctx context.Context, storeDir, name string, w *workload.Workload, rackOf func(host int) int) (*Distinct, error) {
	pieces, err := store.Open(vfs.OS, storeDir)
	if err != nil {
		return nil, err
	}
	defer pieces.Close()
	d := &Distinct{Format: DistinctFormat, Workload: w.Spec}
	for number := range w.PerImage() {
		var guests []int
		for host := range w.Hosts {
			guests = slices.AppendSeq(guests, w.GuestsOf(host))
		}
		guests = slices.DeleteFunc(guests, func(i int) bool { return w.ImageOf(i) != number })
		if len(guests) == 0 {
			continue
		}
		if err := d.addImage(ctx, pieces, workload.ImageName(name, number), w, guests, rackOf); err != nil {
			return nil, err
		}
	}
	return d, nil
}

func (d *Distinct) addImage(ctx context.Context, pieces *store.Store, name string, w *workload.Workload, guests []int, rackOf func(host int) int) error {
	image, err := pieces.Image(name)
	if err != nil {
		return err
	}
	x, pages := index.New(pieces, image.Digest, image.Size), int64(0)
	err = x.Walk(ctx, piece.Demand, func(page piece.Ref, _, _ int64) error {
		pages += int64(page.Size)
		return nil
	}, nil)
	if err != nil {
		return err
	}

	d.Farm += pages
	lastRack := map[piece.Name]int{} // the last rack that read each piece
	var entries []index.Entry
	for n, i := range guests {
		rack := rackOf(i / w.Guests)
		if n == 0 || rack != rackOf(guests[n-1]/w.Guests) {
			d.Racks += pages
		}
		for _, op := range w.Trace(i) {
			if op.Kind != trace.Read {
				continue
			}
			entries, err = x.Lookup(ctx, piece.Need{Urgency: piece.Demand}, entries[:0], op.Offset, int64(op.Length))
			if err != nil {
				return err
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
	return nil
}
