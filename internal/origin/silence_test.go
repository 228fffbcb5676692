package origin

import (
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestUptimeLeavesOutPausesAndCuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u uptime
		start := u.now()
		for _, step := range []struct {
			counts bool
			lasts  time.Duration
		}{{true, beatPeriod}, {true, time.Hour}, {false, beatPeriod}} {
			u.beat(step.counts)
			time.Sleep(step.lasts)
		}
		if counted := u.now().Sub(start); counted != beatPeriod+longestBeat {
			t.Errorf("a beat, a pause and a cut count as %v", counted)
		}
	})
}

func TestAHostThatOnlyOneOriginHeardOutlastsItsPowerCut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		record, lone := r.publish("rc", tinyImage), r.origins[1]
		r.origins[0].stop()
		h := r.joined(1, lone)
		must.Pass(t, h.attach(t.Context(), "rc"))
		h.leave()
		lone.stop()
		r.start()
		must.Pass(t, r.remove("rc"))
		r.emptyTrash()
		r.wantData(record, true)
	})
}
