package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// refusal is the error of a collection that cannot tell what is needed.
func (c *collection) refusal(what, advice string, cause error) error {
	outcome := "nothing was deleted"
	if c.swept {
		outcome = "gc has stopped"
	}
	return fmt.Errorf("%s, because of %s; %s: %w", outcome, what, advice, cause)
}

// An IncompleteError refuses a collection for an image that has no live record here, and so may only be waiting for its copy.
type IncompleteError struct {
	error
	Digest piece.Name
}

func (e IncompleteError) Unwrap() error { return e.error }

const repairFirst = "repair it with `swarmboot verify`, or remove it"

// claims are what the records and the plan say of the images at one moment.
type claims struct {
	needs   []neededImage
	retired []piece.Name
	// The names of removed images. The unrecorded lose only their records.
	freed, spared, unrecorded []string
}

// A neededImage is an image that stays.
type neededImage struct {
	name   string // empty for one that is only in use
	digest piece.Name
	bound  bool // it has a live record here, and so all of its pages
}

func (c *collection) refuseFor(n neededImage, cause error) error {
	switch {
	case n.bound:
		return c.refusal("image "+n.name, repairFirst, cause)
	case n.name != "":
		return IncompleteError{c.refusal("image "+n.name, repairFirst, cause), n.digest}
	}
	return IncompleteError{c.refusal(fmt.Sprintf("image %s, which is in use", n.digest), "repair it with `swarmboot verify`", cause), n.digest}
}

// readClaims fails on a record that cannot be read, unless it is known to be of no use.
func (c *collection) readClaims(review func() error) (all claims, _ error) {
	images, err := c.recordsAfter(review())
	if err == nil {
		err = c.checkRecords(images, &all)
	}
	if err != nil {
		return all, err
	}
	keep, isFree, isKept := slices.Clone(c.plan.Keep), setOf(c.plan.Free), setOf(c.plan.Keep)
	for i, r := range slices.Concat(images.removed, images.live) {
		switch free := isFree[r.Name]; {
		case i >= len(images.removed) && (!free || !c.plan.DryRun):
			all.needs = append(all.needs, neededImage{r.Name, r.Digest, true})
		case !free || isKept[r.Digest]:
			all.spared, keep = append(all.spared, r.Name), append(keep, r.Digest)
		default:
			all.freed, all.retired = append(all.freed, r.Name), append(all.retired, r.Digest)
		}
	}
	all.retired = append(all.retired, c.plan.Retire...)
	if c.plan.Named != nil {
		for _, r := range c.plan.Named() {
			all.needs = append(all.needs, neededImage{name: r.Name, digest: r.Digest})
		}
	}
	for _, digest := range keep {
		all.needs = append(all.needs, neededImage{digest: digest})
	}
	return all, nil
}

func setOf[T comparable](list []T) map[T]bool {
	set := make(map[T]bool, len(list))
	for _, member := range list {
		set[member] = true
	}
	return set
}

// checkPacks fails on a pack that cannot be read, unless it is known to be no pack any more.
func (c *collection) checkPacks(t *table) error {
	for name, err := range t.unreadable {
		if ownPack().MatchString(name) && !errors.Is(err, ErrDamaged) {
			return c.refusal("a pack that cannot be read", "make it readable, or move it away and run `swarmboot verify`", err)
		}
	}
	return nil
}

func (c *collection) checkRecords(images recordFiles, all *claims) error {
	for name, err := range images.unreadable {
		return c.refusal("image "+name, repairFirst, err)
	}
	for name, err := range images.unreadableRemoved {
		switch {
		case slices.Contains(c.plan.Free, name):
			all.freed = append(all.freed, name)
		case slices.Contains(c.plan.Unrecord, name):
			all.unrecorded = append(all.unrecorded, name)
		default:
			return c.refusal("the removed image "+name+", on which a VM may stand", "start or forget the hosts that are down, or restore its record", err)
		}
	}
	return nil
}

// UnreadableRemoved says what is wrong with each record of a removed image that cannot be read.
func (s *Store) UnreadableRemoved() (map[string]error, error) {
	images, err := s.readRecords()
	return images.unreadableRemoved, err
}

// mark takes the table, and unites the rows that the images and the publishes use.
func (c *collection) mark(ctx context.Context) (err error) {
	c.needed, c.leased = rowSet{}, rowSet{}
	c.wholeSections, c.wholeImages = map[key]bool{}, map[piece.Name]bool{}
	// The publishes come first, since one ends its lease only after its image has a name. The table comes last, to have all of their packs.
	relied, err := c.reliances(map[*Lease]int{})
	if err != nil {
		return err
	}
	c.first, err = c.readClaims(c.RereadRecords)
	if err != nil {
		return err
	}
	c.table, err = c.relist()
	if err != nil {
		return err
	} else if err := c.checkPacks(c.table); err != nil {
		return err
	}
	for _, keys := range relied.pieces {
		err := c.table.lookUp(len(keys), func(i int) key { return keys[i] }, func(_ int, copies entries) {
			if len(copies) > 0 {
				c.leased.add(copies[0].pack, copies[0].row)
			}
		})
		if err != nil {
			return err
		}
	}
	for _, n := range c.first.needs {
		if err := c.markNeeded(ctx, n); err != nil {
			return c.refuseFor(n, err)
		}
	}
	for _, digest := range relied.images {
		_, _ = c.markImage(ctx, digest, nil, c.leased) // one whose index is damaged cannot be bound
	}
	marked := maps.Clone(c.wholeSections)
	for _, digest := range c.first.retired {
		_, _ = c.markImage(ctx, digest, marked, c.retired) // what damage hides goes after uploadGrace
	}
	return ctx.Err()
}

// markNeeded fails for a strict plan if a live image lacks a piece, as far as is known. The guard judges its pages.
func (c *collection) markNeeded(ctx context.Context, n neededImage) error {
	if c.wholeImages[n.digest] {
		return nil
	}
	lacking, err := c.markImage(ctx, n.digest, c.wholeSections, c.needed)
	if err != nil || len(lacking) == 0 {
		c.wholeImages[n.digest] = err == nil
		return err
	}
	c.whole = false
	if n.bound && c.plan.Strict {
		lacking, err = c.confirmLacking(ctx, distinct(lacking))
		if err == nil && len(lacking) > 0 {
			return fmt.Errorf("%d pieces are missing or %w", len(lacking), ErrDamaged)
		}
	}
	return err
}

// markImage also marks the pieces whose every copy seems damaged, since the fault may pass.
func (c *collection) markImage(ctx context.Context, digest piece.Name, marked map[key]bool, rows rowSet) ([]piece.Ref, error) {
	lacking, err := c.visitUses(ctx, c.table, digest, index.AnySize, marked, rows.addAll)
	return lacking, errors.Join(err, c.table.lookUp(len(lacking), func(i int) key { return keyOf(lacking[i].Name) }, func(_ int, copies entries) {
		for _, e := range copies {
			rows.add(e.pack, e.row)
		}
	}))
}
