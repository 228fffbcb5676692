package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

func TestAStallIsReportedWhileItLastsAndAfterwards(t *testing.T) {
	f := newFarm(t)
	h := f.newHost()
	reading, writing, sound := h.attach("reading", "rc"), h.attach("writing", "rc"), h.attach("sound", "rc")
	stalled := func(disk nodeapi.Disk) bool {
		trouble := must.Get(h.Disk(t.Context(), disk.VM)).Trouble
		return len(trouble) == 1 && trouble[0].Kind == nodeapi.Stall
	}
	must.Do(f.write(sound, make([]byte, 4096), 0))
	f.stopOrigin()
	client := must.Get(nbd.Dial(t.Context(), reading.URI))
	defer client.Close()
	ended, mended := make(chan error), make(chan struct{})
	go func() { ended <- client.ReadAt(make([]byte, len(f.image)), 0) }()
	go func() { ended <- h.node.allVMs()[2].boot.reads.write(func() error { <-mended; return nil }) }()
	eventually(t, "both stalls show", func() bool { return stalled(reading) && stalled(writing) })

	close(mended)
	f.startOrigin()
	must.Pass(t, <-ended, <-ended)
	must.Do(f.write(sound, make([]byte, 4096), 0)) // after a rest, which is no stall
	if got := fmt.Sprint(stalled(reading), stalled(writing), stalled(sound)); got != "true true false" {
		t.Errorf("afterwards, the stalls are %s", got)
	}
}

func TestAHungFlushIsAStallWhileOtherWritesEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stats := newReadStats(new(readTotals), nil)
		go stats.write(func() error { time.Sleep(4 * time.Second); return nil }) //nolint:errcheck // it is nil
		for second := range 6 {
			synctest.Wait()
			must.Do(stats.write(func() error { return nil }))
			if got := stats.writes.longestStall(); got != time.Duration(min(second, 4))*time.Second {
				t.Errorf("after %d s, the stall is %v", second, got)
			}
			time.Sleep(time.Second)
		}
	})
}
