package prefetch

import (
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

func TestWhatAHostFetchesOfAnUpload(t *testing.T) {
	const changed, allNew = 100, 1000 // the first pieces of the first leaf, and the pieces from there to the end
	inShare := func(f *fixture, n int) bool { return third.Holds(f.entries[n].Ref.Name.Key()) }
	isNew := func(n int) bool { return n < changed || n >= allNew }
	for name, c := range map[string]struct {
		placing, kin, whole, ordered bool
		limit                        int64
		want                         func(f *fixture, n int) bool
	}{
		"an empty host":                             {want: func(*fixture, int) bool { return false }},
		"a host of other images":                    {placing: true, want: func(*fixture, int) bool { return false }},
		"an empty host, ordered":                    {ordered: true, want: inShare},
		"a host with its share of the last release": {placing: true, kin: true, want: func(f *fixture, n int) bool { return isNew(n) && inShare(f, n) }},
		"a host with all of it":                     {placing: true, kin: true, whole: true, want: func(_ *fixture, n int) bool { return isNew(n) }},
		"the same with a small cache":               {placing: true, kin: true, whole: true, limit: 16 * 3000 * storedEach / 10, want: nil},
	} {
		scenario(t, func(f *fixture) {
			if c.limit > 0 {
				f.config.CacheLimit = c.limit
			}
			var leaves []piece.Ref
			must.Pass(f, f.config.Index.Walk(f.Context(), piece.Demand, func(page piece.Ref, _, _ int64) error {
				if index.LeafRefs(f.pieces[page.Name]) != nil {
					leaves = append(leaves, page)
				}
				return nil
			}, nil))
			p, _ := f.placer(third)
			if c.placing {
				p.Place(Release{"absent", piece.Name{1}, 1})
				p.update(f.Context(), func() { p.placings[0].fits = c.whole })
			}
			f.mu.Lock()
			for n, e := range f.entries {
				f.held[e.Ref.Name] = c.kin && !isNew(n) && inShare(f, n)
			}
			f.mu.Unlock()
			for _, page := range leaves {
				first := f.numbers[index.LeafRefs(f.pieces[page.Name])[0].Name]
				for range 2 { // once from each origin
					p.Hear(Leaf{Upload: "u", Page: page, IsNew: func(i int) bool { return isNew(first + i) }, AnyOld: first < allNew, Ordered: c.ordered})
				}
				time.Sleep(time.Second)
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			got := f.order()
			if len(got) != len(f.queued[piece.Idle]) {
				f.Errorf("%s asked for some pieces twice", name)
			}
			if c.want == nil {
				if rest := slices.DeleteFunc(got, func(n int) bool { return inShare(f, n) }); len(rest) != 300 {
					f.Errorf("%s fetched %d pieces beyond its share", name, len(rest))
				}
			} else if want := slices.DeleteFunc(count(0, imageCount), func(n int) bool { return !c.want(f, n) }); !slices.Equal(got, want) {
				f.Errorf("%s fetched %d pieces, want %d", name, len(got), len(want))
			}
		})
	}
}

func TestNewPiecesThatTouchOnesThatGuestsReadAreLikelyToBeRead(t *testing.T) {
	const pieces = "nnRnnnonnoRon" // new, old, and old and read
	refs := make([]piece.Ref, len(pieces))
	for i := range refs {
		refs[i].Name[0] = byte(i)
	}
	var got []int
	for _, ref := range likelyRead(Leaf{IsNew: func(i int) bool { return pieces[i] == 'n' }}, refs, func(name piece.Name) bool { return pieces[name[0]] == 'R' }) {
		got = append(got, int(ref.Name[0]))
	}
	if slices.Sort(got); !slices.Equal(got, []int{0, 1, 3, 4, 5}) {
		t.Errorf("got %v", got)
	}
}
