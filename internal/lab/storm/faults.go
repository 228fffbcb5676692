package storm

import (
	"context"
	"errors"
	"slices"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/shape"
	"swarmboot/internal/platform/retry"
)

// applyFaults applies the faults one after another, so a slow one delays the rest.
func (s *storm) applyFaults(ctx context.Context, start time.Time) (err error) {
	machines := slices.Concat(s.rig.Hosts, s.rig.Origins)
	for _, step := range s.farm.Faults.Steps {
		if !retry.SleepUntil(ctx, start.Add(step.At)) {
			break
		}
		var target rig.Group
		for _, n := range step.Machines {
			target = append(target, machines[n])
		}
		err = errors.Join(err, actions(target, step.Mbit)[step.Action]())
	}
	return err
}

func actions(g rig.Group, mbit float64) map[shape.Action]func() error {
	return map[shape.Action]func() error{
		shape.Kill: g.Kill, shape.Stop: g.Stop, shape.Wipe: g.Wipe, shape.Corrupt: g.Corrupt, shape.Restart: g.Restart,
		shape.Pause: g.Pause, shape.Resume: g.Resume,
		shape.Cut: g.Cut, shape.Heal: g.Heal,
		shape.CutOut: func() error { return g.CutTo(g.Others()) },
		shape.CutIn:  func() error { return g.Others().CutTo(g) },
		shape.Slow:   func() error { return g.Slow(mbit) },
	}
}
