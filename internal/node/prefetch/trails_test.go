package prefetch

import (
	"runtime"
	"testing"

	"swarmboot/internal/image/index"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestGuestsTrailsShareOneLimit(t *testing.T) {
	const limit, pieces = 4 << 20, 10_000
	scenario(t, func(f *fixture) {
		f.config.Trails = NewTrails(limit)
		m, before := f.start(), liveHeap()
		var guests [20]*Guest
		for n := range guests {
			guests[n] = m.Guest()
			for i := range int64(pieces) {
				guests[n].Touched(index.Entry{Offset: 1<<40 + i<<22, Length: plainSize})
			}
		}
		if grown := liveHeap() - before; grown > limit {
			f.Errorf("the guests take %d bytes, under a limit of %d", grown, limit)
		}
		oldest, newest := guests[0], guests[len(guests)-1]
		oldest.Touched(f.entries[0])
		if order := oldest.Boot().Offsets; len(order) != 0 || oldest.Pieces() != pieces+1 {
			f.Errorf("the oldest guest has half a boot of %d pieces, and counts %d", len(order), oldest.Pieces())
		}
		if order := newest.Boot().Offsets; len(order) != pieces {
			f.Errorf("the newest guest's boot has %d pieces of %d", len(order), pieces)
		}
	})
}
