package origin

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/origin/replica"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func (r *rig) check() error {
	_, err := r.client(keys.Publisher).Check(r.t.Context(), func(int64, int64) {})
	return err
}

func (r *rig) awaitCheck() {
	eventually(r.t, "the check passes", func() bool { return r.check() == nil })
}

// The check owes an upload that was under way when it began, and none that began later. Otherwise steady uploads would fail it for ever.
func TestTheCheckOwesOnlyTheUploadsFromBeforeIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, earlier := range []bool{false, true} {
			r := newRig(t, 2)
			r.publish("rc", tinyImage)
			r.awaitCheck()
			bootable, resume, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
			begin := func() {
				go func() { ended <- r.publishEarly(0, func(store.Record, func()) { close(bootable); <-resume }) }()
				select {
				case <-bootable:
				case err := <-ended:
					ended <- err
				}
			}
			end := sync.OnceValue(func() error { close(resume); return <-ended })
			meanwhile := sync.OnceFunc(begin)
			if earlier {
				begin()
				if err := r.check(); err == nil || !strings.Contains(err.Error(), "lacks rc2") {
					t.Errorf("beside an unfinished upload, the check ended with %v", err)
				}
				meanwhile = func() { _ = end() } // which keeps its error
			}
			_, err := r.client(keys.Publisher).Check(t.Context(), func(int64, int64) { meanwhile() })
			meanwhile()
			must.Pass(t, end(), err)
		}
	})
}

// empty deletes what matches a pattern in an origin's folder.
func (s *site) empty(pattern string) {
	for _, path := range must.Get(filepath.Glob(filepath.Join(s.dir, pattern))) {
		must.Pass(s.rig.t, os.RemoveAll(path))
	}
}

// spoil damages every copy of the piece with which an image of random bytes ends.
func (r *rig) spoil(image []byte) {
	end := image[len(image)-64:]
	for _, s := range r.origins {
		for _, path := range s.packs() {
			file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
			if at := bytes.Index(must.Get(os.ReadFile(path)), end); at >= 0 {
				must.Get(file.WriteAt([]byte{^end[0]}, int64(at)))
			}
			must.Pass(r.t, file.Close())
		}
	}
}

func TestATornBackupIsNotCountedAsHeld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 2)
		r.publish("rc", randomImage(1, 1<<20))
		torn, other := r.origins[0], r.origins[1]
		other.stop()
		torn.stop()
		torn.empty("packs/*")
		torn.start()
		if all := must.Get(r.client(keys.Publisher, torn).List(t.Context())); len(all.Images) != 1 || len(all.Images[0].Origins) > 0 {
			t.Errorf("it lists %+v", all.Images)
		}
		other.start()
		if r.awaitCheck(); !torn.has("rc") {
			t.Error("the check passed before the repair")
		}
	})
}

func TestTheCheckReadsEveryOrigin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 2)
		r.publish("rc", randomImage(1, 1<<20))
		r.awaitCheck()
		r.origins[0].rot()
		var read int64
		_, err := r.client(keys.Node).Check(t.Context(), func(bytes, _ int64) { read = bytes })
		if must.Pass(t, err); !r.origins[0].has("rc") || read < 2<<20 {
			t.Errorf("it passed a rotten store, after %d bytes", read)
		}
		r.spoil(randomImage(1, 1<<20))
		wantRetry(t, r.check())
	})
}

func TestOneOriginUnderTwoAddressesCountsOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("rc", tinyImage)
		r.awaitCheck()
		addr := r.origins[0].addr
		host, port, _ := strings.Cut(addr, ":")
		twice := must.Get(originclient.NewClient([]string{addr, host + ":0" + port}, r.ring, keys.Publisher))
		defer twice.Close()
		if all, err := twice.Check(t.Context(), func(int64, int64) {}); err == nil || len(all.Images[0].Origins) != 1 {
			t.Errorf("the check gave %v, and %+v", err, all.Images)
		}
		if _, _, err := uploadTo(t.Context(), twice, 2, "next", tinyImage); err == nil {
			t.Error("one copy passed for two")
		}
	})
}

