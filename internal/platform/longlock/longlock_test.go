package longlock

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestHoldersTakeTurnsOnAVirtualClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Mutex
		var holders sync.WaitGroup
		began := time.Now()
		for range 3 {
			holders.Go(func() {
				m.Lock()
				defer m.Unlock()
				if m.TryLock() {
					t.Error("a held lock was taken")
				}
				time.Sleep(time.Hour)
			})
		}
		holders.Wait()
		if took := time.Since(began); took != 3*time.Hour || !m.TryLock() {
			t.Errorf("three turns of an hour took %v, or the lock is still held", took)
		}
	})
}
