package retry

import (
	"slices"
	"testing"
	"time"
)

func TestPausesGrowUpToTheLimit(t *testing.T) {
	for backoff, want := range map[Backoff][]time.Duration{
		{Pause: 3}:                          {3, 6, 12, 24},
		{Pause: 3, Max: 10}:                 {3, 6, 10, 10},
		{Pause: 16, Max: 100, Growth: 1.25}: {16, 20, 25, 31},
		{Pause: 1 << 61}:                    {1 << 61, 1 << 62, 1 << 62, 1 << 62},
	} {
		if got := []time.Duration{backoff.Next(), backoff.Next(), backoff.Next(), backoff.Next()}; !slices.Equal(got, want) {
			t.Errorf("got %d, want %d", got, want)
		}
	}
}
