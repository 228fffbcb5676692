package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

const (
	// uploadGrace spares pieces that no image has claimed yet. It is far longer than an upload and its retries.
	uploadGrace = 24 * time.Hour
	// A pack is rewritten once it is more than 1/rewriteShare dead. So gc copies at most 15 bytes for each that it frees.
	rewriteShare = 16
	// gapPatience is the wait for a moment with no publish. It is short, so that the caller can say what it waits for.
	gapPatience = 2 * time.Second
)

// ErrPublishing means that Collect did nothing, and is worth repeating.
var ErrPublishing = errors.New("gc has to wait for the publishes under way")

// Report says what Collect did, or would do.
type Report struct {
	Images    []string `json:"images"`    // removed images whose records go
	Spared    []string `json:"spared"`    // removed images that are still in use
	Deleted   int      `json:"deleted"`   // packs, the rewritten ones included
	Rewritten int      `json:"rewritten"` // packs whose live pieces are copied first
	Freed     int64    `json:"freed"`     // bytes
	Kept      int64    `json:"kept"`      // bytes
}

// Plan says what Collect may free.
type Plan struct {
	Free   []string     // removed images; a dry run takes these names as removed
	Keep   []piece.Name // digests in use, with or without a record
	DryRun bool
}

// A collection is one run of Collect.
type collection struct {
	*Store
	table  *table
	fates  []fate // parallels table.entries; set on a piece's first entry
	whole  bool   // every needed piece is in the table
	report Report
}

type fate uint8

const (
	unclaimed fate = iota
	retired        // only removed images use it
	needed
)

// Collect frees the space of a plan's images, and of uploads abandoned for a day. It needs a moment with
// no publish, and holds up new ones only from then on. It deletes nothing if damage hides what an image needs.
func (s *Store) Collect(ctx context.Context, plan Plan) (Report, error) {
	mode := exclusive
	if plan.DryRun {
		mode = shared
	}
	waiting, cancel := context.WithTimeout(ctx, gapPatience)
	defer cancel()
	release, err := s.lock(waiting, &s.content, mode)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return Report{}, ErrPublishing
	} else if err != nil {
		return Report{}, err
	}
	defer release()
	t, err := s.refresh()
	if err != nil {
		return Report{}, err
	}
	c := &collection{Store: s, table: t, fates: make([]fate, len(t.entries)), whole: true}
	if err := c.mark(ctx, plan); err != nil {
		return Report{}, err
	}
	live, err := c.chooseCopies(ctx)
	if err != nil {
		return Report{}, err
	}
	doomed := c.choosePacks(live)
	if plan.DryRun {
		return c.report, nil
	}
	return c.report, c.sweep(ctx, doomed, live)
}

// mark sets the fates.
func (c *collection) mark(ctx context.Context, plan Plan) error {
	images, err := c.readRecords()
	if err != nil {
		return err
	}
	const advice = "nothing was deleted, because what it needs is unknown; repair or remove it first"
	for name, err := range images.unreadable {
		return fmt.Errorf("image %s: %s: %w", name, advice, err)
	}
	keep := slices.Clone(plan.Keep)
	for i, r := range slices.Concat(images.removed, images.live) {
		switch free := slices.Contains(plan.Free, r.Name); {
		case i >= len(images.removed) && (!free || !plan.DryRun):
			if err := c.markImage(ctx, r.Digest, needed, true); err != nil {
				return fmt.Errorf("image %s: %s: %w", r.Name, advice, err)
			}
		case !free || slices.Contains(plan.Keep, r.Digest):
			c.report.Spared = append(c.report.Spared, r.Name)
			keep = append(keep, r.Digest)
		default:
			c.report.Images = append(c.report.Images, r.Name)
			_ = c.markImage(ctx, r.Digest, retired, false) // what damage hides goes after uploadGrace
		}
	}
	for _, digest := range keep {
		if err := c.markImage(ctx, digest, needed, false); err != nil {
			return fmt.Errorf("image %s, which is in use: %s: %w", digest, advice, err)
		}
	}
	return ctx.Err()
}

