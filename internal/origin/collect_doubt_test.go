package origin

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestNoNameGoesWhileTheNewestImageIsDamaged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 1)
		s := r.origins[0]
		r.publish("rc1", randomImage(1, 64<<10))
		newest := r.publish("rc2", randomImage(2, 64<<10))
		r.spoil(randomImage(2, 64<<10))
		must.Get(s.store.Damaged(t.Context(), newest)) // as a scrub would
		if _, err := r.client(keys.Publisher).Collect(t.Context(), originclient.Retention{KeepLast: 1}); err == nil || !s.has("rc1") {
			t.Errorf("gc gave %v, and rc1 is there: %v", err, s.has("rc1"))
		}
	})
}

func TestGCKeepsALiveNameThatHasNoRecord(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, image := rigOnRealDisks(t, 1), randomImage(1, 1<<20)
		s := r.origins[0]
		r.publish("rc1", image)
		next := r.publish("rc2", nextRelease(image))
		must.Get(r.client(keys.Publisher).Remove(t.Context(), []string{"rc1"}))
		s.awaitHosts(t.Context()) // so that gc comes before the record is written again
		must.Pass(t, os.Remove(filepath.Join(s.dir, "images", "rc2.json")))
		if r.collect(originclient.Retention{}); !s.hasData(next) {
			t.Error("gc freed it")
		}
	})
}

func TestAStoresGroupCanReadItsCatalogue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		syscall.Umask(0o022) // the files follow it, and the test has this process to itself
		r := rigOnRealDisks(t, 1)
		r.publish("rc", tinyImage)
		r.collect(originclient.Retention{}) // by then the folder is marked
		for _, file := range []string{"catalog.json", "log.json", "state.json"} {
			if mode := must.Get(os.Stat(filepath.Join(r.origins[0].dir, file))).Mode(); mode&0o004 == 0 {
				t.Errorf("with the mode %v, only the origin's own group can read %s", mode, file)
			}
		}
	})
}

func TestACopyWaitsForGC(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, dir := newRig(t, 1), t.TempDir()
		record, st := r.publish("rc", tinyImage), must.Get(store.Open(vfs.OS, dir))
		defer st.Close()
		must.Get(st.Pin(t.Context()))() // makes the folders
		packs := must.Get(os.Open(filepath.Join(dir, "packs")))
		defer packs.Close()
		must.Pass(t, syscall.Flock(int(packs.Fd()), syscall.LOCK_EX)) // as gc does
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		if err := r.client(keys.Origin).CopyPieces(ctx, st, []piece.Name{record.Digest}); err == nil || st.Has(record.Digest) {
			t.Errorf("it wrote during the gc: %v", err)
		}
	})
}

func TestGCKeepsANameThatWasBoundWhileItWaited(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		s, record := r.origins[0], r.publish("old", randomImage(1, 1<<20))
		must.Pass(t, r.remove("old"))
		s.awaitHosts(t.Context())
		defer s.failOn(writesRecord)()
		endPublish := must.Get(s.store.Pin(t.Context()))
		var collecting errgroup.Group
		collecting.Go(func() error {
			_, err := r.client(keys.Publisher).Collect(t.Context(), originclient.Retention{})
			return err
		})
		time.Sleep(500 * time.Millisecond) // for gc to make its plan; if it is later, the test only proves less
		record.Name = "new"
		s.order(catalog.Command{Bind: &catalog.Binding{Record: record}})
		endPublish()
		if must.Pass(t, collecting.Wait()); !s.hasData(record) {
			t.Error("gc freed it")
		}
	})
}

func TestGCBesideAnUnreadablePackFetchesAnImageThatIsYetToBeCopied(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("old", tinyImage)
		s := r.origins[1]
		s.stop()
		must.Pass(t, vfs.ReplaceFile(s.disk, "/store/packs/0000000000000001-cut.pack", []byte("cut short"), 0o644))
		r.start()
		var copyFailed atomic.Bool // after which the copier pauses
		mend := s.failOn(func(op crashfs.Op) bool {
			copying := op.Changes() && strings.Contains(op.Path, "/incoming/")
			copyFailed.CompareAndSwap(false, copying)
			return copying
		})
		record := r.origins[0].publishLocally("new", randomImage(1, 64<<10))
		eventually(t, "a copy fails", copyFailed.Load)
		mend()
		if r.collect(originclient.Retention{KeepLast: 2}); !s.hasData(record) {
			t.Error("gc went on without the image")
		}
	})
}
