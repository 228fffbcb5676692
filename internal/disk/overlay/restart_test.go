package overlay

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestOverlaysThatOpenTogetherShareAFewBuffersButNotTheirSyncs(t *testing.T) {
	const overlays = 3 * recoveryBuffers
	killed, _ := killedUnflushed(t, false)
	for kind, want := range map[crashfs.Kind]int32{crashfs.Read: recoveryBuffers, crashfs.Write: recoveryBuffers, crashfs.Sync: overlays} {
		synctest.Test(t, func(t *testing.T) {
			p, device := roomy, make(chan struct{})
			p.budget = NewBudget(0, 0)
			var waiting atomic.Int32
			var all sync.WaitGroup
			for range overlays {
				disk := killed.Kill()
				disk.SetHook(func(op crashfs.Op) error {
					if op.Kind == kind && strings.HasSuffix(op.Path, ".log") {
						waiting.Add(1)
						<-device
					}
					return nil
				})
				all.Go(func() { must.Pass(t, openDurably(disk, p)) })
			}
			if synctest.Wait(); waiting.Load() != want {
				t.Errorf("%d overlays wait for a %s, want %d", waiting.Load(), kind, want)
			}
			close(device)
			all.Wait()
		})
	}
}
