package records

import (
	"log/slog"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
)

func TestAHintThatCouldNotBeSavedIsSavedLater(t *testing.T) {
	disk, log := crashfs.New(1), slog.New(slog.DiscardHandler)
	hint := OpenHint[int](disk, "/hint", log)
	defer hint.Close()
	disk.SetCapacity(1)
	hint.Update(func(int) int { return 7 })
	hint.Flush()
	disk.SetCapacity(1 << 20)
	hint.Flush()
	if saved := OpenHint[int](disk, "/hint", log).Get(); saved != 7 {
		t.Errorf("the file has %d", saved)
	}
}
