package device

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestQueuedWritesRunInOrderAndTheLastHoldsNoReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue WriteQueue
		release := make(chan struct{})
		queue.Add(Request{Length: 1}, func(bool) { <-release })
		synctest.Wait()
		lengths := []uint64{replyBatch / 2, replyBatch / 2, 1, 2 * replyBatch, 2, 3}
		var done []uint64
		var held []bool
		for _, length := range lengths {
			queue.Add(Request{Length: length}, func(hold bool) { done, held = append(done, length), append(held, hold) })
		}
		close(release)
		synctest.Wait()
		if want := []bool{true, false, false, false, true, false}; queue.Busy() || !slices.Equal(done, lengths) || !slices.Equal(held, want) {
			t.Errorf("did %v and held %v, want %v and %v; busy: %v", done, held, lengths, want, queue.Busy())
		}
	})
}
