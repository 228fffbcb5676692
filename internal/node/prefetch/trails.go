package prefetch

import (
	"slices"
	"sync"
)

const (
	trailStep = 256            // pieces that a guest pays for at once
	stepCost  = trailStep * 96 // bytes: a map's entry, an offset and a Ref for each, with their room to grow
)

// Trails bounds the memory in which a host's guests note what they have read.
// When it is full, the guest that has gone longest without growing its trail forgets it.
type Trails struct {
	limit int64 // in steps

	mu     sync.Mutex // never held with Guest.mu
	steps  int64
	trails []trail // the last to grow is last
}

type trail struct {
	guest *Guest
	steps int64
}

// NewTrails returns room for about so many bytes.
func NewTrails(bytes int64) *Trails { return &Trails{limit: bytes / stepCost} }

// extend pays for one more step of g's trail.
func (t *Trails) extend(g *Guest) {
	var losers []*Guest
	t.mu.Lock()
	steps := t.remove(g) + 1
	t.trails, t.steps = append(t.trails, trail{g, steps}), t.steps+steps
	for t.steps > t.limit {
		oldest := t.trails[0].guest
		t.remove(oldest)
		losers = append(losers, oldest)
	}
	t.mu.Unlock()
	for _, loser := range losers {
		loser.forget()
	}
}

func (t *Trails) release(g *Guest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.remove(g)
}

// remove returns the steps that g had. It needs t.mu.
func (t *Trails) remove(g *Guest) (steps int64) {
	if i := slices.IndexFunc(t.trails, func(r trail) bool { return r.guest == g }); i >= 0 {
		steps = t.trails[i].steps
		t.trails, t.steps = slices.Delete(t.trails, i, i+1), t.steps-steps
	}
	return steps
}
