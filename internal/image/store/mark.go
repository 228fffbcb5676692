package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// refusal is the error of a collection that has not begun.
func refusal(what, advice string, cause error) error {
	return fmt.Errorf("nothing was deleted, because of %s; %s: %w", what, advice, cause)
}

// An IncompleteError refuses a collection for an image that has no live record here, and so may only be waiting for its copy.
type IncompleteError struct {
	error
	Digest piece.Name
}

func (e IncompleteError) Unwrap() error { return e.error }

const repairFirst = "repair it with `swarmboot verify`, or remove it"

// mark sets the fates.
func (c *collection) mark(ctx context.Context, plan Plan) error {
	images, err := c.readRecords()
	if err == nil {
		err = c.checkReadable(images, plan)
	}
	if err != nil {
		return err
	}
	keep := slices.Clone(plan.Keep)
	for i, r := range slices.Concat(images.removed, images.live) {
		switch free := slices.Contains(plan.Free, r.Name); {
		case i >= len(images.removed) && (!free || !plan.DryRun):
			if err := c.markLive(ctx, r, plan.Strict); err != nil {
				return refusal("image "+r.Name, repairFirst, err)
			}
		case !free || slices.Contains(plan.Keep, r.Digest):
			c.report.Spared = append(c.report.Spared, r.Name)
			keep = append(keep, r.Digest)
		default:
			c.report.Images = append(c.report.Images, r.Name)
			_ = c.markImage(ctx, r.Digest, retired, false) // what damage hides goes after uploadGrace
		}
	}
	for _, digest := range plan.Retire {
		_ = c.markImage(ctx, digest, retired, false) // likewise
	}
	var named []Record
	if plan.Named != nil {
		named = plan.Named()
	}
	for _, r := range named {
		if err := c.markImage(ctx, r.Digest, needed, false); err != nil {
			return IncompleteError{refusal("image "+r.Name, repairFirst, err), r.Digest}
		}
	}
	for _, digest := range keep {
		if err := c.markImage(ctx, digest, needed, false); err != nil {
			return IncompleteError{refusal(fmt.Sprintf("image %s, which is in use", digest), "repair it with `swarmboot verify`", err), digest}
		}
	}
	return ctx.Err()
}

// checkReadable fails on a record or a pack that cannot be read, unless it is known to be of no use.
func (c *collection) checkReadable(images recordFiles, plan Plan) error {
	for name, err := range images.unreadable {
		return refusal("image "+name, repairFirst, err)
	}
	for name, err := range c.table.unreadable {
		if ownPack().MatchString(name) && !errors.Is(err, ErrDamaged) {
			return refusal("a pack that cannot be read", "make it readable, or move it away and run `swarmboot verify`", err)
		}
	}
	removed, err := c.UnreadableRemoved()
	for name, err := range removed {
		switch {
		case slices.Contains(plan.Free, name):
			c.report.Images = append(c.report.Images, name)
		case slices.Contains(plan.Unrecord, name):
			c.unrecorded = append(c.unrecorded, name)
		default:
			return refusal("the removed image "+name+", on which a VM may stand", "start or forget the hosts that are down, or restore its record", err)
		}
	}
	return err
}

// UnreadableRemoved says what is wrong with each record of a removed image that cannot be read.
func (s *Store) UnreadableRemoved() (map[string]error, error) {
	files, err := s.list(imagesDir)
	unreadable := map[string]error{}
	for _, file := range files {
		name, isRecord := strings.CutSuffix(file, recordSuffix)
		if _, err := s.Image(name); isRecord && errors.Is(err, ErrRemoved) {
			if _, err := s.readRecord(name); err != nil && !errors.Is(err, ErrNotFound) {
				unreadable[name] = err
			}
		}
	}
	return unreadable, err
}

// markLive fails unless an image has its whole index and, if strict, all of its pieces, as far as is known.
func (c *collection) markLive(ctx context.Context, r Record, strict bool) error {
	if err := c.markImage(ctx, r.Digest, needed, true); err != nil || c.whole || !strict {
		return err
	}
	missing, err := c.Missing(ctx, r)
	if err == nil && len(missing) > 0 {
		err = fmt.Errorf("%d pieces are missing or %w", len(missing), ErrDamaged)
	}
	return err
}

// doubtedPacks finds those that may hold a needed piece which has no sound copy: damaged, under a damaged row, or under none.
func (c *collection) doubtedPacks(ctx context.Context, live map[uint32]entries) (map[uint32]bool, error) {
	doubted := map[uint32]bool{}
	if c.whole {
		return doubted, nil
	}
	for number, p := range c.table.packs {
		doubted[number] = p.hasGaps
	}
	var unsure entries
	for e, f := range c.fated {
		if _, bad := c.bad.Load(e.location); f == unclaimed || bad && slices.Contains(live[e.pack], e) {
			unsure = append(unsure, e)
		}
	}
	sound, err := c.inspect(c.table).check(ctx, unsure)
	for i, is := range sound {
		doubted[unsure[i].pack] = doubted[unsure[i].pack] || !is
	}
	return doubted, err
}

// markImage fails on a page that is damaged, that may be in an unreadable pack or, if the image is bound, that is absent.
// One that is being copied lacks some.
func (c *collection) markImage(ctx context.Context, digest piece.Name, f fate, bound bool) error {
	var damage error
	err := c.walk(ctx, digest, index.AnySize, func(ref piece.Ref, readable bool) {
		k := keyOf(ref.Name)
		i, present := c.table.entries.index(k)
		if present {
			c.fates[i] = max(c.fates[i], f)
		}
		if f == needed && !c.anySound(c.table.entries.from(i, k)) {
			c.whole = false
		}
		if !readable && (present || bound || len(c.table.unreadable) > 0) {
			damage = fmt.Errorf("index page %s is missing or %w", ref.Name, ErrDamaged)
		}
	})
	return errors.Join(err, damage)
}
