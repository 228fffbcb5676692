package identity

import (
	"errors"
	"testing"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/vfs/crashfs"
)

func TestOnlyAnAcceptedLossUndoesARemovalOnAHost(t *testing.T) {
	l := hostOn(crashfs.New(1), "h:1")
	removed := func(name string) bool {
		l.Revive(name)
		return errors.Is(l.Take(recordOf(name)), store.ErrRemoved)
	}
	l.Welcome(catalog.Receipt{Farm: "farm"})
	l.Refuse([]string{"lost", "repeated"})
	if !removed("lost") {
		t.Error("a name came back with no loss")
	}
	l.Welcome(catalog.Receipt{Farm: "farm", Pardons: 1})
	l.Refuse([]string{"repeated", "later"})
	if removed("lost") || !removed("repeated") || !removed("later") {
		t.Errorf("the host refuses %v", l.State().Removed)
	}
}
