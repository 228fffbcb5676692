package upload

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyASlowBatchTurnsRecipesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &recipes{widen: func() {}}
		creditAfter := func(writing time.Duration) int64 {
			done := r.watch()
			time.Sleep(writing)
			done()
			time.Sleep(time.Second)
			return r.credit.Load()
		}
		if creditAfter(2*slowBatch) > 0 {
			t.Error("recipes are on, though the origins take none")
		}
		r.usable.Store(true)
		if quick, slow := creditAfter(slowBatch/2), creditAfter(2*slowBatch); quick > 0 || slow != recipeBatches {
			t.Errorf("a quick batch gave a credit of %d, and a slow one %d", quick, slow)
		}
	})
}
