package sched

import (
	"cmp"
	"slices"
	"time"
)

// witnessMemory is how long a relay's word counts. Pieces come from each relay only now and then while an origin is full.
const witnessMemory = 2 * queueMemory

// hearsay is what relays have lately said of their waits at one origin, the longest first. A host's own link to a full origin
// may be idle, and its pings quick. But a relay with a slow link tells of the same waits, so only what most say counts.
type hearsay []witness

type witness struct {
	relay    uint32 // its number
	wait, at time.Duration
}

// add believes a longer wait at once, and a shorter one by halves: a relay that joined late has waited little.
// So a sound relay that passes on a slow root's wait in one piece of ten is mostly right.
func (h *hearsay) add(relay uint32, wait, now time.Duration) {
	h.forget(now)
	if i := slices.IndexFunc(*h, func(w witness) bool { return w.relay == relay }); i >= 0 {
		wait = max(wait, (wait+(*h)[i].wait)/2)
		*h = slices.Delete(*h, i, i+1)
	}
	at, _ := slices.BinarySearchFunc(*h, wait, func(w witness, wait time.Duration) int { return cmp.Compare(wait, w.wait) })
	*h = slices.Insert(*h, at, witness{relay, wait, now})
}

func (h *hearsay) forget(now time.Duration) {
	*h = slices.DeleteFunc(*h, func(w witness) bool { return now-w.at > witnessMemory })
}

// queue returns the longest wait that most relays tell of, and more of them than may have failed.
func (h *hearsay) queue(mayFail int, now time.Duration) time.Duration {
	h.forget(now)
	if at := max(len(*h)/2, mayFail); at < len(*h) {
		return (*h)[at].wait
	}
	return 0
}
