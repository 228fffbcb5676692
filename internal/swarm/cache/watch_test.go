package cache

import (
	"maps"
	"testing"
	"testing/synctest"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func (r *rig) watch(all pieces) *Watch {
	var refs []piece.Ref
	for name := range all {
		refs = append(refs, piece.Ref{Name: name})
	}
	settle()
	return r.Watch(refs)
}

func TestAWatchFollowsItsOwnPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 4<<20)
		share, relayed := r.watch(r.fill(1, 20, 8000, Share)), r.watch(r.fill(2, 20, 8000, Relayed))
		want := func(when string, ofShare, ofRelayed bool) {
			t.Helper()
			settle()
			if share.Whole() != ofShare || relayed.Whole() != ofRelayed {
				t.Fatalf("%s, the sets are whole: %v and %v", when, share.Whole(), relayed.Whole())
			}
		}
		want("at first", true, true)
		r.fill(3, 600, 8000, Used)
		want("after an eviction", true, false)
		for range 2 {
			must.Pass(t, disk.RemoveAll(testDir))
			want("after a deletion", false, false)
			r.fill(1, 19, 8000, Share)
			want("with one piece missing", false, false)
			r.fill(1, 20, 8000, Share)
			want("with all back", true, false)
		}
	})
}

func TestAWatchThatHasLostManyPiecesFreesItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 64<<20)
		w := r.watch(r.fill(1, 2*maxMissing, 100, Share))
		must.Pass(t, disk.RemoveAll(testDir))
		settle()
		if w.Whole() || len(r.watches) > 0 || w.missing != nil {
			t.Errorf("it is whole: %v, and misses %d pieces", w.Whole(), len(w.missing))
		}
	})
}

func TestSparedPiecesOutlastThoseOfMoreWorthUntilTheyAreReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = maxMissing + 100
		var refs []piece.Ref
		for name := range openRig(t, crashfs.New(1), 4<<20).fill(1, count, 1000, Used) {
			refs = append(refs, piece.Ref{Name: name})
		}
		r := openRig(t, crashfs.New(2), 4<<20)
		r.fill(2, 600, 8000, Share)
		release := r.Spare(refs)
		hot := r.watch(r.fill(1, count, 1000, Used))
		if r.fill(3, 100, 8000, Used); !hot.Whole() {
			t.Error("spared pieces were evicted")
		}
		release()
		if r.fill(4, 100, 8000, Used); hot.Whole() {
			t.Error("they are spared for good")
		}
	})
}

func TestAChangedWatchFollowsThePiecesThatStayAndThoseThatAreAdded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openRig(t, crashfs.New(1), 4<<20)
		share, relayed := r.fill(1, 20, 8000, Share), r.fill(2, 20, 8000, Relayed)
		keys, added := map[uint64]bool{}, []piece.Ref{}
		for name := range share {
			keys[name.Key()] = true
		}
		for name := range relayed {
			added = append(added, piece.Ref{Name: name})
		}
		both := maps.Clone(share)
		maps.Copy(both, relayed)
		narrowed, widened := r.watch(both), r.watch(share)
		narrowed.Change(func(key uint64) bool { return keys[key] }, nil)
		widened.Change(func(uint64) bool { return true }, added)
		if !widened.Whole() {
			t.Error("a watch lacks pieces that the cache has")
		}
		r.fill(3, 600, 8000, Used) // which evicts the relayed ones
		settle()
		if !narrowed.Whole() || widened.Whole() {
			t.Errorf("the sets are whole: %v and %v", narrowed.Whole(), widened.Whole())
		}
		if widened.Change(func(key uint64) bool { return keys[key] }, nil); !widened.Whole() {
			t.Error("a watch misses pieces that it has dropped")
		}
	})
}
