package disks

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAChangeWaitsForOthersLeasesButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all leases
		waits := func(socket string, writer int, want time.Duration) {
			t.Helper()
			began := time.Now()
			all.recall(socket, writer)
			if took := time.Since(began); took != want {
				t.Errorf("the change waited for %v, want %v", took, want)
			}
		}
		held := all.grant("a", 1)
		go func() { <-held.Recalled; time.Sleep(time.Second); held.End() }()
		waits("a", 1, 0)
		waits("b", 2, 0)
		go waits("a", 2, time.Second)
		waits("a", 2, time.Second)

		all.grant("a", 1) // to a holder that is stopped
		waits("a", 2, recallPatience)
		waits("a", 2, 0)
	})
}
