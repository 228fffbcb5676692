package origin

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

// numbered is a small image that differs for each number.
func numbered(n int) []byte { return randomImage(byte(n), 4096) }

// failOn makes the operations that fails picks return EIO, until the origin restarts or mend is called.
func (s *site) failOn(fails func(crashfs.Op) bool) (mend func()) {
	disk := s.disk.(*crashfs.FS)
	disk.SetHook(func(op crashfs.Op) error {
		if fails(op) {
			return syscall.EIO
		}
		return nil
	})
	return func() { disk.SetHook(func(crashfs.Op) error { return nil }) }
}

func writesCatalogue(op crashfs.Op) bool {
	return op.Kind == crashfs.Create && strings.Contains(op.Path, "catalog.json")
}

func writesRecord(op crashfs.Op) bool { return op.Kind == crashfs.Link }

func (r *rig) tagLatest(image string, least int) error {
	_, err := r.client(keys.Publisher).Tag(r.t.Context(), catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: image}}, least)
	return err
}

func (r *rig) remove(name string) error {
	_, err := r.client(keys.Publisher).Remove(r.t.Context(), []string{name})
	return err
}

func (r *rig) keepNewest() []string {
	r.t.Helper()
	collected, err := r.client(keys.Publisher).Collect(r.t.Context(), originapi.Retention{KeepLast: 1})
	must.Pass(r.t, err)
	return collected.Removed
}

// gives returns the name of the image that a word stands for.
func (r *rig) gives(word string) (string, error) {
	image, err := r.client(keys.Publisher).Resolve(r.t.Context(), catalog.Ref{Name: word})
	return image.Name, err
}

func (r *rig) awaitCopies(names ...string) {
	eventually(r.t, "every origin holds the images", func() bool {
		return !slices.ContainsFunc(r.origins, func(s *site) bool {
			return slices.ContainsFunc(names, func(name string) bool { return !s.catalog.Holds(name) })
		})
	})
}

// asCommit makes a publish end as a commit does.
type asCommit struct{ *originapi.Upload }

func (c asCommit) Finish(ctx context.Context, r store.Record) (store.Record, error) {
	r.Commit = true
	return c.Upload.Finish(ctx, r)
}

func (r *rig) commit(name string, image []byte) error {
	return r.commitUntil(r.t.Context(), name, image)
}

func (r *rig) commitUntil(ctx context.Context, name string, image []byte) error {
	_, err := publish.Run(ctx, publish.Config{Stream: bytes.NewReader(image), Name: name,
		To: func(ctx context.Context) (publish.Destination, error) {
			u, err := r.client(keys.Publisher).Upload(ctx, 0)
			return asCommit{u}, err
		}})
	return err
}

func TestAReleaseIntoAnEmptyStoreIsTheNewest(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	for i, name := range []string{"rc1", "rc2", "rc3"} {
		r.publish(name, numbered(i))
	}
	emptied := r.origins[1]
	emptied.stop()
	emptied.disk = crashfs.New(1)
	emptied.publishLocally("rc4", numbered(4))
	emptied.start()
	r.awaitCopies("rc1", "rc2", "rc3", "rc4")
	if removed := r.keepNewest(); !slices.Equal(removed, []string{"rc1", "rc2"}) { // nothing shows that rc4 came after rc3
		t.Errorf("--keep-last 1 removed %v", removed)
	}
	r.publish("rc5", numbered(5))
	if removed := r.keepNewest(); !slices.Equal(removed, []string{"rc3", "rc4"}) {
		t.Errorf("after the next release it removed %v", removed)
	}
}

func TestPublishingIntoAStoreObeysItsCatalogue(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	s, first := r.origins[0], r.publish("rc1", numbered(1))
	must.Pass(t, r.tagLatest("rc1", 0))
	s.stop()
	must.Pass(t, s.disk.Remove("/store/images/rc1.json")) // as on an origin that has yet to copy it
	for _, word := range []string{"rc1", "latest"} {
		if _, err := s.tryLocally(word, numbered(2)); !errors.Is(err, store.ErrTaken) {
			t.Errorf("other bytes as %s: %v", word, err)
		}
	}
	if again, err := s.tryLocally("rc1", numbered(1)); err != nil || again != first {
		t.Errorf("the same bytes again gave %+v, want %+v (%v)", again, first, err)
	}
}

func TestAStoreDoesNotReuseAFreedImagesNumber(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.publish("rc1", numbered(1))
	freed := r.publish("rc2", numbered(2))
	must.Pass(t, r.remove("rc2"))
	r.keepNewest()
	if next := r.origins[0].publishLocally("rc3", numbered(3)); next.Seq <= freed.Seq {
		t.Errorf("rc3 has the number %d, and rc2 had %d", next.Seq, freed.Seq)
	}
}

