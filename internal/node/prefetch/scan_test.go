package prefetch

import (
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// furthestAhead has a guest read a piece every 200 µs, which is 330 MB/s, and returns how many pieces prefetch got ahead of it at most.
func (f *fixture) furthestAhead(numbers []int) (most int) {
	g := f.start().Guest()
	for _, n := range numbers {
		f.read(g, n)
		time.Sleep(200 * time.Microsecond)
		most = max(most, slices.Max(append(f.take(piece.Bulk), n))-n)
	}
	return most
}

// N3103: read-ahead stopped at 1 MiB, or 16 pieces, at any distance.
func TestAScanReadsAheadByItsRateAndDistance(t *testing.T) {
	backwards := count(0, 2000)
	slices.Reverse(backwards)
	for name, c := range map[string]struct {
		distance    time.Duration
		cache       int64
		reads       []int
		least, most int
	}{
		"beside the origins":     {200 * time.Microsecond, 1 << 30, count(0, 2000), 12, 16},
		"30 ms away":             {30 * time.Millisecond, 1 << 30, count(0, 2000), 550, 650},
		"a scan that ends early": {30 * time.Millisecond, 1 << 30, count(0, 400), 100, 200},
		"a small file":           {30 * time.Millisecond, 1 << 30, count(0, 32), 12, 16},
		"a small cache":          {30 * time.Millisecond, 16 << 20, count(0, 2000), 48, 64},
		"backwards":              {30 * time.Millisecond, 1 << 30, backwards, 0, 16},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(f *fixture) {
				f.distance, f.config.CacheLimit = c.distance, c.cache
				if got := f.furthestAhead(c.reads); got < c.least || got > c.most {
					f.Errorf("prefetch got %d pieces ahead, and not %d to %d", got, c.least, c.most)
				}
			})
		})
	}
}

func TestAScanHasItsIndexPagesFetchedAhead(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.distance = 30 * time.Millisecond
		loaded := f.config.Index
		f.config.Index = index.New(f.fakeSwarm, f.root, loaded.Size())
		if _, err := f.config.Index.Lookup(f.Context(), piece.Need{}, nil, 0, 200*plainSize); err != nil {
			f.Fatal(err)
		}
		f.furthestAhead(count(0, 2000))
		if _, ready := f.config.Index.TryLookup(nil, 2000*plainSize, 1000*plainSize); !ready {
			f.Error("the pages beyond the window are not in memory")
		}
	})
}
