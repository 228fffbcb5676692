package origin

import (
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// aside publishes an image into a store of its own.
func (r *rig) aside(name string, image []byte) (*store.Store, store.Record) {
	s := &site{rig: r, disk: crashfs.New(1), dir: "/store"}
	record := s.seed(name, image)
	st := must.Get(store.Open(s.disk, s.dir))
	r.t.Cleanup(func() { st.Close() })
	return st, record
}

// take copies the index of an image, and those of its other pieces that wanted picks by the first bytes of their names.
func (s *site) take(from *store.Store, record store.Record, wanted func(first int) bool) {
	t := s.rig.t
	for indexed := false; !indexed; {
		refs := must.Get(s.store.MissingPages(t.Context(), record))
		indexed = len(refs) == 0
		if indexed {
			refs = must.Get(s.store.Missing(t.Context(), record))
		}
		w := must.Get(s.store.NewWriter())
		for _, ref := range refs {
			if !indexed || wanted(int(ref.Name[0])) {
				must.Pass(t, w.Add(ref.Name, must.Get(from.Read(ref.Name))))
			}
		}
		must.Pass(t, w.Commit())
	}
}

func TestAnAdoptedImageWithADateInTheFuturePushesOutNoRelease(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		s := r.origins[0]
		r.publish("newest", numbered(1))
		from, old := r.aside("old", numbered(2))
		old.Published = time.Now().UTC().AddDate(1, 0, 0)
		s.take(from, old, func(int) bool { return true })
		must.Pass(t, s.store.Restore(old))
		eventually(t, "the log adopts the image", func() bool { _, err := s.catalog.Image("old"); return err == nil })
		if removed := r.keepNewest(); slices.Contains(removed, "newest") {
			t.Errorf("--keep-last 1 removed %v", removed)
		}
	})
}

func TestOriginsWithDifferentPartsOfADeadUploadCompleteEachOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		from, record := r.aside("early", randomImage(1, 4<<20))
		for i, s := range r.origins {
			s.take(from, record, func(first int) bool { return first%2 == i })
		}
		r.origins[0].order(catalog.Command{Bind: &catalog.Binding{Record: record, Rereaders: 2}})
		for _, s := range r.origins {
			eventually(t, "the image is safe", func() bool { return s.has("early") && s.catalog.Pending("early") == nil })
		}
	})
}
