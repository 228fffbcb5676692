package origin

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

// numbered is a small image that differs for each number.
func numbered(n int) []byte { return randomImage(byte(n), 4096) }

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
	collected, err := r.client(keys.Publisher).Collect(r.t.Context(), originclient.Retention{KeepLast: 1})
	must.Pass(r.t, err)
	return collected.Removed
}

// gives returns the name of the image that a word stands for.
func (r *rig) gives(word string) (string, error) {
	image, err := r.client(keys.Publisher).ResolveStale(r.t.Context(), catalog.Ref{Name: word})
	return image.Name, err
}

// wantTag fails unless a word stands for an image now.
func (r *rig) wantTag(word, want string) {
	r.t.Helper()
	if got, err := r.gives(word); err != nil || got != want {
		r.t.Fatalf("%s gives %q (%v), want %s", word, got, err, want)
	}
}

// awaitLatest waits until every member has applied a move of the tag latest.
func (r *rig) awaitLatest(image string) {
	for _, s := range r.members() {
		eventually(r.t, "a member has the move", func() bool { record, _ := s.catalog.LookUp("latest"); return record.Name == image })
	}
}

func (r *rig) awaitCopies(names ...string) {
	eventually(r.t, "every origin holds the images", func() bool {
		return !slices.ContainsFunc(r.origins, func(s *site) bool {
			return slices.ContainsFunc(names, func(name string) bool { return !s.catalog.Holds(name) })
		})
	})
}

// asCommit makes a publish end as a commit does.
type asCommit struct{ *upload.Upload }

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
			u, err := upload.Start(ctx, r.client(keys.Publisher), upload.Options{})
			return asCommit{u}, err
		}})
	return err
}

func TestAReleaseIntoAnEmptyStoreIsTheNewest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		for i, name := range []string{"rc1", "rc2", "rc3"} {
			r.publish(name, numbered(i))
		}
		emptied := r.origins[1]
		emptied.stop()
		emptied.disk = crashfs.New(1)
		emptied.seed("rc4", numbered(4))
		r.start()
		r.awaitCopies("rc1", "rc2", "rc3", "rc4")
		if removed := r.keepNewest(); !slices.Equal(removed, []string{"rc1", "rc2", "rc3"}) {
			t.Errorf("--keep-last 1 removed %v", removed)
		}
	})
}

func TestPublishingIntoAStoreObeysItsCatalogue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
		if again, err := s.tryLocally("rc1", numbered(1)); err != nil || again.Bare() != first || again.Publisher != "unlabelled-publisher" {
			t.Errorf("the same bytes again gave %+v, want %+v (%v)", again, first, err)
		}
	})
}

func TestAStoreDoesNotReuseAFreedImagesNumber(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.publish("rc1", numbered(1))
		freed := r.publish("rc2", numbered(2))
		must.Pass(t, r.remove("rc2"))
		r.keepNewest()
		r.origins[0].publishLocally("rc3", numbered(3))
		if next := must.Get(r.client(keys.Publisher).Resolve(t.Context(), catalog.Ref{Name: "rc3"})); next.Seq <= freed.Seq {
			t.Errorf("rc3 has the number %d, and rc2 had %d", next.Seq, freed.Seq)
		}
	})
}

func TestANameOutlastsItsRecord(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
			if _, _, err := uploadToAll(t.Context(), r.client(keys.Publisher), "rc", numbered(2)); err == nil {
				t.Errorf("the name took other bytes (served before: %v)", served)
			}
			must.Pass(t, r.remove("rc"))
		}
	})
}

func TestAnRmThatFailsHasNoEffectLater(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		s := r.origins[0]
		r.publish("rc", numbered(1))
		mend := s.failOn(writesLog)
		if err := r.remove("rc"); err == nil || errors.Is(err, originapi.ErrUnknown) {
			t.Fatalf("with no write, rm gave %v", err)
		}
		mend()
		must.Pass(t, r.tagLatest("rc", 0))
		s.restart()
		must.Get(r.gives("latest"))
	})
}

func TestGCWorksOnABackupWhoseTombstonesAreOlderThanItsCatalogue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	})
}

