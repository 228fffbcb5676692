package prefetch

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/must"
)

// The upload of these tests brings the first pieces of the first leaf, and the pieces from a later one to the end.
const changedPieces, allNewFrom = 100, 1000

func isNew(n int) bool { return n < changedPieces || n >= allNewFrom }

func (f *fixture) inShare(n int) bool { return third.Holds(f.entries[n].Ref.Name.Key()) }
func (f *fixture) isRoot(n int) bool  { return f.inShare(n) && isRoot(f.entries[n].Ref.Name.Key()) }

func (f *fixture) leaves() (leaves []piece.Ref) {
	must.Pass(f, f.config.Index.Walk(f.Context(), piece.Demand, func(page piece.Ref, _, _ int64) error {
		if index.LeafRefs(f.pieces[page.Name]) != nil {
			leaves = append(leaves, page)
		}
		return nil
	}, nil))
	return leaves
}

// upload has a host hear of each leaf, once from each origin. It holds the old pieces that held picks, unless that is nil.
func (f *fixture) upload(p *Placer, ordered bool, held func(*fixture, int) bool) {
	leaves := f.leaves()
	f.mu.Lock()
	for n, e := range f.entries {
		f.held[e.Ref.Name] = !isNew(n) && held != nil && held(f, n)
	}
	f.mu.Unlock()
	for _, page := range leaves {
		first := f.numbers[index.LeafRefs(f.pieces[page.Name])[0].Name]
		for range 2 {
			p.Hear(Leaf{Upload: "u", Page: page, IsNew: func(i int) bool { return isNew(first + i) }, AnyOld: first < allNewFrom, Ordered: ordered})
		}
		time.Sleep(time.Second)
	}
	synctest.Wait()
}

func TestWhatAHostFetchesOfAnUpload(t *testing.T) {
	anyPiece := func(*fixture, int) bool { return true }
	newOf := func(part func(*fixture, int) bool) func(*fixture, int) bool {
		return func(f *fixture, n int) bool { return isNew(n) && part(f, n) }
	}
	share, root := (*fixture).inShare, (*fixture).isRoot
	for name, c := range map[string]struct {
		placing, whole, ordered bool
		limit                   int64
		held, want              func(f *fixture, n int) bool
	}{
		"an empty host":                             {want: root},
		"an empty host, ordered":                    {ordered: true, want: share},
		"a host of other images":                    {placing: true, whole: true, want: newOf(root)},
		"a host with its share of the last release": {placing: true, held: share, want: newOf(share)},
		"the same with all of another image":        {placing: true, whole: true, held: share, want: newOf(share)},
		"a host with all of the last release":       {placing: true, whole: true, held: anyPiece, want: newOf(anyPiece)},
		"the same with a small cache":               {placing: true, whole: true, held: anyPiece, limit: 16 * 3000 * storedEach / 10},
	} {
		scenario(t, func(f *fixture) {
			if c.limit > 0 {
				f.config.CacheLimit = c.limit
			}
			p, _ := f.placer(third, func(config *PlacerConfig) { config.InUse = func() bool { return c.placing } })
			if c.placing {
				p.Place(Release{"absent", piece.Name{1}, 1})
				p.update(f.Context(), func() { p.placings[0].fits = c.whole })
			}
			f.upload(p, c.ordered, c.held)
			got := slices.Sorted(slices.Values(f.order()))
			if len(got) != len(f.queued[piece.Idle]) {
				f.Errorf("%s asked for some pieces twice", name)
			}
			if c.want == nil {
				if rest := slices.DeleteFunc(got, f.inShare); len(rest) != 300 {
					f.Errorf("%s fetched %d pieces beyond its share", name, len(rest))
				}
			} else if want := slices.DeleteFunc(count(0, imageCount), func(n int) bool { return !c.want(f, n) }); !slices.Equal(got, want) {
				f.Errorf("%s fetched %d pieces, want %d", name, len(got), len(want))
			}
		})
	}
}

func TestAnUploadsLikelyPiecesGoAheadOfIdleWorkUnlessThatIsCapped(t *testing.T) {
	for _, capped := range []bool{false, true} {
		scenario(t, func(f *fixture) {
			p, _ := f.placer(third, func(c *PlacerConfig) {
				c.Capped, c.WasRead = capped, func(name piece.Name) bool { return f.numbers[name] == changedPieces }
			})
			f.upload(p, false, nil)
			likely := count(0, changedPieces)
			slices.Reverse(likely)
			if idle := f.order(); !slices.Equal(idle[:len(likely)], likely) {
				f.Errorf("the idle work is %v", idle)
			}
			if capped {
				likely = nil
			}
			f.want(piece.Bulk, likely)
		})
	}
}

func TestAnUnusedHostTakesItsShareOfAFirstImageAndAsMuchMoreAsItWouldFill(t *testing.T) {
	for limit, want := range map[int64]int{0: 0, 200 * storedEach: 200, imageCount * storedEach: imageCount} {
		scenario(t, func(f *fixture) {
			p, _ := f.placer(third, func(c *PlacerConfig) { c.InUse, c.FillLimit = func() bool { return false }, limit })
			for _, page := range f.leaves() {
				p.Hear(Leaf{Upload: "u", Page: page, IsNew: func(int) bool { return true }})
			}
			synctest.Wait()
			got := f.order()
			rest := slices.DeleteFunc(slices.Clone(got), f.inShare)
			others := slices.DeleteFunc(count(0, imageCount), f.inShare)
			if len(got)-len(rest) != imageCount-len(others) || len(rest) != min(want, len(others)) {
				f.Errorf("with room for %d pieces, it asked for %d of its share and %d others", want, len(got)-len(rest), len(rest))
			}
		})
	}
}

func TestNothingOfAnUploadIsFetchedByAHostThatBootsInAStorm(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, _ := f.placer(third, func(c *PlacerConfig) { c.WasRead = func(piece.Name) bool { return true } })
		p.Calm.SetStorm(true)
		p.Calm.Attached()
		booting, booted := context.WithCancel(f.Context())
		defer booted()
		go func() {
			for retry.Sleep(booting, maxDebt/2) {
				p.Calm.Attached()
			}
		}()
		f.upload(p, false, nil)
		if asked := slices.Concat(f.got[piece.Bulk], f.got[piece.Idle], f.queued[piece.Bulk], f.queued[piece.Idle]); len(asked) > 0 {
			f.Errorf("it asked for %d pieces", len(asked))
		}
	})
}

func TestAQuietHostFetchesAnUploadsLikelyPiecesWhileOthersAreBusy(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, _ := f.placer(third, func(c *PlacerConfig) { c.WasRead = func(piece.Name) bool { return true } })
		p.Calm.SetStorm(true)
		for i := range 2 * leafReaders { // These have nothing old, so they wait, and must hold no other leaf up.
			p.Hear(Leaf{Upload: "u", Page: piece.Ref{Name: piece.Sum([]byte{byte(i)})}})
		}
		f.upload(p, false, nil)
		if len(f.queued[piece.Bulk]) == 0 || len(f.got[piece.Idle]) > 0 {
			f.Errorf("it queued %d likely pieces, and fetched %d others", len(f.queued[piece.Bulk]), len(f.got[piece.Idle]))
		}
	})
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
