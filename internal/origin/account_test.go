package origin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/test/bubble"
)

// watch looks at a member's view ten times a second.
func (s *site) watch(length time.Duration, look func(dashboard.View)) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		look(s.View(originapi.WatchQuery{}))
	}
}

// N2630.
func TestAMemberThatHasNeverAnsweredIsNotTakenForAnOrigin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := planFarm(t, 2, 1)
		first := r.origins[0]
		first.start()
		eventually(t, "the others are listed", func() bool { return len(first.Others()) == 2 })
		view := first.View(originapi.WatchQuery{})
		if list := view.OriginList(); strings.Contains(list, r.witnesses[0].addr) || !strings.HasSuffix(list, ",OTHER_ORIGINS") {
			t.Errorf("the suggested origins are %s", list)
		}
		r.start()
		eventually(t, "both origins are suggested", func() bool {
			return first.View(originapi.WatchQuery{}).OriginList() == strings.Join(addresses(r.origins), ",")
		})
	})
}

// N2632.
func TestChangesAreNeverSaidToWorkBesideALostMajority(t *testing.T) {
	for lag := range 4 {
		t.Run(fmt.Sprint(lag), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newFarm(t, 2, 1)
				last, lost := r.origins[0], false
				time.Sleep(3*askPeriod + time.Duration(lag)*askPeriod/4)
				r.origins[1].stop()
				r.witnesses[0].stop()
				last.watch(15*time.Second, func(view dashboard.View) {
					if strings.Contains(fmt.Sprint(view.Health.Problems), raftlog.ErrNoMajority.Error()) {
						lost = true
						if view.Service() == dashboard.Changes {
							t.Fatalf("%q stands above %q", view.Works(), view.Health.Problems)
						}
					}
				})
				if !lost {
					t.Error("the loss of the majority never showed")
				}
			})
		})
	}
}

// N2633.
func TestASilentHostIsMissingSinceItWasLastHeard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.joined(0)
		only := r.origins[0]
		time.Sleep(20 * time.Second) // an idle host reports far more rarely than it answers pings
		only.gate.pause()
		paused := time.Now()
		eventually(t, "the host is down", func() bool { return only.Hosts()[0].Down })
		if early := paused.Sub(only.Hosts()[0].Since); early < 0 || early > pingAfter {
			t.Errorf("it counts as missing from %v before its pause", early)
		}
	})
}

// N2634.
func TestAWitnessHasNoProblemWithAnOriginThatIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newFarm(t, 2, 1)
		time.Sleep(askPeriod - time.Millisecond)
		r.origins[1].stop()
		r.witnesses[0].watch(15*time.Second, func(view dashboard.View) {
			if strings.Contains(fmt.Sprint(view.Health.Problems), "could not copy") {
				t.Fatal(view.Health.Problems)
			}
		})
	})
}
