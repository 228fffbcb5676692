package node

import (
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestAGuestThatOutlivesItsFileSystemDoesNotGetTheDiskBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		c.config.SharedMemory = "" // a watermark would show when nothing is lost
		c.restart()
		disk := must.Get(c.node.disks.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc"}))
		guest := must.Get(nbd.Dial(t.Context(), disk.URI))
		defer guest.Close()
		must.Pass(t, guest.WriteAt(make([]byte, 1<<16), 0))
		files := c.files.Kill()
		for range 10 {
			c.restartOn(files.CrashAlone(), nil)
			if disk := must.Get(c.Disk(t.Context(), "vm")); disk.URI != "" {
				t.Fatalf("the disk is served: %+v", disk)
			}
		}
		c.restartOn(files.Crash(), nil)
		if disk := must.Get(c.Disk(t.Context(), "vm")); disk.URI == "" {
			t.Fatalf("after a power loss, the disk is refused: %+v", disk)
		}
	})
}
