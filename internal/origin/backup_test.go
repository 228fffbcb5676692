package origin

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/offline"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestABackupWithoutABootableImageFailsUnlessThatIsEarly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, early := range []bool{false, true} {
			r := rigOnRealDisks(t, 1)
			r.publishTagged("rc1", firstRelease, "latest")
			// behind becomes the store of an origin that has the log's entry for rc2, and has yet to copy the image.
			source, behind := r.origins[0].dir, filepath.Join(t.TempDir(), "store")
			must.Get(offline.BackUp(t.Context(), source, behind, "", nil))
			check := func() {
				must.Pass(t, raftlog.BackUpLog(vfs.OS, source, behind, catalog.New(time.Now), time.Now()))
				done, err := offline.BackUp(t.Context(), behind, filepath.Join(t.TempDir(), "backup"), "", nil)
				if early && (err != nil || !slices.Equal(done.Unfinished, []string{"rc2"})) || !early && !errors.Is(err, store.ErrIncomplete) {
					t.Errorf("early is %v, and the backup gives %+v, %v", early, done, err)
				}
			}
			if early {
				must.Pass(t, r.publishEarly(0, func(store.Record, func()) { check() }))
			} else {
				must.Pass(t, r.publishInStages(0, func(func()) { check() }))
			}
		}
	})
}
