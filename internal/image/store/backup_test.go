package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// A name can be bound until the catalogue has been copied, so its packs must be listed afterwards, with no collection in between.
func TestABackupListsThePacksLastAndKeepsCollectionsAway(t *testing.T) {
	b := NewBackup(t.TempDir(), filepath.Join(t.TempDir(), "copy"), "")
	addPack := func(name string) error { return os.WriteFile(b.from.path(packsDir, name), []byte(name), 0o644) }
	must.Pass(t, b.from.prepare(), addPack("collected.pack"), addPack("early.pack"))
	must.Pass(t, b.Take(t.Context(), func() error {
		if !b.from.content.isHeld() {
			if _, err := b.from.content.try(exclusive); errors.Is(err, errBusy) {
				return errors.Join(addPack("late.pack"), os.Remove(b.from.path(packsDir, "collected.pack")))
			}
		}
		return errors.New("publishes should go on, and collections should wait")
	}))
	if packs := must.Get(b.to.list(packsDir)); !slices.Equal(packs, []string{"early.pack", "late.pack"}) {
		t.Errorf("the copy has %v", packs)
	}
}

func TestABackupSharesTheSavedRunsAndTrustsNoStamp(t *testing.T) {
	dir, earlier, later := t.TempDir(), filepath.Join(t.TempDir(), "1"), filepath.Join(t.TempDir(), "2")
	s, m := must.Get(openWith(vfs.OS, dir, tinyLimits, true)), newLeafyImage("a", numbers(0, 24, 1)...)
	defer s.Close()
	must.Pass(t, m.publish(s), settle(s), NewBackup(dir, earlier).Take(t.Context(), func() error { return nil }))
	b := NewBackup(dir, later, earlier)
	must.Pass(t, b.Take(t.Context(), func() error { return nil }))
	restored := open(t, vfs.OS, later)
	runs := restored.recent().runs
	if files := mustList(t, restored, tableDir); len(runs) != 1 || runs[0].saved == nil || len(files) != 1 || b.Copied.Load() >= blockBytes {
		t.Errorf("it has %d runs and the files %v, and %d bytes were copied", len(runs), files, b.Copied.Load())
	}
	m.mustBeWhole(t, restored)
}
