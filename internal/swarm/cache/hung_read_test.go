package cache

import (
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/platform/vfs/crashfs"
)

func TestAReadThatIsNotToWaitMayHangAllTheSame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 4<<20)
		all := r.fill(1, 100, 1000, Used)
		settle()
		r.forgetMemory()
		cured := make(chan struct{})
		time.AfterFunc(time.Minute, func() { close(cured) })
		disk.SetHook(func(crashfs.Op) error { <-cured; return nil })
		start := time.Now()
		for name := range all {
			if _, ok := r.TryGet(name, nil); ok {
				t.Error("a piece came from a hung disk")
			}
		}
		if r.hits(all) != 0 || time.Since(start) != readTimeout {
			t.Errorf("the reads took %v", time.Since(start))
		}
		<-cured
		settle()
		r.holds(all)
	})
}
