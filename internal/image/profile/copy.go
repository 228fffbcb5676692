package profile

import (
	"slices"

	"swarmboot/internal/image/index"
)

const (
	// SweepPieces is how much of a large image's start shows a copy for what it is: about 2.5 GB.
	SweepPieces = 1 << 15
	// MinSweep spares small images, which a real boot may well read from end to end.
	MinSweep = 512
	// sweepSlack is how far out of order a copier's parallel requests may put its pieces.
	sweepSlack = 64
	sweepStep  = 64 << 20 // bytes of the index that are looked at in one go
)

// IsCopy reports whether the reads are those of a copy or a scan of the whole image, with any parts: mostly in ascending order,
// and nine tenths of the image's pieces, or of its first SweepPieces. It fetches nothing.
func (b Boot) IsCopy(x *index.Index) bool {
	return len(b.Offsets) >= MinSweep && b.sweeps(x, index.MaxSize)
}

// StartsLikeCopy is IsCopy for as much of the disk as the reads have reached.
func (b Boot) StartsLikeCopy(x *index.Index) bool {
	return len(b.Offsets) >= MinSweep && b.MayStartCopy(x)
}

// MayStartCopy is StartsLikeCopy for reads that may be too few to tell.
func (b Boot) MayStartCopy(x *index.Index) bool {
	return len(b.Offsets) > 0 && b.sweeps(x, slices.Max(b.Offsets[max(0, len(b.Offsets)-sweepSlack):]))
}

func (b Boot) sweeps(x *index.Index, end int64) bool {
	turn := make(map[int64]int, len(b.Offsets))
	for i, offset := range b.Offsets {
		turn[offset] = i
	}
	sorted, backward := slices.Sorted(slices.Values(b.Offsets)), 0
	for i, offset := range sorted[min(sweepSlack, len(sorted)):] {
		if turn[offset] < turn[sorted[i]] {
			backward++
		}
	}
	if backward > len(sorted)/4 {
		return false
	}
	files, loaded := x.TryFiles()
	var entries []index.Entry
	read, all := 0, 0
	for _, file := range files {
		end := min(end, file.Offset+file.Length)
		for at := file.Offset; at < end && all < SweepPieces && loaded; at += sweepStep {
			entries, loaded = x.TryLookup(entries[:0], at, min(sweepStep, end-at))
			for _, e := range entries {
				if _, ok := turn[e.Offset]; ok {
					read++
				}
			}
			all += len(entries)
		}
	}
	return loaded && read >= all-all/10 // where a page is missing, nobody has read lately
}
