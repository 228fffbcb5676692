package node

import (
	"testing"
	"time"
)

func TestAPauseAfterTheFirstSectorsDoesNotEndABoot(t *testing.T) {
	f := newFarm(t)
	f.publish("large", "", append(f.image, make([]byte, 62<<20)...))
	h := f.newHost()
	disk := h.attach("vm", "large")
	f.expect(disk, f.image[:512])
	b := h.node.allVMs()[0].boot
	time.Sleep(200 * time.Millisecond)
	if half := time.Since(b.guest.LastNewPiece()) / 2; b.over(half) {
		t.Error("the boot is over after one sector")
	}
	f.expect(disk, f.image)
	time.Sleep(200 * time.Millisecond)
	if half := time.Since(b.guest.LastNewPiece()) / 2; !b.over(min(half, time.Since(b.base.lastWait()))) {
		t.Error("the boot is not over after all of the data")
	}
}
