package leases

import (
	"os"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
)

func TestALeaseBindsUntilItsFileSystemIsKnownToHaveGone(t *testing.T) {
	devices, _ := os.ReadDir(superblocks)
	if len(devices) == 0 {
		t.Skip("/sys shows no devices")
	}
	// The folder of them all stands in for a file's, since it never goes.
	const living, gone = ".", "0:0"
	dead := process.ID{Boot: process.Boot(), PID: 1 << 30}
	for _, c := range []struct {
		name, device string
		superblock   uint64
		want         bool
	}{
		{"it outlives its server", living, superblockOf(living), true},
		{"it was hidden at the grant", living, 0, true},
		{"its number is unknown", "", superblockOf(""), true},
		{"another has its number", living, superblockOf(living) + 1, false},
		{"it has gone", gone, 1, false},
	} {
		l := lease{Lease: nodeapi.Lease{Device: c.device}, Server: dead, Superblock: c.superblock}
		if got := l.binds(); got != c.want {
			t.Errorf("%s: binds = %v", c.name, got)
		}
	}
}
