package prefetch

import (
	"slices"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/must"
)

// preview has a host hear of a page that lists the fixture's first 100 pieces, and returns what it decodes ahead.
func (f *fixture) preview(share grid.Share, read, changed []int) (decoded *[]int) {
	builder := index.NewBuilder(func(name piece.Name, stored []byte) error {
		f.pieces[name] = stored
		return nil
	})
	for _, e := range f.entries[:100] {
		if err := builder.Add(e); err != nil {
			f.Fatal(err)
		}
	}
	for _, n := range read {
		f.held[f.entries[n].Ref.Name] = true
	}
	decoded = new([]int)
	early := NewEarly(EarlyConfig{
		Swarm: f.fakeSwarm, CacheLimit: f.config.CacheLimit, Share: func() grid.Share { return share },
		WasRead: func(name piece.Name) bool { return slices.Contains(read, f.numbers[name]) },
		Decode: func(refs []piece.Ref, _ piece.Urgency) []piece.Ref {
			for _, ref := range refs {
				*decoded = append(*decoded, f.numbers[ref.Name])
			}
			return refs
		},
	})
	early.Hear(piece.Ref{Name: must.Get(builder.Finish(100 * plainSize))}, func(i int) bool { return slices.Contains(changed, i) })
	go early.Run(f.Context())
	return decoded
}

func TestNewPiecesThatTouchWhatWasReadComeFirstAndThenTheShare(t *testing.T) {
	scenario(t, func(f *fixture) {
		hot, cold := slices.Concat(count(0, 5), count(6, 10), count(91, 100)), count(11, 60)
		decoded := f.preview(third, []int{5, 61, 90}, slices.Concat(hot, cold))
		f.want(piece.Bulk, hot)
		f.want(piece.Idle, slices.DeleteFunc(cold, func(n int) bool { return !third.Holds(f.entries[n].Ref.Name.Key()) }))
		if !slices.Equal(*decoded, hot) {
			f.Errorf("decoded ahead: %v", *decoded)
		}
	})
}

func TestAHostFetchesNothingEarlyOfAnImageThatIsStrangeToIt(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.preview(third, []int{200}, count(10, 90))
		f.want(piece.Bulk)
		f.want(piece.Idle)
	})
}

func TestEarlyFetchingTakesAtMostAnEighthOfTheCache(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.config.CacheLimit = 8 * 20 * storedEach
		f.preview(third, []int{0}, slices.Concat(count(1, 50), count(51, 100)))
		f.want(piece.Bulk, count(1, 21))
		f.want(piece.Idle)
	})
}
