package sim

import (
	"slices"
	"time"

	"swarmboot/internal/lab/shape"
	"swarmboot/internal/swarm/grid"
)

// The hosts hear this soon that one has joined or that its program has ended, and this late that it has fallen silent.
const rosterDelay, silenceDelay = 50 * time.Millisecond, 7 * time.Second

// apply carries out a step of the shape's schedule. Unlike the faults that a test calls for, these reach the roster.
func (f *Farm) apply(step shape.Step) {
	group := map[*machine]bool{}
	for _, n := range step.Machines {
		m := f.machine(n)
		group[m], m.absent = true, m.absent && step.Action != shape.Restart
		if !m.silent() {
			m.heard = f.now
		}
	}
	current := f.roster()
	for _, n := range step.Machines {
		m := f.machine(n)
		switch step.Action {
		case shape.Kill, shape.Stop, shape.Wipe, shape.Corrupt:
			f.Kill(n, step.Action == shape.Wipe || step.Action == shape.Corrupt)
			m.paused = false
		case shape.Restart:
			f.Kill(n, false)
			m.paused = false
			if n < len(f.hosts) {
				f.hosts[n].grid = grid.New(grid.SeenBy(m.addr, current))
			}
			f.start(n)
		case shape.Pause, shape.Resume:
			m.paused = step.Action == shape.Pause
		case shape.Cut, shape.CutIn, shape.CutOut:
			m.deaf, m.mute, m.reaches = m.deaf || step.Action != shape.CutOut, m.mute || step.Action != shape.CutIn, group
		case shape.Slow:
			f.Slow(n, bytesASecond(step.Mbit))
		case shape.Heal:
			m.deaf, m.mute, m.Rate = false, false, m.normalRate
		}
		if !m.paused {
			m.resume()
		}
	}
	f.after(rosterDelay, f.announce)
	f.after(silenceDelay, f.announce)
}

func (m *machine) silent() bool { return m.paused || m.deaf || m.mute }

// roster is what the origins know of the hosts.
func (f *Farm) roster() (members []grid.Member) {
	for i, h := range f.hosts {
		if !h.absent {
			member := f.members[i]
			member.Down = h.killed || h.silent() && f.now-h.heard >= silenceDelay
			members = append(members, member)
		}
	}
	return members
}

// announce gives the roster to the hosts that can hear it, if an origin is there to send it.
func (f *Farm) announce() {
	if !slices.ContainsFunc(f.origins, func(o *origin) bool { return o.server != nil && !o.silent() }) {
		return
	}
	f.grid = f.grid.With(f.roster())
	for _, h := range f.hosts {
		if h.sched != nil && !h.silent() {
			h.grid = f.grid
			h.sched.SetGrid(h.grid)
		}
	}
}
