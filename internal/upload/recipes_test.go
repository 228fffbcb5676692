package upload

import (
	"testing"
	"testing/synctest"
	"time"
)

// afterBatch returns recipes that have seen one batch leave, behind some bytes and on a link of so many MB a second.
func afterBatch(usable, behind bool, queued int64, rate time.Duration) *recipes {
	r := &recipes{rate: topRate, widen: func() {}, behind: func() bool { return behind }}
	r.usable.Store(usable)
	done := r.watch(queued)
	time.Sleep(time.Duration(queued) * time.Microsecond / rate)
	done()
	time.Sleep(time.Second)
	return r
}

func TestOnlyASlowLinkWithAQueueGetsRecipes(t *testing.T) {
	const narrow, wide = offers * batchBytes, (offers + recipeOffers) * batchBytes
	synctest.Test(t, func(t *testing.T) {
		for name, c := range map[string]struct{ got, want bool }{
			"a slow link":                       {afterBatch(true, true, narrow, 125).mayPay(narrow), true},
			"a slow link that is about to idle": {afterBatch(true, true, narrow, 125).mayPay(leastQueue - 1), false},
			"a publisher that is slower still":  {afterBatch(true, false, narrow, 125).mayPay(narrow), false},
			"origins that take none":            {afterBatch(false, true, narrow, 125).mayPay(narrow), false},
			"a quick link":                      {afterBatch(true, true, narrow, 500).mayPay(narrow), false},
			"a quick link with a long queue":    {afterBatch(true, true, wide, 500).mayPay(wide), false},
		} {
			if c.got != c.want {
				t.Errorf("with %s, recipes are tried: %v", name, c.got)
			}
		}
	})
}

func TestRecipesRestWhileTheySaveNothing(t *testing.T) {
	r := &recipes{widen: func() {}, behind: func() bool { return true }}
	r.usable.Store(true)
	triedOf1000 := func(short int) (tried int) {
		for range 1000 {
			r.noteSlow()
			if r.mayPay(leastQueue) {
				r.noteSaving(batchBytes, short)
				tried++
			}
		}
		return tried
	}
	if useless, useful := triedOf1000(batchBytes), triedOf1000(batchBytes/2); useless > 100 || useful < 1000-longestRest {
		t.Errorf("%d batches were tried while that saved nothing, and then %d while it saved half", useless, useful)
	}
}
