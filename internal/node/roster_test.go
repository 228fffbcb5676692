package node

import (
	"testing"
	"time"

	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/grid"
)

// Each try is a new host, so that one slow write does not decide.
func TestAHostSavesItsFirstPeersAtOnce(t *testing.T) {
	f := newFarm(t)
	f.newHost()
	for hosts := 2; hosts < 6; hosts++ {
		began, h := time.Now(), f.newHost()
		eventually(t, "it saves the roster", func() bool {
			saved, _ := statefile.Read[[]grid.Member](vfs.OS, h.node.path("roster.json"), 1)
			return len(saved) == hosts
		})
		if time.Since(began) < 2*time.Second { // a hint's usual delay
			return
		}
	}
	t.Error("a host that is killed in its first seconds would know no peer")
}
