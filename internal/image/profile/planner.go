package profile

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

const (
	// settle is the pause in hand-ins after which plans take them in.
	settle = 100 * time.Millisecond
	// fullSampleAge is how long a plan made from a full sample stands, since a few other boots hardly change it.
	fullSampleAge = time.Minute
	// timeout bounds an attach's wait for a plan.
	timeout = 3 * time.Second

	maxGenerations = 8
	refreshedPlans = 8 // compiled ahead after one pause in hand-ins
	maxCompiling   = 4 // each takes a processor, and up to about 40 MB for an image of 30 GB
)

// planner compiles plans and keeps the recent ones in memory.
type planner struct {
	store    *store.Store
	sample   func(digest piece.Name) ([]Boot, error)
	releases func() []store.Record // the oldest first

	ctx     context.Context // ends at Close
	stop    context.CancelFunc
	workers sync.WaitGroup
	turns   chan struct{} // one for each compilation at work

	mu          sync.RWMutex
	clock       uint64                // counts changes to samples
	changes     map[piece.Name]change // the last to each sample, while a plan may have missed it
	unrefreshed map[piece.Name]bool   // the samples that have changed since the last refresh
	refresher   *time.Timer
	running     map[subject]*compiled
	plans       kept
}

// subject is what a plan is for. One digest may have been published with different parents.
type subject struct{ digest, parent piece.Name }

type change struct {
	clock uint64
	at    time.Time
}

// compiled does not change once done is closed.
type compiled struct {
	subject
	began change // it includes every change up to this one
	done  chan struct{}

	lineage []piece.Name // the images whose boots it depends on
	full    bool         // it was made from a full sample of the image's own boots
	head    piece.Ref
	pieces  map[piece.Name][]byte
	err     error
}

func newPlanner(st *store.Store, sample func(piece.Name) ([]Boot, error), releases func() []store.Record) *planner {
	p := &planner{store: st, sample: sample, releases: releases, changes: map[piece.Name]change{}, unrefreshed: map[piece.Name]bool{},
		running: map[subject]*compiled{}, turns: make(chan struct{}, maxCompiling)}
	p.ctx, p.stop = context.WithCancel(context.Background())
	return p
}

// Close stops compiling.
func (p *planner) Close() {
	p.mu.Lock()
	p.stop()
	if p.refresher != nil {
		p.refresher.Stop()
	}
	p.mu.Unlock()
	p.workers.Wait()
}

// Plan returns the head of the image's plan, or the zero Ref if no boot says anything about the image.
// While boots keep arriving it returns the plan that it has; after a pause it includes them.
// With an error comes the last plan, if there is one.
func (p *planner) Plan(ctx context.Context, rec store.Record) (piece.Ref, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	p.mu.RLock()
	asked := p.clock
	p.mu.RUnlock()
	for {
		head, job := p.current(rec, asked)
		if job == nil {
			return head, nil
		}
		select {
		case <-job.done:
			if job.err != nil {
				return head, fmt.Errorf("compiling the prefetch plan of %s: %w", rec.Name, job.err)
			}
			if job.began.clock >= asked {
				return job.head, nil
			}
		case <-ctx.Done():
			return head, fmt.Errorf("waiting for the prefetch plan of %s: %w", rec.Name, ctx.Err())
		}
	}
}

// current returns the latest plan, and a compilation to wait for if that plan will not do.
func (p *planner) current(rec store.Record, asked uint64) (piece.Ref, *compiled) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.plans.use(subject{rec.Digest, rec.Parent})
	if c == nil {
		return piece.Ref{}, p.start(rec)
	}
	last := p.lastChange(c.lineage)
	switch {
	case min(last.clock, asked) <= c.began.clock:
	case c.full:
		if time.Since(c.began.at) >= fullSampleAge {
			p.start(rec)
		}
	case c.head == piece.Ref{} || time.Since(last.at) >= settle:
		return c.head, p.start(rec)
	}
	return c.head, nil
}

func (p *planner) lastChange(lineage []piece.Name) (last change) {
	for _, digest := range lineage {
		if c := p.changes[digest]; c.clock > last.clock {
			last = c
		}
	}
	return last
}

