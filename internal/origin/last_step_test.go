package origin

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// commitAndLose starts a commit of the name debug, and stops an origin while the first one saves the last step.
func (r *rig) commitAndLose(ctx context.Context, lost *site) (ended <-chan error) {
	r.publish("rc", numbered(1))
	first, saving, saved, result := r.origins[0], make(chan struct{}), make(chan struct{}), make(chan error, 1)
	disk, stall := first.disk.(*crashfs.FS), sync.OnceFunc(func() { close(saving); <-saved })
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.SyncDir && op.Path == first.dir {
			text, _ := vfs.ReadFile(disk, first.dir+"/catalog.json")
			if strings.Contains(string(text), `"debug"`) && !strings.Contains(string(text), `"unfinished"`) {
				stall()
			}
		}
		return nil
	})
	go func() { result <- r.commitUntil(ctx, "debug", numbered(2)) }()
	<-saving
	lost.Origin.stop() // it calls nobody from now on
	_ = lost.server.Close()
	close(saved)
	lost.stop()
	return result
}

func TestACommitOutlastsAnOriginThatIsLostAtItsLastStep(t *testing.T) {
	t.Parallel()
	for lost, name := range []string{"the deciding one", "the other"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 2)
			ended := r.commitAndLose(t.Context(), r.origins[lost])
			select {
			case err := <-ended:
				t.Fatalf("while only one origin could know, the commit gave %v", err)
			case <-time.After(500 * time.Millisecond):
			}
			r.origins[lost].start()
			must.Pass(t, <-ended)
			for _, s := range r.origins {
				must.Get(s.catalog.Resolve("debug", nil))
			}
		})
	}
}

func TestACommitThatIsInterruptedInDoubtSaysSo(t *testing.T) {
	t.Parallel()
	for lost := range 2 {
		r := newRig(t, 2)
		ctx, interrupt := context.WithCancel(t.Context())
		ended := r.commitAndLose(ctx, r.origins[lost])
		interrupt()
		if err := <-ended; !errors.Is(err, originapi.ErrMayBeShared) || !retry.Worthwhile(err) {
			t.Errorf("without origin %d, it gave %v", lost, err)
		}
	}
}

func TestACommitIntoAStoreIsWithdrawnIfItsSyncFails(t *testing.T) {
	t.Parallel()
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
}

func TestACommitCountsOnlyTheCopiesThatHaveItsLastStep(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	r.publish("rc", numbered(1))
	other := r.origins[1]
	other.failOn(func(op crashfs.Op) bool {
		if !writesCatalogue(op) {
			return false
		}
		_, err := other.store.Image("debug") // it has the record before the last step
		return err == nil
	})
	u := must.Get(r.client(keys.Publisher).Upload(t.Context(), 1))
	must.Get(publish.Run(t.Context(), publish.Config{Stream: bytes.NewReader(numbered(2)), Name: "debug",
		To: func(context.Context) (publish.Destination, error) { return asCommit{u}, nil }}))
	if copies, _ := u.Copies(); copies != 1 || !other.catalog.Unfinished(store.Record{Name: "debug"}) {
		t.Errorf("it reports %d copies", copies)
	}
}
