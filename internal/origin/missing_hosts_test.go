package origin

import (
	"fmt"
	"strings"
	"testing"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func (s *site) awaitMissing(hosts int) {
	s.rig.t.Helper()
	eventually(s.rig.t, fmt.Sprint(hosts, " missing hosts"), func() bool { return s.View(originapi.WatchQuery{}).Counts.Missing == hosts })
}

func TestEveryOriginMissesAHostUntilItIsForgottenByItsID(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("rc", tinyImage)
		for number := range 2 { // the second comes long after the origins' first look
			h := r.joined(number, r.origins[0])
			must.Pass(t, h.attach(t.Context(), "rc"))
			h.leave()
			r.origins[0].awaitMissing(number + 1)
			r.origins[1].awaitMissing(number + 1)
		}
		for id := range r.origins[0].catalog.Hosts() {
			must.Get(r.client(keys.Publisher).Forget(t.Context(), id, true))
		}
		r.origins[0].awaitMissing(0)
		r.origins[1].awaitMissing(0)
	})
}

func TestAnOriginThatNeverMetADrainedHostDoesNotMissIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		h := r.joined(0, r.origins[0])
		h.drained.Store(true)
		replaced := r.origins[1]
		eventually(t, "both origins have the drain in their logs", func() bool {
			return replaced.catalog.Host(h.identity.State().ID).Drained && r.origins[0].catalog.News() == nil
		})
		h.leave()
		replaced.stop()
		replaced.disk = crashfs.New(2)
		replaced.start()
		eventually(t, "it lists the host", func() bool { return len(replaced.View(originapi.WatchQuery{}).Hosts) == 1 })
		if counts := replaced.View(originapi.WatchQuery{}).Counts; counts.Drained != 1 || counts.Missing != 0 {
			t.Errorf("it counts %+v", counts)
		}
	})
}

func TestAnOriginThatMissedTheEndOfADrainMissesTheHost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		away, stayed := r.origins[0], r.origins[1]
		h := r.joined(0, stayed)
		h.drained.Store(true)
		eventually(t, "the origin lists the host as drained", func() bool { return away.View(originapi.WatchQuery{}).Counts.Drained == 1 })
		away.stop()
		h.drained.Store(false)
		eventually(t, "the other hears of the undo", func() bool { return !stayed.catalog.Host(h.identity.State().ID).Drained })
		h.leave()
		away.start()
		away.awaitMissing(1)
	})
}

func TestAnOriginFollowsTheDrainsOfAHostThatWasInstalledAnew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		near, far := r.origins[0], r.origins[1]
		old := r.joined(0, near)
		far.awaitMissing(1)
		old.leave()
		h := r.joined(0, near)
		eventually(t, "the other origin knows both IDs", func() bool { return len(far.catalog.Hosts()) == 2 })
		h.drained.Store(true)
		eventually(t, "it lists the host as drained", func() bool { return far.View(originapi.WatchQuery{}).Counts.Drained == 1 })
		h.drained.Store(false)
		far.awaitMissing(1)
	})
}

func TestAnOriginThatHasLostAnotherHasAProblemButIsReady(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("rc", tinyImage)
		lone, lost := r.origins[0], r.origins[1]
		lost.stop()
		eventually(t, "the problem shows", func() bool { return strings.Contains(fmt.Sprint(lone.Health().Problems), lost.addr+" does not answer") })
		must.Pass(t, lone.Ready())
		lost.start()
		eventually(t, "the problem goes", func() bool { return len(lone.Health().Problems) == 0 })
	})
}

func TestAWitnessMissesNoHost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newFarm(t, 2, 1)
		for number := range 2 { // by the second, the witness has had as many looks as the origins needed for the first
			r.joined(number, r.origins[0]).leave()
			r.origins[1].awaitMissing(number + 1)
		}
		if missing := r.witnesses[0].View(originapi.WatchQuery{}).Counts.Missing; missing > 0 {
			t.Errorf("the witness, which no host calls, misses %d", missing)
		}
	})
}
