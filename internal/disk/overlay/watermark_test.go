package overlay

import (
	"errors"
	"sync/atomic"
	"testing"

	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestTheWatermarkTellsAnOverlayThatWentBackFromAWholeOne(t *testing.T) {
	idle := tiny
	idle.watermark = new(atomic.Int64)
	disk, h := created(t, 1), newHistory(blankDisk())
	d := stepwise(opened(t, disk, idle))
	defer d.Close()
	must.Pass(t, h.run(d, 1, 20), d.Flush())
	older := disk.Kill()
	must.Pass(t, h.run(d, 2, 20))
	whole := disk.Kill()
	whole.Remount()
	expectSectorsFrom(t, recovered(t, whole, inUse(idle)), h.latest())
	for _, files := range []vfs.FS{older, blindFS{older}} {
		if _, err := open(files, dir, image, diskSize, inUse(idle)); !errors.Is(err, errWentBack) {
			t.Fatalf("an older copy under a live guest gave %v", err)
		}
	}
	restored := opened(t, older, idle)
	if must.Pass(t, restored.Close()); !restored.WentBack() {
		t.Error("the loss went unnoticed")
	}
	must.Pass(t, opened(t, older, inUse(idle)).Close()) // for the next guest
}
