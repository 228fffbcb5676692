package origin

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// manyNames are more than an origin reads in one look at its store.
const manyNames = 200

// startWithManyNames starts origins on copies of one store, which has so many names for one image.
func startWithManyNames(t *testing.T, origins int) *rig {
	r := planFarm(t, origins, 0)
	first := r.origins[0]
	peers := first.peers
	first.peers = nil // as for the first store of a new farm
	record := first.publishLocally("rc", randomImage(1, 64<<10))
	first.peers = peers
	st := must.Get(store.Open(first.disk, first.dir))
	for i := range manyNames - 1 {
		record.Name = fmt.Sprint("rc", i)
		must.Pass(t, st.Restore(record))
	}
	must.Pass(t, st.Close())
	for _, other := range r.origins[1:] {
		other.disk = first.backup()
	}
	r.start()
	return r
}

func TestAnOriginWithManyNamesMendsEachRecordAndTellsTheOtherWhatItLacks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startWithManyNames(t, 2)
		a, b := r.origins[0], r.origins[1]
		holders := func(name string) int {
			images := a.View(originapi.WatchQuery{}).Images
			return len(images[slices.IndexFunc(images, func(image dashboard.Image) bool { return image.Name == name })].Origins)
		}
		time.Sleep(3 * askPeriod)
		if others := a.Others(); others[0].AllBut == nil || len(others[0].Images) > 0 || holders("rc7") != 2 {
			t.Errorf("the other origin has named %d images, and %d origins hold one", len(others[0].Images), holders("rc7"))
		}

		mend := b.failOn(func(op crashfs.Op) bool { return op.Kind == crashfs.Link })
		must.Pass(t, b.disk.Remove("/store/images/rc7.json"))
		time.Sleep(3 * askPeriod)
		if holders("rc7") != 1 || holders("rc8") != 2 {
			t.Errorf("%d origins hold the image whose record one has lost, and %d another", holders("rc7"), holders("rc8"))
		}
		mend()
		file := must.Get(b.disk.OpenFile("/store/images/rc8.json", os.O_WRONLY, 0))
		must.Get(file.WriteAt([]byte("rot"), 20)) // which leaves the folder as it was
		must.Pass(t, file.Close())
		eventually(t, "both records are written again", func() bool { return b.has("rc7") && b.has("rc8") })
	})
}

// A publisher withdraws its record if the farm does not take it, and the next may bring other bytes.
func TestALoneOriginWithManyNamesProposesARecordOnlyAsItNowIs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := startWithManyNames(t, 1).origins[0]
		other := s.publishLocally("other", randomImage(2, 64<<10))
		eventually(t, "the log has what was published into the store", func() bool { _, err := s.catalog.Image("other"); return err == nil })
		st := must.Get(store.Open(s.disk, s.dir))
		defer st.Close()
		first, second := must.Get(s.store.Image("rc")), other
		first.Name, second.Name = "next", "next"
		time.Sleep(time.Second / 2) // between two looks
		must.Pass(t, st.Bind(first), s.shelf.Look(), st.Drop(t.Context(), "next"), st.Bind(second))
		eventually(t, "the log has the name", func() bool { _, err := s.catalog.Image("next"); return err == nil })
		if bound := must.Get(s.catalog.Image("next")); bound.Digest != second.Digest {
			t.Error("the name means the record that was withdrawn")
		}
	})
}
