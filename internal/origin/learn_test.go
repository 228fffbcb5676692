package origin

import (
	"slices"
	"testing"
	"time"
)

func TestALargeFarmReportsNoFasterThanAnOriginCanAfford(t *testing.T) {
	for hosts, want := range map[int]time.Duration{40: leastReportPause, 1000: 1000 * reportGap} {
		var pace reportPace
		var pause time.Duration
		turns := slices.Repeat([]time.Time{time.Unix(1, 0)}, hosts)
		for range 5 * hosts {
			pause = pace.pause(turns[0])
			turns = append(turns[1:], turns[0].Add(pause))
		}
		if pause != want {
			t.Errorf("each of %d hosts pauses for %v, want %v", hosts, pause, want)
		}
	}
}
