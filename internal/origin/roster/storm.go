package roster

import "time"

// stormCredit is the longest that a few busy hosts hold the farm's placement up. It is the time over which a storm's
// guests may start. Without a bound, a farm in which some guest is always booting would never place anything.
const stormCredit = 2 * time.Minute

// storm is on while any host's guests are busy and there is credit, and after that while most hosts' are.
// Credit is spent while any are busy, and comes back while none is.
type storm struct {
	on        bool
	busy      int           // hosts
	spent     time.Duration // of stormCredit
	countedAt time.Time
	timer     *time.Timer // runs until the credit is spent
}

// setBusy needs mu.
func (r *Roster) setBusy(e *entry, busy bool) {
	if e.busy == busy {
		return
	}
	r.storm.spend()
	e.busy = busy
	if busy {
		r.storm.busy++
	} else {
		r.storm.busy--
	}
	r.reviewStorm()
}

func (s *storm) spend() {
	now := time.Now()
	if passed := min(now.Sub(s.countedAt), stormCredit); s.busy > 0 {
		s.spent = min(s.spent+passed, stormCredit)
	} else {
		s.spent = max(s.spent-passed, 0)
	}
	s.countedAt = now
}

// reviewStorm needs mu.
func (r *Roster) reviewStorm() {
	s := &r.storm
	stop(s.timer)
	onCredit := s.busy > 0 && s.spent < stormCredit
	if onCredit && !r.closed {
		s.timer = time.AfterFunc(stormCredit-s.spent, func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			s.spend()
			r.reviewStorm()
		})
	}
	if on := onCredit || 2*s.busy > len(r.hosts); on != s.on {
		s.on = on
		r.schedule()
	}
}
