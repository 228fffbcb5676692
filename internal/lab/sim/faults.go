package sim

import (
	"time"

	"swarmboot/internal/swarm/grid"
)

func (f *Farm) machine(n int) *machine {
	if n < len(f.hosts) {
		return &f.hosts[n].machine
	}
	return &f.origins[n-len(f.hosts)].machine
}

// Pause freezes a machine's program. Its kernel still takes what is sent to it.
func (f *Farm) Pause(n int) { f.machine(n).paused = true }

// Starve leaves a machine's program only short turns on a processor, with random waits of the given mean between them.
func (f *Farm) Starve(n int, wait, until time.Duration) {
	const turn = 10 * time.Millisecond
	m := f.machine(n)
	if f.now >= until {
		m.starvation = 0
		return
	}
	m.paused, m.starvation = true, wait*time.Millisecond/turn
	f.after(time.Duration(f.random.ExpFloat64()*float64(wait)), func() {
		m.paused = false
		m.resume()
		f.after(turn, func() { f.Starve(n, wait, until) })
	})
}

// Cut silently holds up what a machine receives, what it sends, or both.
func (f *Farm) Cut(n int, incoming, outgoing bool) {
	f.machine(n).deaf, f.machine(n).mute = incoming, outgoing
}

// Sever silently holds up all that two machines send each other.
func (f *Farm) Sever(a, b int) {
	f.machine(a).severed[f.machine(b)], f.machine(b).severed[f.machine(a)] = true, true
}

// Slow sets a machine's link to a rate in bytes a second.
func (f *Farm) Slow(n int, rate float64) { f.machine(n).Rate = rate }

// Lie makes every piece that a machine sends wrong.
func (f *Farm) Lie(n int) { f.machine(n).lying = true }

// Kill ends a machine's program, and may empty its cache.
func (f *Farm) Kill(n int, wipe bool) {
	m := f.machine(n)
	if wipe && n < len(f.hosts) {
		f.hosts[n].held.SetInt64(0)
		f.hosts[n].preloaded = nil
	}
	if m.server == nil {
		return
	}
	m.server = nil
	for _, c := range m.conns {
		switch {
		case c.server() == m && c.queue != nil:
			c.queue = nil
			c.reset()
		case c.server() != m && !c.hungUp:
			c.hangUp()
		}
	}
	if n < len(f.hosts) {
		h := f.hosts[n]
		add(&h.before, h.sched.Status().Counts)
		h.sched, h.killed = nil, true
		h.timer++
	}
}

// Repair undoes every fault of a machine, and starts its program if that was killed.
func (f *Farm) Repair(n int) {
	m := f.machine(n)
	m.paused, m.deaf, m.mute, m.lying = false, false, false, false
	m.Rate = m.normalRate
	f.start(n)
	m.resume()
}

// start starts a machine's program, unless it runs.
func (f *Farm) start(n int) {
	switch {
	case f.machine(n).server != nil:
	case n < len(f.hosts):
		f.hosts[n].start()
	default:
		f.origins[n-len(f.hosts)].start()
	}
}

// resume does what a fault has held up.
func (m *machine) resume() {
	for ; len(m.deferred) > 0; m.deferred = m.deferred[1:] {
		m.deferred[0]()
	}
	for _, c := range m.conns {
		c.out.flush()
		c.back.flush()
	}
}

// SetRoster makes a host believe that only some hosts exist.
func (f *Farm) SetRoster(n int, knows func(host int) bool) {
	var members []grid.Member
	for i, m := range f.members {
		if i == n || knows(i) {
			members = append(members, m)
		}
	}
	h := f.hosts[n]
	h.run(func() {
		h.grid = grid.New(members)
		if h.sched != nil {
			h.sched.SetGrid(h.grid)
		}
	})
}
