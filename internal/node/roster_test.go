package node

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/bubble"
)

func savedPeers(disk vfs.FS, path string) int {
	saved, _ := statefile.Read[[]grid.Member](disk, path, 1)
	return len(saved)
}

func TestARunningHostSavesItsRoster(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.newHost()
		h := f.newHost()
		eventually(t, "it saves the roster", func() bool { return savedPeers(vfs.OS, h.node.path("roster.json")) == 2 })
	})
}

// The clock stands still, so no save comes from a hint's usual delay.
func TestAHostSavesItsFirstPeersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		n := &Node{roster: records.OpenHint[[]grid.Member](disk, "/roster", slog.New(slog.DiscardHandler))}
		defer n.roster.Close()
		for hosts := 1; hosts <= 400; hosts++ {
			n.saveRoster(make([]grid.Member, hosts))
			synctest.Wait()
			if saved := savedPeers(disk, "/roster"); 5*saved < 4*hosts {
				t.Fatalf("a host that is killed now would know %d hosts of %d", saved, hosts)
			}
		}
	})
}
