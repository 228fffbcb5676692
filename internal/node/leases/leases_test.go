package leases

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestAChangeWaitsForOthersLeasesAlsoAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stranger, forEver = 1 << 30, time.Minute
		all, disk, folder, server := new(Set), vfs.OS, t.TempDir(), process.Of(os.Getpid())
		waits := func(socket string, writer int, want time.Duration) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), forEver)
			defer cancel()
			began := time.Now()
			err := all.Recall(ctx, disk, socket, writer, func(nodeapi.Lease) {})
			if took := time.Since(began); took != want || (err != nil) != (want == forEver) {
				t.Errorf("the change waited for %v, want %v: %v", took, want, err)
			}
		}
		lease := func(mount uint64, number int64) nodeapi.Lease {
			return nodeapi.Lease{Socket: "a", Mount: mount, Number: number}
		}
		recalled := must.Get(all.Grant(disk, folder, lease(1, 1), server))
		go func() { <-recalled; time.Sleep(time.Second); must.Do(all.Release(disk, lease(1, 1))) }()
		waits("a", server.PID, 0)
		waits("b", stranger, 0)
		go waits("a", stranger, time.Second)
		waits("a", stranger, time.Second)

		must.Get(all.Grant(disk, folder, lease(1, 3), server))
		waits("a", stranger, forEver)
		synctest.Wait()
		all = new(Set)
		must.Pass(t, all.Load(disk, folder), all.Release(disk, lease(1, 2)), all.Release(disk, lease(2, 4)))
		waits("a", stranger, forEver)
		must.Pass(t, all.Release(disk, lease(1, 4)), all.Load(disk, folder))
		waits("a", stranger, 0)
	})
}
