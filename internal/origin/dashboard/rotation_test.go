package dashboard

import (
	"strings"
	"testing"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/grid"
)

var rotation = []keys.Trust{{Farm: "old"}, {Farm: "old", Also: "new"}, {Farm: "new", Also: "old"}, {Farm: "new"}}

func TestEveryStepOfARotationShowsWhomItMissed(t *testing.T) {
	watching(t, 4, func(f *fixture) {
		for step := 1; step < len(rotation); step++ {
			before, now := rotation[step-1], rotation[step]
			f.key, f.others = now, []Origin{{Addr: "missed:7400", Up: true, Health: Health{Key: before}}, {Addr: "dead:7400"}}
			f.report(0, originapi.Report{Key: now})
			f.report(1, originapi.Report{Key: before})
			f.report(2, originapi.Report{Key: before, Drain: grid.Drained})
			f.expectStates(Up, OtherKey, OtherKey, Up) // the last has yet to report
			var text strings.Builder
			Farm{View: f.view()}.WriteText(&text)
			f.expect("daemons shown with the earlier key", strings.Count(text.String(), "its key is of "+before.String()+","), 3)
			f.expect("the dead origin", f.view().Origins[2].State(), "no answer")

			f.others[0].Key = now
			f.report(1, originapi.Report{Key: now})
			f.report(2, originapi.Report{Key: now, Drain: grid.Drained})
			f.expectStates(Up, Up, Drained, Up)
			f.expect("the other origin", f.view().Origins[1].State(), "ok")
		}
	})
}

func TestAHostThatCannotNameItsKeyHoldsUpARotation(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.key = rotation[0]
		f.report(0, originapi.Report{})
		f.expectStates(Up)
		f.key = rotation[1]
		f.expectStates(OtherKey)
	})
}