func TestOriginsFinishAPublishThatBrokeOffAfterItsName(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		mendFirst, mendSecond := r.origins[0].failOn(writesRecord), r.origins[1].failOn(writesRecord)
		_, _, err := uploadToAll(t.Context(), r.client(keys.Publisher), "rc", numbered(1))
		expectUnknown(t, err) // the entry is the commit point
		eventually(t, "the publish has ended", func() bool {
			record := must.Get(r.origins[0].catalog.Image("rc"))
			return !r.origins[0].offers(record) && !r.origins[1].offers(record)
		})
		if err := r.tagLatest("rc", 0); err == nil {
			t.Error("an image that no origin offers got a tag")
		}
		mendSecond()
		eventually(t, "one origin has finished it", func() bool { return r.origins[1].catalog.Holds("rc") })
		must.Pass(t, r.tagLatest("rc", 0))
		mendFirst()
	})
}

func TestNobodyAttachesACommitThatFailed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 2)
		r.publish("rc", numbered(1))
		var mend func()
		_, err := publish.Run(t.Context(), publish.Config{Stream: bytes.NewReader(numbered(2)), Name: "debug",
			To: func(ctx context.Context) (publish.Destination, error) {
				u, err := upload.Start(ctx, r.client(keys.Publisher), upload.Options{})
				mend = r.origins[1].failOn(writesLog)
				return asCommit{u}, err
			}})
		if err == nil || errors.Is(err, originapi.ErrUnknown) {
			t.Fatalf("with one of a pair unable to save, the commit gave %v", err)
		}
		mend()
		r.origins[0].restart()
		r.settle()
		r.publish("rc2", numbered(3))
		if _, err := r.gives("debug"); !errors.Is(err, store.ErrNotFound) {
			t.Errorf("looking it up: %v", err)
		}
		if err := r.tagLatest("debug", 0); err == nil {
			t.Error("it got a tag")
		}
		must.Pass(t, r.commit("debug", numbered(2)))
		must.Get(r.gives("debug"))
	})
}

func TestKeepLastSparesWhatACutOffHostMayHaveAttached(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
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
	})
}

func TestALoneOriginThatMayHaveLostItsTagsRemovesNothing(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		lose func(vfs.FS) error
		want string
	}{
		"a damaged log":   {func(disk vfs.FS) error { return vfs.ReplaceFile(disk, "/store/log.json", []byte("rot"), 0o666) }, "damaged"},
		"a missing state": {func(disk vfs.FS) error { return disk.Remove("/store/state.json") }, "damaged"},
		"neither file": {func(disk vfs.FS) error {
			return errors.Join(disk.Remove("/store/log.json"), disk.Remove("/store/state.json"))
		}, "--lost-history"},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, 1)
				s := r.origins[0]
				r.publishTagged("rc", numbered(1), "latest")
				eventually(t, "the folder is marked", func() bool { return catalog.Marked(s.disk, s.dir) })
				s.stop()
				must.Pass(t, c.lose(s.disk), s.disk.Remove("/store/log-copy/state.json"))
				if _, _, err := s.folder().Check(nil); err == nil {
					t.Error("verify would pass")
				}
				s.start()
				_, lookUp := r.gives("latest")
				_, _, reuse := uploadToAll(t.Context(), r.client(keys.Publisher), "latest", numbered(2))
				for _, err := range []error{lookUp, reuse, r.remove("rc"), s.Ready()} {
					wantWords(t, err, c.want)
				}
				must.Pass(t, r.joined(0).attach(t.Context(), "rc"))

				s.stop() // with no backup, the way out is to begin the log again from the store
				_, _ = s.disk.Remove("/store/log.json"), s.disk.Remove("/store/state.json")
				r.start()
				must.Pass(t, r.client(keys.Publisher).Pardon(t.Context()), r.tagLatest("rc", 0))
				r.wantTag("latest", "rc")
			})
		})
	}
}

func TestALostLogHidesNoCommit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		must.Pass(t, r.commit("kept", numbered(1)))
		r.collect(originclient.Retention{}) // by then the folders are marked
		farm := r.origins[0].catalog.Farm()
		r.stop()
		for _, s := range r.origins {
			must.Pass(t, s.disk.Remove("/store/log.json"), s.disk.Remove("/store/state.json"))
		}
		r.start()
		must.Pass(t, r.client(keys.Publisher).Pardon(t.Context()))
		if image := must.Get(r.client(keys.Publisher).Resolve(t.Context(), catalog.Ref{Name: "kept"})); !image.Commit || image.Unsure {
			t.Errorf("the commit is now %+v", image)
		}
		if now := r.origins[0].catalog.Farm(); now != farm {
			t.Errorf("the farm %q has become %q, and would refuse its own backups", farm, now)
		}
	})
}
