package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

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
