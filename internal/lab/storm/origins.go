package storm

import (
	"context"
	"errors"
	"slices"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/report"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/origin/pieceserver"
	"swarmboot/internal/platform/retry"
)

// askOrigins returns the counts of these origins.
func (s *storm) askOrigins(ctx context.Context, origins rig.Group) ([]pieceserver.Stats, error) {
	out, err := probe.Output(origins[0].Command(ctx, "farm", "--json", "--origins", origins.Addrs(), "--key", s.rig.Key))
	if err != nil {
		return nil, err
	}
	return report.ParseServed([]byte(out))
}

// awaitOrigins returns once every origin answers.
func (s *storm) awaitOrigins(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyLimit)
	defer cancel()
	return s.rig.Origins.Each(func(m *rig.Machine) error {
		for {
			_, err := s.askOrigins(ctx, m.Only())
			if err == nil || m.PID() == 0 || !retry.Sleep(ctx, 20*time.Millisecond) {
				return errors.Join(err, m.Only().Crashes())
			}
		}
	})
}

// served is the origins' own counts, or nil unless they are of this storm, and of all of it.
func (s *storm) served(ctx context.Context) []pieceserver.Stats {
	faulted := func(m *rig.Machine) bool {
		return s.farm.Faults.Touches(len(s.rig.Hosts) + slices.Index(s.rig.Origins, m))
	}
	if s.Local || s.Warm || s.Rival != nil || slices.ContainsFunc(s.rig.Origins, faulted) {
		return nil
	}
	served, err := s.askOrigins(ctx, s.rig.Origins)
	if err != nil && ctx.Err() == nil {
		s.Say("the origins' own counts are missing: %v", err)
	}
	return served
}

// originCPU is the running origins' CPU time, by process.
func (s *storm) originCPU() map[int]float64 {
	cpu := map[int]float64{}
	for _, m := range s.rig.Origins {
		if usage, err := m.Usage(); err == nil {
			cpu[m.PID()] = usage.CPU
		}
	}
	return cpu
}

// originWire is what the running origins' links have sent.
func (s *storm) originWire() map[*rig.Machine]int64 {
	wire := map[*rig.Machine]int64{}
	for _, m := range s.rig.Origins {
		if sent, err := m.Sent(); err == nil {
			wire[m] = sent
		}
	}
	return wire
}
