package store

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// A guard has the last word on each deletion, and takes it from nothing that is derived. It compares the pieces that would go, as their
// packs' own tables name them, with the indexes' own pages and with what the publishes have asked for. It remembers what it has compared,
// so a later round costs only what has been published since, and that is all that holds up a publish.
type guard struct {
	going  entries // sorted
	survey *survey
	leases map[*Lease]int // see reliances

	mu   sync.Mutex // guards hits and the shares' spared during a survey
	hits int        // how often a piece that was to go has turned out to be needed
}

// postGuard makes a guard for the next of the doomed packs, as many as its memory allows, and has it take its first round.
func (c *collection) postGuard(ctx context.Context) error {
	var going entries
	for ; c.guarded < len(c.doomed) && len(going) < c.limits.guardedRows; c.guarded++ {
		p := c.doomed[c.guarded]
		if p.number == 0 {
			continue
		}
		all, err := c.entriesAt(c.table, p.pack, nil)
		if err != nil {
			return err
		}
		going = append(going, slices.DeleteFunc(all, func(e entry) bool { return p.live.has(e.row) || p.doubled.has(e.row) })...)
	}
	c.restartGuard(going)
	return c.patrolAhead(ctx)
}

// patrolAhead leaves little for the round that holds up the publishes.
func (c *collection) patrolAhead(ctx context.Context) error {
	return c.patrol(ctx, c.recent(), func() error { return c.ReviewRecords() })
}

func (c *collection) restartGuard(going entries) {
	c.guard = &guard{going: going.sorted(), survey: c.newSurvey(c.spareRefs), leases: map[*Lease]int{}}
}

// patrol spares each doomed pack that would take with it a piece that an image or a publish needs now.
// The round before a deletion must list the records, and read each that another program may have replaced.
func (c *collection) patrol(ctx context.Context, now *table, review func() error) error {
	relied, err := c.reliances(c.guard.leases) // first, as in mark
	if err != nil {
		return err
	}
	for _, keys := range relied.pieces {
		c.spare(len(keys), func(i int) key { return keys[i] })
	}
	for _, digest := range relied.images {
		_, _ = c.spareImage(ctx, digest) // one whose index is damaged cannot be bound
	}
	all, err := c.readClaims(review)
	if err != nil {
		return err
	} else if err := c.checkPacks(now); err != nil {
		return err
	}
	for _, n := range all.needs {
		hits := c.guard.hits
		unreadable, err := c.spareImage(ctx, n.digest)
		if err == nil {
			err = c.checkPages(now, n, unreadable)
		}
		if err != nil {
			return c.refuseFor(n, err)
		} else if c.guard.hits > hits && c.wholeImages[n.digest] {
			c.distrust()
			return c.refusal("an error in the store's note of what image "+n.digest.String()+" uses", "run gc again, which makes that note anew", ErrDamaged)
		}
	}
	return ctx.Err()
}

// distrust drops all that is derived, since some of it is wrong in a way that its checksums do not show.
func (c *collection) distrust() {
	c.pruneSections(nil)
	for _, r := range c.Store.table.Load().runs {
		r.damaged.Store(true)
	}
	c.recalls[byName].clear()
}

// checkPages fails on a page that is damaged, that may be in an unreadable pack or, if the image is bound, that is absent.
// One that is being copied lacks some.
func (c *collection) checkPages(now *table, n neededImage, unreadable []piece.Ref) error {
	for _, page := range unreadable {
		if copies, err := now.find(keyOf(page.Name)); err != nil {
			return err
		} else if n.bound || len(copies) > 0 || len(now.unreadable) > 0 {
			return fmt.Errorf("index page %s is missing or %w", page.Name, ErrDamaged)
		}
	}
	return nil
}

// spareImage returns the pages that cannot be read.
func (c *collection) spareImage(ctx context.Context, digest piece.Name) ([]piece.Ref, error) {
	_, unreadable, err := c.guard.survey.add(ctx, digest, index.AnySize)
	_, _ = c.spareRefs(unreadable)
	return unreadable, err
}

// spareRefs is the survey's sift. It finds no fault.
func (c *collection) spareRefs(refs []piece.Ref) ([]piece.Ref, error) {
	c.spare(len(refs), func(i int) key { return keyOf(refs[i].Name) })
	return nil, nil
}

func (c *collection) spare(count int, keyAt func(int) key) {
	g := c.guard
	for _, copies := range g.going.findEach(count, keyAt) {
		for _, e := range copies {
			g.mu.Lock()
			c.shares[e.pack].spared = !c.shares[e.pack].deleted
			g.hits++
			g.mu.Unlock()
		}
	}
}
