package store

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"

	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestGCPassesAStalledPublisherOfAnotherProcessAndSparesItsPieces(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	origin := open(t, vfs.OS, dir)
	old, base, next := newImage("old", 0, 40, 1), newImage("base", 100, 120, 1), newImage("next", 0, 40, 4)
	must.Pass(t, errors.Join(old.publish(origin), base.publish(origin), origin.Remove("old", "base")))
	collect := func() Report { return must.Get(origin.Collect(t.Context(), freeRemoved(origin))) }

	publisher := open(t, vfs.OS, dir)
	finder := must.Get(publisher.NewKeepingFinder(t.Context()))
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
	must.Get(origin.content.try(exclusive))() // with no help from the publisher, which may be suspended
	if report := collect(); report.Freed == 0 || report.Rewritten == 0 {
		t.Errorf("gc reports %+v", report)
	}
	collect()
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
	must.Pass(t, origin.readKeepFiles(func(key) { t.Fatal("a dead publisher keeps a piece") }, nil))
	collect()
	if len(mustList(t, origin, incomingDir)) > 0 {
		t.Error("gc has left a dead publisher's file")
	}
}

func TestAPublisherOfAnotherProcessReliesOnNothingThatGCHasFreed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	origin, old := open(t, vfs.OS, dir), newImage("old", 0, 40, 1)
	must.Pass(t, old.publish(origin), origin.Remove("old"))
	finder := must.Get(open(t, vfs.OS, dir).NewKeepingFinder(t.Context()))
	defer finder.Close()
	kept, freed := contentOf(old.pieces[0]), contentOf(old.pieces[1])
	finder.Find(kept) // The pack is now open, and stays readable when it is deleted.
	must.Get(origin.Collect(t.Context(), freeRemoved(origin)))
	if finds := finder.Find(kept, freed); !finds[0].Held || finds[1].Held {
		t.Errorf("of a piece that was kept and one that was freed, it finds %+v", finds)
	}
}

// beforeKeeping acts when a KeepingFinder has found its first pieces, and has yet to tell gc.
type beforeKeeping struct {
	vfs.FS
	act func()
}

func (b beforeKeeping) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	if strings.HasSuffix(path, keepSuffix) && flag&os.O_CREATE != 0 {
		b.act()
	}
	return b.FS.OpenFile(path, flag, perm)
}

// N3212: the finder asked the piece table again where it had looked, and a table that was made anew no longer had those packs.
func TestAKeepingFinderNoticesADeletionBesideADamagedRun(t *testing.T) {
	dir, old := t.TempDir(), newLeafyImage("old", numbers(0, 24, 1)...)
	origin := must.Get(openWith(vfs.OS, dir, tinyLimits, true))
	defer origin.Close()
	must.Pass(t, old.publish(origin), origin.Remove("old"), settle(origin))
	publisher := open(t, vfs.OS, dir)
	publisher.fs = beforeKeeping{publisher.fs, func() {
		collect(t, origin)
		for _, name := range mustList(t, origin, tableDir) {
			overwrite(t, vfs.OS, origin.path(tableDir, name), nil)
		}
	}}
	finder := must.Get(publisher.NewKeepingFinder(t.Context()))
	defer finder.Close()
	if finder.Find(contentOf(old.pieces[0]))[0].Held {
		t.Error("a piece that gc has freed counts as held")
	} else if packBytes(t, origin) > 0 {
		t.Error("gc has not freed the image")
	}
}
