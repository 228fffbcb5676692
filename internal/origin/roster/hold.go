package roster

import "time"

// stormCredit is the longest that a few hosts hold the farm's placement up. It is the time over which a storm's
// guests may start. Without a bound, a farm in which some guest is always booting would never place anything.
const stormCredit = 2 * time.Minute

// A hold has every host put some idle work off while others have more pressing work. It is on while any host has such work
// and there is credit, and after that while most hosts have. Credit is spent while any has, and comes back while none has.
type hold struct {
	on        bool
	hosts     int           // that have such work
	spent     time.Duration // of stormCredit
	countedAt time.Time
	timer     *time.Timer // runs until the credit is spent
}

// setWork takes whether a host's guests are busy, and whether it still lacks a share or a hot set. It needs mu.
func (r *Roster) setWork(e *entry, busy, placing bool) {
	r.count(&r.storm, &e.busy, busy)
	r.count(&r.placing, &e.placing, placing)
}

// count needs mu.
func (r *Roster) count(h *hold, counted *bool, hasWork bool) {
	if *counted == hasWork {
		return
	}
	h.spend()
	*counted = hasWork
	if hasWork {
		h.hosts++
	} else {
		h.hosts--
	}
	r.review(h)
}

func (h *hold) spend() {
	now := time.Now()
	if passed := min(now.Sub(h.countedAt), stormCredit); h.hosts > 0 {
		h.spent = min(h.spent+passed, stormCredit)
	} else {
		h.spent = max(h.spent-passed, 0)
	}
	h.countedAt = now
}

// review needs mu.
func (r *Roster) review(h *hold) {
	stop(h.timer)
	onCredit := h.hosts > 0 && h.spent < stormCredit
	if onCredit && !r.closed {
		h.timer = time.AfterFunc(stormCredit-h.spent, func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			h.spend()
			r.review(h)
		})
	}
	if on := onCredit || 2*h.hosts > len(r.hosts); on != h.on {
		h.on = on
		r.schedule()
	}
}
