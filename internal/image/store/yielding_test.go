package store

import (
	"errors"
	"os"
	"testing"
	"time"

	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

func TestGCPassesAStalledPublisherOfAnotherProcessAndSparesItsPieces(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	origin := open(t, vfs.OS, dir)
	old, base, next := newImage("old", 0, 40, 1), newImage("base", 100, 120, 1), newImage("next", 0, 40, 4)
	must.Pass(t, errors.Join(old.publish(origin), base.publish(origin), origin.Remove("old", "base")))
	collectSoon := func() (report Report) {
		t.Helper()
		poll.Wait{Limit: time.Minute, Every: 10 * time.Millisecond}.Until(t, "gc gets its turn", func() bool {
			var err error
			report, err = origin.Collect(t.Context(), freeRemoved(origin))
			if !errors.Is(err, ErrPublishing) {
				must.Pass(t, err)
			}
			return err == nil
		})
		return report
	}

	publisher := open(t, vfs.OS, dir)
	finder := must.Get(publisher.NewYieldingFinder(t.Context()))
	findAll := func() {
		t.Helper()
		for _, stored := range next.pieces[:len(next.pieces)-1] {
			if !finder.Find(contentOf(stored))[0].Held {
				t.Fatal("a piece that the publisher relies on is not held")
			}
		}
	}
	findAll()
	finder.Keep(base.Digest)
	if report := collectSoon(); report.Freed == 0 || report.Rewritten == 0 {
		t.Errorf("gc reports %+v", report)
	}
	collectSoon()
	findAll() // in their new packs
	base.mustBeReadable(t, origin)

	must.Pass(t, finder.Hold())
	if _, err := origin.content.try(exclusive); !errors.Is(err, errBusy) {
		t.Errorf("the store is not pinned for the binding: %v", err)
	}
	kept := origin.path(incomingDir, mustList(t, origin, incomingDir)[0])
	list := must.Get(os.ReadFile(kept))
	finder.Close()
	if left := mustList(t, origin, incomingDir); len(left) > 0 {
		t.Errorf("the publisher has left %v", left)
	}
	must.Pass(t, os.WriteFile(kept, list, 0o600)) // as after a kill
	must.Pass(t, origin.readKeepFiles(func(key) { t.Fatal("a dead publisher keeps a piece") }))
	collectSoon()
	if len(mustList(t, origin, incomingDir)) > 0 {
		t.Error("gc has left a dead publisher's file")
	}
}
