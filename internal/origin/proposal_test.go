package origin

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

// seed publishes into a store as if it belonged to no farm.
func (s *site) seed(name string, image []byte) store.Record {
	return must.Get(publish.Run(s.rig.t.Context(), publish.Config{Stream: bytes.NewReader(image), Name: name,
		To: func(ctx context.Context) (publish.Destination, error) { return publish.ToStore(ctx, s.disk, s.dir) }}))
}

func TestAPublishIntoAMembersStoreGoesThroughTheLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newFarm(t, 2, 1)
		s := r.origins[1]
		r.publishTagged("rc", numbered(1), "latest")
		r.publish("removed", numbered(2))
		must.Pass(t, r.remove("removed"))
		for name, image := range map[string][]byte{"rc": numbered(3), "removed": numbered(2), "latest": numbered(1)} {
			if _, err := s.tryLocally(name, image); err == nil || retry.Worthwhile(err) {
				t.Errorf("publishing %s gave %v", name, err)
			}
		}
		s.publishLocally("rc", numbered(1))
		record := s.publishLocally("new", numbered(3))
		s.stop()
		if bound, err := upload.Start(t.Context(), r.client(keys.Publisher), upload.Options{Least: 1}); err != nil {
			t.Error(err)
		} else {
			defer bound.Close()
			if image, err := bound.Image(t.Context(), "new"); err != nil || image != record.Bare() {
				t.Errorf("the other members have %+v (%v), and the publish gave %+v", image, err, record)
			}
		}
	})
}

func TestAPublishIntoAStoreWhoseFarmIsOutOfReachIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		s := r.origins[0]
		r.publish("rc", numbered(1))
		s.stop()
		_, err := s.tryLocally("new", numbered(2))
		wantRetry(t, err)
		s.peers = nil // the folder names the members too
		_, err = s.tryLocally("new", numbered(2))
		wantRetry(t, err)
		r.listPeers()
		s.disk = crashfs.New(2) // only the command names them
		_, err = s.tryLocally("rc", numbered(2))
		wantRetry(t, err)
		r.start()
		_, err = r.gives("new")
		wantError(t, err, originapi.ErrNotFound)
	})
}

func TestAPublishIntoAStoreWithNoMajorityIsUnknownAndARepeatSettlesIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 2)
		s := r.origins[0]
		r.publish("rc", numbered(1))
		r.origins[1].stop()
		_, err := s.tryLocally("new", numbered(2))
		wantUnknown(t, err)
		if image, err := r.gives("new"); err == nil {
			t.Errorf("a host could attach %s before the log has it", image)
		}
		r.start()
		s.publishLocally("new", numbered(2))
		r.awaitCopies("new")
	})
}

func TestALoneOriginGivesAProposalAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		h := r.joined(0)
		r.origins[0].publishLocally("rc", numbered(1))
		must.Pass(t, h.attach(t.Context(), "rc"))
		r.origins[0].publishLocally("taken", numbered(2))
		_, _, err := uploadToAll(t.Context(), r.client(keys.Publisher), "taken", numbered(3))
		wantError(t, err, originapi.ErrTaken)
	})
}

// N2720: a lookup that needed confirming said that such an image did not exist, which no job would retry.
func TestAProposalThatALoneOriginCannotLogIsNeitherConfirmedNorDenied(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, ctx, ref := newRig(t, 1), t.Context(), catalog.Ref{Name: "rc"}
		s, reader := r.origins[0], r.client(keys.Reader)
		r.publish("first", numbered(1))
		mend := s.failOn(writesLog)
		record := s.seed(ref.Name, numbered(2))
		_, err := reader.Resolve(ctx, ref)
		wantRetry(t, err)
		if image, err := reader.ResolveStale(ctx, ref); err != nil || image.Digest != record.Digest || !image.Unsure {
			t.Errorf("a lookup that may be stale gave %+v (%v)", image, err)
		}
		mend()
		eventually(t, "the name is confirmed", func() bool { _, err := reader.Resolve(ctx, ref); return err == nil })
	})
}

func TestAProposalThatConflictsIsSetAside(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publishTagged("rc", numbered(1), "latest")
		r.publishAndRemove("removed")
		emptied, want := r.origins[1], must.Get(r.origins[0].store.Image("rc"))
		h, member, newcomer := r.joined(1), r.client(keys.Node, emptied), r.client(keys.Node, emptied)
		eventually(t, "the host hears of the farm", func() bool { return h.identity.State().Farm != "" })
		member.SpeakFor(h.identity)
		emptied.stop()
		emptied.disk = crashfs.New(2)
		losers := []store.Record{emptied.seed("rc", numbered(2)), emptied.seed("latest", numbered(3)), emptied.seed("removed", numbered(4))}
		emptied.start()
		eventually(t, "it gives the farm's image, and never its own", func() bool {
			// A host that knows no farm gets the store's own image, unconfirmed, for as long as the other origin is slow to answer.
			image, err := newcomer.ResolveStale(t.Context(), catalog.Ref{Name: "rc"})
			if err == nil && !image.Unsure && image.Digest != want.Digest {
				t.Fatalf("it confirmed %+v", image)
			}
			image, err = member.ResolveStale(t.Context(), catalog.Ref{Name: "rc"})
			if err == nil && image.Digest != want.Digest {
				t.Fatalf("it gave %+v", image)
			}
			return err == nil
		})
		for _, loser := range losers {
			r.awaitCopies(catalog.Aside(loser).Name)
		}
		r.wantTag("latest", "rc")
		_, err := r.gives("removed")
		wantError(t, err, originapi.ErrRemoved)
		r.emptyTrash()
		for _, record := range append(losers, want) {
			r.wantData(record, true)
		}
	})
}

func TestANameThatFoundersHaveForDifferentBytesKeepsNeither(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := planFarm(t, 2, 0)
		records := []store.Record{r.origins[0].seed("rc", numbered(1)), r.origins[1].seed("rc", numbered(2))}
		r.start()
		_, err := r.gives("rc")
		wantError(t, err, originapi.ErrRemoved)
		r.emptyTrash()
		for _, record := range records {
			r.awaitCopies(catalog.Aside(record).Name)
			r.wantData(record, true)
		}
	})
}

func TestACommitIntoAStoreIsWithdrawnIfItsSyncFails(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		s, record := r.origins[0], r.publish("rc", numbered(1))
		s.stop()
		folder := must.Get(store.Open(s.disk, s.dir))
		defer folder.Close()
		s.disk.(*crashfs.FS).SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.SyncDir && strings.HasSuffix(op.Path, "/images") {
				return syscall.EIO
			}
			return nil
		})
		record.Name, record.Commit = "debug", true
		err := folder.Bind(record)
		if _, absent := folder.Image("debug"); err == nil || !errors.Is(absent, store.ErrNotFound) {
			t.Errorf("the commit gave %v, and its record %v", err, absent)
		}
	})
}
