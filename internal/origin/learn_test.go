package origin

import (
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/profile"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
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

func TestHostsLearnFromEachOtherWhileEitherOriginIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.origins[0].stop()
		for image := range byte(2) { // each prefers another origin
			var news profile.News
			for guest := range uint64(2) {
				report := profile.Report{Digest: [32]byte{image}, Reads: map[uint64]profile.Offsets{guest: {8192, 4096}}}
				var err error
				news, _, err = r.client(keys.Node).Learn(t.Context(), report)
				must.Pass(t, err)
			}
			if !slices.Equal(news.Listed, profile.Offsets{8192, 4096}) {
				t.Errorf("the second host heard %+v", news)
			}
		}
	})
}
