package node

import (
	"os"
	"path/filepath"
	"testing"

	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// The folder keeps its inode number, as the root of one ext4 volume has that of another.
func TestAnotherVolumeForTheVMsMakesAnotherHost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newFarm(t).newHost()
		h.attach("vm", "rc")
		id, vms := h.node.resolver.identity.State().ID, h.node.path("vms")
		h.restart()
		if h.node.resolver.identity.State().ID != id {
			t.Fatal("a restart made a new host")
		}
		must.Do(h.node.Close())
		for _, entry := range must.Get(os.ReadDir(vms)) {
			must.Do(os.RemoveAll(filepath.Join(vms, entry.Name())))
		}
		h.start()
		if h.node.resolver.identity.State().ID == id {
			t.Error("it would release the images of the first volume's disks")
		}
	})
}
