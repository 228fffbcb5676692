package prefetch

import (
	"context"
	"sync"
	"time"

	"swarmboot/internal/swarm/sched"
)

// Guests' reads run up a debt of time, which is paid off as time passes. journal/placement.md has the trials.
const (
	// A boot reads thousands of new pieces a second, and a running guest a few.
	debtPerPiece = 10 * time.Millisecond
	// A guest that waits for a tenth of its time is being held up, however few pieces it reads.
	debtPerWait = 10
	// From busyDebt on the host is busy, until it owes nothing. One file's worth of reads stays under it.
	busyDebt = 500 * time.Millisecond
	// maxDebt outlasts the pauses within a boot, and is how soon placement goes on after one.
	maxDebt = time.Second
)

// longestHold is the time over which a storm's guests may start. A farm that is busy for longer may never be quiet.
const longestHold = 2 * time.Minute

// Calm decides whether placement may run. It runs freely while this host's guests are quiet and the origins know of no storm.
// Otherwise it is held, until it has been held for longestHold more than it has run freely. From then on it trickles.
type Calm struct {
	onChange func(sched.Yield, bool)

	mu          sync.Mutex    // guards the next four; taken after telling
	placed      chan struct{} // nil unless the farm is placing shares; closed when it has
	paidAt      time.Time
	busy, storm bool

	telling   sync.Mutex    // held during onChange, and so never by a guest; guards the rest
	begins    chan struct{} // nil while placement may run; closed when it may again
	unquiet   bool          // there was a storm, or guests were busy, at changedAt
	changedAt time.Time
	held      time.Duration // of longestHold, at changedAt
	holdEnds  *time.Timer   // nil unless placement is held
}

// NewCalm calls onChange, one call at a time, with what idle work must yield to and whether this host's guests are busy.
func NewCalm(onChange func(to sched.Yield, busy bool)) *Calm { return &Calm{onChange: onChange} }

// Attached says that a guest is about to boot.
func (c *Calm) Attached() { c.owe(maxDebt) }

// Read says that a guest has read so many new pieces. On a starved host even a boot reads few, so any number counts in full.
func (c *Calm) Read(pieces int, bootIsStarved bool) {
	if bootIsStarved {
		c.owe(maxDebt)
	} else {
		c.owe(time.Duration(pieces) * debtPerPiece)
	}
}

// Waited says that a guest has waited for a piece.
func (c *Calm) Waited(wait time.Duration) { c.owe(debtPerWait * wait) }

func (c *Calm) owe(more time.Duration) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	debt := min(max(0, c.paidAt.Sub(now))+more, maxDebt)
	c.paidAt = now.Add(debt)
	if !c.busy && debt >= busyDebt {
		c.busy = true
		go c.changed() // a guest's read must not wait for the scheduler
		time.AfterFunc(debt, c.review)
	}
}

func (c *Calm) review() {
	c.mu.Lock()
	debt := time.Until(c.paidAt)
	c.busy = debt > 0
	c.mu.Unlock()
	if debt > 0 {
		time.AfterFunc(debt, c.review)
	} else {
		c.changed()
	}
}

// Busy reports that it is not calm.
func (c *Calm) Busy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.busy || c.storm
}

// GuestsBusy reports that this host's own guests are busy.
func (c *Calm) GuestsBusy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.busy
}

// SetStorm takes the origins' word.
func (c *Calm) SetStorm(on bool) {
	c.mu.Lock()
	c.storm = on
	c.mu.Unlock()
	c.changed()
}

func (c *Calm) changed() {
	c.telling.Lock()
	defer c.telling.Unlock()
	c.mu.Lock()
	busy, storm := c.busy, c.storm
	c.mu.Unlock()
	c.countHold(busy || storm)
	to := sched.ToNobody
	switch {
	case c.unquiet && c.held == longestHold:
		to = sched.Trickle
	case storm:
		to = sched.ToStorm
	case busy:
		to = sched.ToOwnGuests
	}
	c.onChange(to, busy)
	if !to.Holds() && c.begins != nil {
		close(c.begins)
		c.holdEnds.Stop()
		c.begins, c.holdEnds = nil, nil
	} else if to.Holds() && c.begins == nil {
		c.begins, c.holdEnds = make(chan struct{}), time.AfterFunc(longestHold-c.held, c.changed)
	}
}

// countHold brings held up to date. It needs telling.
func (c *Calm) countHold(unquiet bool) {
	now := time.Now()
	if passed := min(now.Sub(c.changedAt), longestHold); c.unquiet {
		c.held = min(c.held+passed, longestHold)
	} else {
		c.held = max(c.held-passed, 0)
	}
	c.unquiet, c.changedAt = unquiet, now
}

// Wait returns when placement may run. The swarm holds idle fetches back by itself, so this is for work that only takes a processor.
func (c *Calm) Wait(ctx context.Context) error {
	c.telling.Lock()
	begins := c.begins
	c.telling.Unlock()
	return awaitClosed(ctx, begins)
}

// awaitClosed takes nil for closed.
func awaitClosed(ctx context.Context, signal <-chan struct{}) error {
	if signal != nil {
		select {
		case <-signal:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// SetPlacing takes the origins' word on whether any host still lacks its share.
func (c *Calm) SetPlacing(on bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if on && c.placed == nil {
		c.placed = make(chan struct{})
	} else if !on && c.placed != nil {
		close(c.placed)
		c.placed = nil
	}
}

// AwaitShares returns when a host may fetch more than its share. Filling moves many times the bytes of all shares, and would delay them.
func (c *Calm) AwaitShares(ctx context.Context) error {
	c.mu.Lock()
	placed := c.placed
	c.mu.Unlock()
	return awaitClosed(ctx, placed)
}
