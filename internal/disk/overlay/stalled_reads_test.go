package overlay

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestAStalledDeviceHoldsFewThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waiting atomic.Int64
		var reads sync.WaitGroup
		cured, budget, data := make(chan struct{}), NewBudget(0, 0), noise(1, 4096)
		for n := range int64(20) {
			disk := created(t, 1)
			d := must.Get(Open(disk, dir, image, Options{Budget: budget}))
			defer d.Close()
			must.Pass(t, d.WriteAt(data, 0))
			disk.SetHook(func(op crashfs.Op) error {
				if op.Kind == crashfs.Read {
					waiting.Add(1)
					<-cured
				}
				return nil
			})
			for range 256 {
				reads.Go(func() {
					got := make([]byte, len(data))
					if err := d.ReadAt(t.Context(), got, 0); err != nil || !bytes.Equal(got, data) {
						t.Errorf("the read is wrong: %v", err)
					}
				})
			}
			if synctest.Wait(); waiting.Load() != min(16*(n+1), 128) {
				t.Errorf("with %d disks, %d reads are at the device", n+1, waiting.Load())
			}
		}
		close(cured)
		reads.Wait()
	})
}