// start returns the image's running compilation, starting one if need be. The caller holds mu.
func (p *planner) start(rec store.Record) *compiled {
	key := subject{rec.Digest, rec.Parent}
	if running := p.running[key]; running != nil {
		return running
	}
	c := &compiled{subject: key, began: change{p.clock, time.Now()}, done: make(chan struct{})}
	c.err = p.ctx.Err()
	if c.err != nil {
		close(c.done)
		return c
	}
	p.running[key] = c
	p.workers.Go(func() {
		c.err = p.compile(c, rec)
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.running, key)
		if c.err == nil {
			p.plans.add(c)
		}
		p.forgetChanges()
		close(c.done)
	})
	return c
}

// forgetChanges forgets the changes that no plan, kept or under way, can have missed. The caller holds mu.
func (p *planner) forgetChanges() {
	maps.DeleteFunc(p.changes, func(digest piece.Name, last change) bool {
		for _, c := range p.running {
			if c.began.clock < last.clock {
				return false
			}
		}
		return !slices.ContainsFunc(p.plans.latest, func(c *compiled) bool { return c.began.clock < last.clock && slices.Contains(c.lineage, digest) })
	})
}

func (p *planner) compile(c *compiled, rec store.Record) error {
	p.turns <- struct{}{}
	defer func() { <-p.turns }()
	var lineage []Generation
	inherited := 0
	for age, r := range p.lineage(rec) {
		boots, err := p.sample(r.Digest)
		if err != nil {
			return err
		}
		// The parent is listed even if its record is not here yet: its boots may follow it.
		c.lineage = append(c.lineage[:age], r.Digest, r.Parent)
		lineage = append(lineage, Generation{index.New(p.store, r.Digest, r.Size), boots})
		if age == 0 {
			c.full = len(boots) == sampleSize
		} else {
			inherited += len(boots)
			if inherited >= enoughBoots {
				c.lineage = c.lineage[:age+1]
				break
			}
		}
	}
	plan, err := Compile(p.ctx, lineage)
	if plan != nil {
		c.head, c.pieces = plan.Encode()
	}
	return err
}

// lineage is the image and those of its ancestors that the store still has.
func (p *planner) lineage(rec store.Record) []store.Record {
	lineage := []store.Record{rec}
	for len(lineage) < maxGenerations && rec.Parent != (piece.Name{}) {
		names := p.store.NamesOf(rec.Parent)
		if len(names) == 0 || slices.ContainsFunc(lineage, func(r store.Record) bool { return r.Digest == rec.Parent }) {
			break
		}
		rec = slices.MinFunc(names, store.OldestFirst) // the first to be published names the real parent
		lineage = append(lineage, rec)
	}
	return lineage
}

// Read returns a piece of a recent plan.
func (p *planner) Read(name piece.Name) ([]byte, bool) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	stored, ok := p.plans.pieces[name]
	return stored, ok
}

// forget drops the plans of an image that is gone.
func (p *planner) forget(digest piece.Name) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.plans.drop(digest)
}

func (p *planner) noteChange(digest piece.Name) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.clock++
	p.changes[digest], p.unrefreshed[digest] = change{p.clock, time.Now()}, true
	if p.refresher != nil {
		p.refresher.Stop()
	}
	p.refresher = time.AfterFunc(settle, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.forgetChanges()
		if changed := p.unrefreshed; p.ctx.Err() == nil {
			p.unrefreshed = map[piece.Name]bool{}
			p.workers.Go(func() { p.refresh(changed) })
		}
	})
}

// refresh compiles, before they are asked for, the plans of the newest releases that the changed samples affect.
// Most commits are never booted, so theirs wait for an attach.
func (p *planner) refresh(changed map[piece.Name]bool) {
	left := refreshedPlans
	for _, rec := range slices.Backward(p.releases()) {
		if slices.ContainsFunc(p.lineage(rec), func(r store.Record) bool { return changed[r.Digest] }) {
			_, _ = p.Plan(p.ctx, rec)
			left--
		}
		if left == 0 || p.ctx.Err() != nil {
			return
		}
	}
}
