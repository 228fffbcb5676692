package boot

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestWritesCountOnceAndNotWhileTheyWaitForTheImage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMeter(new(Totals))
		write := func(takes time.Duration) {
			_ = m.Write(func() error { time.Sleep(takes); return nil }) // it never fails
		}
		var writes sync.WaitGroup
		for _, takes := range []time.Duration{time.Second, 3 * time.Second, 2 * time.Second} {
			writes.Go(func() { write(takes) })
		}
		writes.Wait()
		time.Sleep(time.Minute)
		m.writes.reads.Add(int64(time.Minute)) // with no write under way
		time.AfterFunc(9*time.Second, func() { m.writes.reads.Add(int64(9 * time.Second)) })
		write(10 * time.Second)
		if got := m.writes.waited(); got != 4*time.Second {
			t.Errorf("the guest waited %v for the disk, not 4s", got)
		}
	})
}