// markImage fails on a page that is damaged or, if the image is bound, absent.
func (c *collection) markImage(ctx context.Context, digest piece.Name, f fate, bound bool) error {
	var damage error
	err := c.walk(ctx, digest, index.AnySize, func(ref piece.Ref, readable bool) {
		k := keyOf(ref.Name)
		i := c.table.entries.search(k)
		present := i < len(c.fates) && c.table.entries[i].key == k
		if present {
			c.fates[i] = max(c.fates[i], f)
		} else if f == needed {
			c.whole = false
		}
		if !readable && (present || bound || len(c.table.unreadable) > 0) {
			damage = fmt.Errorf("index page %s is missing or %w", ref.Name, ErrDamaged)
		}
	})
	return errors.Join(err, damage)
}

// chooseCopies returns the locations to keep, by pack.
func (c *collection) chooseCopies(ctx context.Context) (map[uint32][]location, error) {
	live := map[uint32][]location{}
	young := func(e entry) bool { return time.Since(packTime(c.table.packs[e.pack].name)) < uploadGrace }
	buf := make([]byte, piece.MaxStored)
	for i := 0; i < len(c.fates) && ctx.Err() == nil; {
		first := i
		for i < len(c.fates) && c.table.entries[i].key == c.table.entries[first].key {
			i++
		}
		copies := c.table.entries[first:i]
		if f := c.fates[first]; f == retired || f == unclaimed && !slices.ContainsFunc(copies, young) {
			continue
		}
		if len(copies) > 1 { // one good copy is enough; if none is, all stay
			// The newest is preferred, so that a pack whose rewriting was cut short is all dead.
			copies = slices.SortedFunc(slices.Values(copies), func(a, b entry) int {
				return strings.Compare(c.table.packs[b.pack].name, c.table.packs[a.pack].name)
			})
			good := slices.IndexFunc(copies, func(e entry) bool {
				stored, err := c.files.read(c.fs, c.table.packs[e.pack], e.location, buf)
				return err == nil && keyOf(piece.Sum(stored)) == e.key
			})
			if good >= 0 {
				copies = copies[good : good+1]
			}
		}
		for _, e := range copies {
			live[e.pack] = append(live[e.pack], e.location)
		}
	}
	return live, ctx.Err()
}

// choosePacks returns the packs to delete, those with least to copy first, so that each makes room for the next.
func (c *collection) choosePacks(live map[uint32][]location) []*pack {
	var dead, partly []*pack
	toCopy := map[*pack]int64{}
	for _, number := range slices.Sorted(maps.Keys(c.table.packs)) {
		p, liveBytes := c.table.packs[number], int64(footerBytes)
		for _, at := range live[number] {
			liveBytes += int64(at.size) + int64(rowBytes)
		}
		switch {
		case len(live[number]) == 0:
			dead, liveBytes = append(dead, p), 0
		case p.size-liveBytes > p.size/rewriteShare:
			partly, toCopy[p] = append(partly, p), liveBytes
		default:
			liveBytes = p.size
		}
		c.report.Kept += liveBytes
		c.report.Freed += p.size - liveBytes
	}
	for name, err := range c.table.unreadable {
		// A file that is no pack any more stays until nothing can be salvaged from it.
		if info, statErr := c.fs.Stat(c.path(packsDir, name)); statErr == nil && c.whole && errors.Is(err, ErrDamaged) {
			dead = append(dead, &pack{path: c.path(packsDir, name)})
			c.report.Freed += info.Size()
		}
	}
	c.report.Deleted, c.report.Rewritten = len(dead)+len(partly), len(partly)
	slices.SortStableFunc(partly, func(a, b *pack) int { return cmp.Compare(toCopy[a], toCopy[b]) })
	return append(dead, partly...)
}
