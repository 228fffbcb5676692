package faults

import (
	"bytes"
	"fmt"
	"sync/atomic"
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
	for _, budget := range []int64{128 * mib, 256 * mib} {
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
			if t.Logf("%d MiB at the peak; decoded: %+v", usage.PeakRSS/mib, decoded); usage.PeakRSS > budget || decoded.Decoded < decoded.Bytes+64*mib {
				t.Errorf("want at most %d MiB, and 64 MiB or more evicted", budget/mib)
			}
		})
	}
}

// A node with memory to spare passes a reply's pages to the socket by reference. Here the client takes only the start of
// such a reply, and the rest once another guest has pushed everything out of the node's memory.
func TestAnUnreadReplyOutlastsItsPiecesEviction(t *testing.T) {
	t.Parallel()
	const size, offset, length = 256 * mib, 64 * mib, 128 << 10
	f := newFarm(t, fmt.Sprint("gen:", size), rig.Config{Hosts: 1, NodeFlags: []string{noFill, fmt.Sprint("--memory=", 128*mib)}})
	f.up()
	host := f.Hosts[0]
	scanner := f.attach(host, "scanner")
	uri, err := host.Attach(t.Context(), f.name, "slow")
	f.must(err)
	var stall atomic.Bool
	scanned := make(chan error, 1)
	slow, err := nbd.Dial(t.Context(), rigtest.InFits(t, uri, 4<<10, func() {
		if stall.Swap(false) {
			scanned <- f.compare(scanner, 0, size)
		}
	}))
	f.must(err)
	defer slow.Close()

	got, want := make([]byte, length), make([]byte, length)
	_, err = f.source.ReadAt(want, offset)
	f.must(err, scanner.ReadAt(got, offset)) // so that the pieces are decoded
	stall.Store(true)
	f.must(slow.ReadAt(got, offset), <-scanned)
	if !bytes.Equal(got, want) {
		t.Error("the reply changed while it waited")
	}
	if decoded := f.status(host).Decoded; decoded.Decoded < decoded.Bytes+64*mib {
		t.Errorf("want 64 MiB or more evicted: %+v", decoded)
	}
}
