package prefetch

// Files that are read together lie together, but they are not read in order, so read-ahead misses the start of each.
// A guest with no plan therefore has a whole region fetched once it has read a few pieces there. See journal/regions.md.
const (
	regionSize = 2 << 20 // plain bytes: about 32 pieces
	// regionTrigger is how many pieces a guest reads in a region before the rest follows.
	regionTrigger = 3
	// leastDensity is how many pieces a guest must have read for each region that it has visited. Scattered reads of 256 KiB stay below it.
	leastDensity = 7
)

func regionOf(offset int64) extent {
	start := offset - offset%regionSize
	return extent{start, start + regionSize}
}

// regionToFetch takes the piece that was added last, and returns its region if that is now due. Otherwise the extent is empty.
func (s *pieceSet) regionToFetch(offset int64) extent {
	if s.count < leastDensity*s.regions || s.inRegion(offset) != regionTrigger {
		return extent{}
	}
	return regionOf(offset)
}
