package faults

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
)

// Eight disks are copied at once, each over four connections. Half of the clients are slow to take their replies.
func TestDeepQueuesOnLittleMemory(t *testing.T) {
	t.Parallel()
	const size, disks, connections, queue = 256 * mib, 8, 4, 8
	for budget, mostRSS := range map[int64]int64{128 * mib: 256 * mib, 256 * mib: 282 * mib} { // as docs/memory.md allows
		t.Run(fmt.Sprint(budget/mib, "MiB"), func(t *testing.T) {
			f := newFarm(t, fmt.Sprint("gen:", size), rig.Config{Hosts: 1, NodeFlags: []string{fmt.Sprint("--memory=", budget)}})
			f.up()
			host := f.Hosts[0]
			var readers errgroup.Group
			for vm := range disks {
				uri, err := host.Attach(t.Context(), f.name, fmt.Sprint("vm", vm))
				if f.must(err); vm%2 == 1 {
					uri = rigtest.Sluggish(t, uri)
				}
				var clients [connections]*nbd.Client
				for i := range clients {
					clients[i], err = nbd.Dial(t.Context(), uri)
					f.must(err)
					defer clients[i].Close()
				}
				const share = size / connections / queue
				for i := range int64(connections * queue) {
					readers.Go(func() error { return f.compare(clients[i%connections], i*share, (i+1)*share) })
				}
			}
			f.must(readers.Wait())
			usage, err := host.Usage()
			f.must(err)
			decoded := f.status(host).Decoded
			if t.Logf("%d MiB at the peak; decoded: %+v", usage.PeakRSS/mib, decoded); usage.PeakRSS > mostRSS || decoded.Decoded < decoded.Bytes+64*mib {
				t.Errorf("want at most %d MiB, and 64 MiB or more evicted", mostRSS/mib)
			}
		})
	}
}
