package latency

import (
	"testing"
	"time"
)

func TestMergedQuantilesAreAtMostABucketTooHigh(t *testing.T) {
	var halves [2]Histogram
	for i := 1; i <= 3000; i++ {
		halves[i%2].Add(time.Duration(i) * time.Millisecond)
	}
	halves[0].Merge(halves[1])
	s := halves[0].Summary()
	if s.Count != 3000 || s.OverLimit != 1000 || s.Max != 3000 {
		t.Errorf("got %+v", s)
	}
	for want, got := range map[float64]float64{1500: s.P50, 2970: s.P99, 2997: s.P999} {
		if got < want || got > 1.045*want {
			t.Errorf("got %v for %v", got, want)
		}
	}
}
