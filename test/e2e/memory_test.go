package e2e

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/node/memory"
	"swarmboot/test/must"
)

func TestANodeKeepsToItsMemoryUnderManyBusyDisks(t *testing.T) {
	t.Parallel()
	for _, budget := range []int64{128 * mib, 192 * mib} {
		t.Run(fmt.Sprint(budget/mib, "MiB"), func(t *testing.T) { readManyDisksWithin(t, budget) })
	}
}

func readManyDisksWithin(t *testing.T, budget int64) {
	const reads, request = 1024, 256 << 10
	disks := memory.Budget(budget).Disks()
	o := operatorOf(t, rig.Config{Hosts: 1, NodeFlags: []string{fmt.Sprintf("--memory=%dMiB", budget/mib)}}).up()
	data := o.publish("rc", "gen:256MiB")
	var clients []*nbd.Client
	for i := range disks {
		clients = append(clients, dial(t, o.run(fmt.Sprint("attach rc --vm vm", i))))
	}
	var readers sync.WaitGroup
	for i := range reads {
		readers.Go(func() {
			got := make([]byte, request)
			for round := range 3 {
				at := (i + 300*round) * request % len(data)
				if err := clients[i%disks].ReadAt(got, int64(at)); err != nil || !bytes.Equal(got, data[at:at+request]) {
					t.Errorf("the read at %d is wrong: %v", at, err)
				}
			}
		})
	}
	readers.Wait()
	usage, err := o.Hosts[0].Usage()
	must.Pass(t, err)
	t.Logf("the peak was %d MiB", usage.PeakRSS/mib)
	if usage.PeakRSS > budget {
		t.Error("that is over the budget")
	}
}