func TestANameOutlastsItsRecord(t *testing.T) {
	t.Parallel()
	for _, served := range []bool{true, false} {
		r := newRig(t, 1)
		s := r.origins[0]
		if !served {
			s.stop()
		}
		s.publishLocally("rc", numbered(1))
		if served {
			must.Get(r.gives("rc"))
		}
		s.stop()
		must.Pass(t, vfs.ReplaceFile(s.disk, "/store/images/rc.json", []byte("rot"), 0o666))
		s.start()
		if _, _, err := upload(t.Context(), r.client(keys.Publisher), "rc", numbered(2)); err == nil {
			t.Errorf("the name took other bytes (served before: %v)", served)
		}
		must.Pass(t, r.remove("rc"))
	}
}

func TestAnRmThatFailsHasNoEffectLater(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	s := r.origins[0]
	r.publish("rc", numbered(1))
	mend := s.failOn(writesCatalogue)
	if err := r.remove("rc"); err == nil {
		t.Fatal("rm succeeded with no write")
	}
	mend()
	must.Pass(t, r.tagLatest("rc", 0))
	s.restart()
	must.Get(r.gives("latest"))
}

func TestAnImageIsNotTaggedWhileAnOriginThatIsAwayMayHaveRemovedIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	decider, other := r.origins[0], r.origins[1]
	r.publish("rc", numbered(1))
	var removed atomic.Bool // from then on the other takes no change
	decider.failOn(func(op crashfs.Op) bool {
		if op.Kind == crashfs.Create && strings.Contains(op.Path, "removed/rc") {
			removed.Store(true)
		}
		return false
	})
	mend := other.failOn(func(op crashfs.Op) bool { return removed.Load() && op.Kind == crashfs.Create })
	if err := r.remove("rc"); err == nil {
		t.Fatal("rm succeeded on one origin")
	}
	decider.stop()
	mend()
	if err := r.tagLatest("rc", 1); err == nil {
		t.Error("the image got a tag, and goes when the first origin returns")
	}
}

func TestGCWorksOnABackupWhoseTombstonesAreOlderThanItsCatalogue(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	s := r.origins[0]
	r.publish("rc1", numbered(1))
	r.publish("rc2", numbered(2))
	record := must.Get(vfs.ReadFile(s.disk, "/store/images/rc1.json"))
	r.keepNewest()
	s.stop()
	must.Pass(t, errors.Join(s.disk.Remove("/store/removed/rc1"), vfs.ReplaceFile(s.disk, "/store/images/rc1.json", record, 0o666)))
	s.start()
	if r.keepNewest(); s.catalog.Holds("rc1") {
		t.Error("the removed image stays")
	}
}

func TestOriginsFinishAPublishThatBrokeOffAfterItsName(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	mendFirst, mendSecond := r.origins[0].failOn(writesRecord), r.origins[1].failOn(writesRecord)
	if _, _, err := upload(t.Context(), r.client(keys.Publisher), "rc", numbered(1)); err == nil {
		t.Fatal("the publish succeeded with no record")
	}
	if err := r.tagLatest("rc", 0); err == nil {
		t.Error("an image that no origin offers got a tag")
	}
	mendSecond()
	eventually(t, "one origin has finished it", func() bool { return r.origins[1].catalog.Holds("rc") })
	must.Pass(t, r.tagLatest("rc", 0))
	mendFirst()
}

func TestNobodyAttachesACommitThatFailed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	r.publish("rc", numbered(1))
	mend := r.origins[1].failOn(writesRecord)
	if err := r.commit("debug", numbered(2)); err == nil {
		t.Fatal("the commit succeeded on one origin")
	}
	mend()
	r.awaitCopies("debug")
	r.origins[0].restart()
	r.publish("rc2", numbered(3))
	if _, err := r.gives("debug"); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("looking it up: %v", err)
	}
	if err := r.tagLatest("debug", 0); err == nil {
		t.Error("it got a tag")
	}
	must.Pass(t, r.commit("debug", numbered(2)))
	must.Get(r.gives("debug"))
}

func TestOneOriginIsEnoughBesideOneWhoseDiskFails(t *testing.T) {
	t.Parallel()
	for sick := range 2 {
		for _, fails := range []func(crashfs.Op) bool{crashfs.Op.Changes, writesCatalogue, writesRecord,
			func(op crashfs.Op) bool { return op.Kind == crashfs.Write && strings.Contains(op.Path, ".pack") }} {
			r := newRig(t, 2)
			r.publish("good", numbered(1))
			mend := r.origins[sick].failOn(fails)
			must.Pass(t, r.tagLatest("good", 1))
			_, _, err := uploadTo(t.Context(), r.client(keys.Publisher), 1, "next", randomImage(2, 8<<20))
			must.Pass(t, errors.Join(err, r.tagLatest("next", 1)))
			if got := must.Get(r.gives("latest")); got != "next" {
				t.Errorf("the tag gives %s", got)
			}
			mend()
		}
	}
}