func TestTheCheckPutsTheCatalogueOnADiskThatWasEmptied(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 2)
		operator, emptied := r.client(keys.Publisher), r.origins[0]
		r.publish("old", tinyImage)
		r.publish("rc", randomImage(1, 4096))
		must.Get(operator.Tag(t.Context(), catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc"}}, 0))
		must.Get(operator.Remove(t.Context(), []string{"old"}))
		emptied.empty("*.json")
		emptied.empty("removed/*")
		r.awaitCheck()
		if image, err := emptied.folder().LookUp("latest"); err != nil || image.Name != "rc" {
			t.Errorf("the disk has %+v: %v", image, err)
		}
		if !catalog.Marked(emptied.disk, emptied.dir) {
			t.Error("the folder is not marked as the farm's")
		}
		_, err := emptied.store.Image("old")
		wantError(t, err, store.ErrRemoved)
	})
}

// N2890: the log that a running origin writes into its emptied folder is no copy, so the other origin's disk can be replaced next.
func TestAStoreThatWasEmptiedUnderItsOriginIsNotTakenForACopy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 2)
		operator, emptied, replaced := r.client(keys.Publisher), r.origins[0], r.origins[1]
		r.publish("rc", randomImage(1, 4096))
		must.Get(operator.Tag(t.Context(), catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc"}}, 0))
		emptied.empty("*")
		r.awaitCheck()
		replaced.stop()
		replaced.empty("*")
		emptied.stop()
		emptied.start()
		replaced.start()
		r.awaitCheck()
		if image, err := replaced.folder().LookUp("latest"); err != nil || image.Name != "rc" {
			t.Errorf("the new disk has %+v: %v", image, err)
		}
	})
}

func TestAnImageInUseIsCopiedAlthoughItHasNoRecord(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 2)
		record, h := r.publish("rc", randomImage(1, 1<<20)), r.joined(0)
		must.Pass(t, h.attach(t.Context(), "rc"))
		for _, s := range r.origins {
			s.heard("rc")
		}
		must.Get(r.client(keys.Publisher).Remove(t.Context(), []string{"rc"}))
		for _, s := range r.origins {
			s.stop()
			s.empty("images/*")
		}
		r.origins[0].empty("packs/*")
		r.origins[0].start()
		r.origins[1].start()
		if r.awaitCheck(); !r.origins[0].hasData(record) {
			t.Error("the check passed with one copy")
		}
	})
}

func TestACommitRestsOnNoUnreadPiece(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 2)
		image := randomImage(1, 1<<20)
		parent := r.publish("rc", image)
		commit := func(ctx context.Context, name string) error {
			u := must.Get(upload.Start(ctx, r.client(keys.Publisher), upload.Options{}))
			defer u.Close()
			_, err := u.Finish(ctx, store.Record{Name: name, Digest: parent.Digest, Size: parent.Size, Commit: true})
			return err
		}
		r.origins[1].rot()
		if must.Pass(t, commit(t.Context(), "first")); !r.origins[1].has("first") {
			t.Error("the commit rests on a damaged piece")
		}
		r.spoil(image)
		wantRetry(t, commit(t.Context(), "second"))
	})
}

func TestATagGoesOnlyToAnImageThatSomeOriginHasWhole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 1)
		image, torn := randomImage(1, 1<<20), r.origins[0]
		r.publish("rc", image)
		torn.stop()
		torn.empty("packs/*")
		torn.start()
		rollback := catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc"}}
		if _, err := r.client(keys.Publisher).Tag(t.Context(), rollback, 0); !errors.Is(err, store.ErrIncomplete) {
			t.Errorf("tagging an image with no pieces gave %v", err)
		}
		r.publish("rc", image)
		must.Get(r.client(keys.Publisher).Tag(t.Context(), rollback, 0))
	})
}

func TestALossIsCountedWhileAnotherImageIsMended(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 1)
		s, slow := r.origins[0], r.publish("slow", randomImage(1, 1<<20))
		ofSlow, lost := s.packs(), r.publish("lost", randomImage(2, 1<<20))
		config := s.replicaConfig(0)
		config.Others = func(func(string, *originclient.Client) bool) { <-s.Done() } // no mending ends
		stuck := replica.New(config)
		stuck.Start()
		<-stuck.Counted()
		for _, pack := range ofSlow {
			must.Pass(t, os.Remove(pack))
		}
		eventually(t, "the first loss is counted", func() bool { return !stuck.Whole(slow.Digest) })
		time.Sleep(100 * time.Millisecond) // for that census to end its counting; if it is later, the test only proves less
		s.empty("packs/*")
		eventually(t, "the second loss is counted", func() bool { return !stuck.Whole(lost.Digest) })
	})
}