func TestKeepLastSparesWhatACutOffHostMayHaveAttached(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	r := newRig(t, 2)
	r.publish("rc1", numbered(1))
	r.publish("rc2", numbered(2))
	r.joined(0, r.origins[1]) // one origin's word for a host is enough
	disk := crashfs.New(1)
	h := r.hostOn(disk, 1)
	h.await(t, 2, 0)
	h.leave()
	if removed := r.keepNewest(); len(removed) > 0 {
		t.Fatalf("--keep-last removed %v with no word from a host", removed)
	}
	r.hostOn(disk, 1).await(t, 2, 0)
	if removed := r.keepNewest(); !slices.Equal(removed, []string{"rc1"}) {
		t.Errorf("once all hosts answer, it removed %v", removed)
	}
}

func TestAnOriginThatMayHaveLostItsTagsRemovesNothing(t *testing.T) {
	t.Parallel()
	loseTags(t, func(disk vfs.FS, path string) error { return vfs.ReplaceFile(disk, path, []byte("rot"), 0o666) })
	loseTags(t, vfs.FS.Remove)
}

func loseTags(t *testing.T, lose func(disk vfs.FS, path string) error) {
	r := newRig(t, 1)
	s := r.origins[0]
	r.publish("rc", numbered(1))
	must.Pass(t, r.tagLatest("rc", 0))
	s.stop()
	must.Pass(t, lose(s.disk, "/store/catalog.json"))
	if _, _, err := (catalog.Saved{FS: s.disk, Dir: s.dir}).Check(); err == nil {
		t.Error("verify would pass")
	}
	s.start()
	_, lookUp := r.gives("latest")
	_, _, reuse := upload(t.Context(), r.client(keys.Publisher), "latest", numbered(2))
	for _, err := range []error{lookUp, reuse, r.remove("rc")} {
		if err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Errorf("got %v, want word of the damage", err)
		}
	}
	must.Pass(t, r.tagLatest("rc", 0))
	must.Get(r.gives("latest"))
}

func TestALostCatalogueNeitherSharesNorHidesACommit(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	must.Pass(t, r.commit("kept", numbered(1)))
	mend := r.origins[1].failOn(writesRecord)
	if err := r.commit("failed", numbered(2)); err == nil {
		t.Fatal("the commit succeeded on one origin")
	}
	mend()
	for _, s := range r.origins {
		s.stop()
		must.Pass(t, s.disk.Remove("/store/catalog.json"))
	}
	for _, s := range r.origins {
		s.start()
		must.Pass(t, s.disk.Remove("/store/catalog.json.damaged"))
	}
	r.publish("rc", numbered(3))
	must.Get(r.gives("kept"))
	if _, err := r.gives("failed"); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("looking up the failed commit: %v", err)
	}
}

func TestACommitThatFailedUnmarkedIsNotRepeated(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	s, record := r.origins[0], r.publish("rc", numbered(1))
	record.Name, record.Commit = "debug", true
	must.Get(s.catalog.Bind(t.Context(), catalog.Quorum{Min: 1}, record)) // as the third release did
	if _, err := s.catalog.Begin(t.Context(), catalog.Quorum{Min: 1}, record); err == nil {
		t.Error("the repeat has begun, and hosts could attach it before it succeeds")
	}
}

func TestAPublishIntoAnEmptyStoreAsksTheOrigins(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	r.publish("rc", numbered(1))
	r.publish("removed", numbered(2))
	must.Pass(t, r.tagLatest("rc", 0), r.remove("removed"))
	r.origins[1].stop()
	into := func(name string, image []byte) error {
		saved := catalog.Saved{FS: crashfs.New(1), Dir: "/store"}
		_, err := publish.Run(t.Context(), publish.Config{Stream: bytes.NewReader(image), Name: name,
			To: func(ctx context.Context) (publish.Destination, error) {
				return publish.ToFarmStore(ctx, saved.FS, saved.Dir, r.client(keys.Origin).AskBeside(ctx, saved, name))
			}})
		return err
	}
	for name, image := range map[string][]byte{"rc": numbered(3), "removed": numbered(2), "latest": numbered(1)} {
		if err := into(name, image); err == nil || retry.Worthwhile(err) {
			t.Errorf("publishing %s gave %v", name, err)
		}
	}
	must.Pass(t, into("rc", numbered(1)), into("new", numbered(3)))

	r.origins[0].restart() // it now gives hosts no tag
	if err := into("latest", numbered(3)); err == nil || retry.Worthwhile(err) {
		t.Errorf("beside an unsure origin, publishing under a tag's word gave %v", err)
	}
	must.Pass(t, into("new", numbered(3)))
}

func TestAPublishIntoAStoreRemembersWhatAnOriginHasSaid(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	want := r.publish("rc", numbered(1))
	names := r.client(keys.Origin).AskBeside(t.Context(), catalog.Saved{FS: crashfs.New(1), Dir: "/store"}, "rc")
	must.Get(names.LookUp("rc"))
	r.origins[0].stop()
	if got, err := names.LookUp("rc"); err != nil || got.Digest != want.Digest {
		t.Errorf("once the origin is silent, the name stands for %s (%v)", got.Digest, err)
	}
}
