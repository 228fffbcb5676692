package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/image/piece"
)

const (
	// uploadGrace spares pieces that no image has claimed yet. It is far longer than an upload and its retries.
	uploadGrace = 24 * time.Hour
	// A pack is rewritten once it is more than 1/rewriteShare dead. So gc copies at most 15 bytes for each that it frees.
	rewriteShare = 16
	// gapTimeout is the wait for a moment with no Pin. It is short, so that the caller can say what it waits for.
	gapTimeout = 2 * time.Second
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
	// Retire has the digests of freed images that have no record here, whose pieces would pass for an upload that may be repeated.
	Retire []piece.Name
	// Unrecord has removed images that stay, by their digests in Keep, so that their records can go if those cannot be read.
	Unrecord []string
	// Named lists the catalogue's images whose records are not in the store. It is called once no name is being bound, since a publish
	// that Collect has waited for may have left such a name. It may be nil.
	Named func() []Record
	// Strict also refuses while a live image lacks a sound piece. Its elders may be all that can boot, so no name may go.
	Strict bool
}

// A collection is one run of Collect.
type collection struct {
	*Store
	table  *table
	fates  []fate // parallels table.entries; set on a piece's first entry
	leased []bool // the same, for the pieces that a publish relies on
	whole  bool   // every needed piece is in the table, and none is known to be damaged
	report Report
	// unrecorded has the images that lose only their records.
	unrecorded []string
}

type fate uint8

const (
	unclaimed fate = iota
	retired        // only removed images use it
	needed
)

// Collect frees the space of a plan's images, and of uploads that were abandoned a day ago or crowd the disk. It needs a moment with no Pin or Finder,
// and holds up publishes only from then on. It spares what leases rely on. It deletes nothing while anything that may tell what an image needs
// cannot be read, and no pack that may hold a piece which an image lacks.
func (s *Store) Collect(ctx context.Context, plan Plan) (Report, error) {
	release, err := s.lockToCollect(ctx, plan.DryRun)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return Report{}, ErrPublishing
	} else if err != nil {
		return Report{}, err
	}
	defer release()
	if !plan.DryRun {
		defer s.pauseLeases()()
	}
	t, err := s.refresh()
	if err != nil {
		return Report{}, err
	}
	c := &collection{Store: s, table: t, fates: make([]fate, len(t.entries)), leased: make([]bool, len(t.entries)), whole: true}
	if err := c.markLeased(ctx); err != nil { // first, since a publish ends its lease only after its image has a name
		return Report{}, err
	}
	if err := c.mark(ctx, plan); err != nil {
		return Report{}, err
	}
	live, err := c.chooseCopies(ctx)
	if err != nil {
		return Report{}, err
	}
	doubted, err := c.doubtedPacks(ctx, live)
	if err != nil {
		return Report{}, err
	}
	doomed := c.choosePacks(live, doubted)
	if plan.DryRun {
		return c.report, nil
	}
	return c.report, c.sweep(ctx, doomed, live)
}

// lockToCollect waits up to gapTimeout for the content.
func (s *Store) lockToCollect(ctx context.Context, dryRun bool) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, gapTimeout)
	defer cancel()
	if dryRun {
		return s.Pin(ctx)
	}
	return s.lock(ctx, &s.content, exclusive)
}

// fated yields every copy, with its piece's fate.
func (c *collection) fated(yield func(entry, fate) bool) {
	first := 0
	for i, e := range c.table.entries {
		if e.key != c.table.entries[first].key {
			first = i
		}
		if !yield(e, c.fates[first]) {
			return
		}
	}
}

// uploads finds the packs that may be an unfinished upload's: they are young, and no image has most of their bytes.
// The unclaimed pieces of any other are what an earlier collection left of a removed image.
func (c *collection) uploads() map[uint32]bool {
	claimed := map[uint32]int64{}
	for e, f := range c.fated {
		if f != unclaimed {
			claimed[e.pack] += int64(e.size)
		}
	}
	uploads, bytes := map[uint32]bool{}, int64(0)
	for number, p := range c.table.packs {
		if time.Since(packTime(p.name)) < uploadGrace && claimed[number] <= p.size/2 {
			uploads[number], bytes = true, bytes+p.size-claimed[number]
		}
	}
	if c.crowdedBy(bytes) {
		return nil
	}
	return uploads
}

// crowdedBy reports whether some bytes of uploads take more room than is left, and only save a repeat its time.
func (c *collection) crowdedBy(bytes int64) bool {
	for range c.leases.Range {
		return false
	}
	free, _, err := c.fs.Space(c.dir)
	return err == nil && c.whole && bytes > free
}

// chooseCopies returns the copies to keep, by pack.
func (c *collection) chooseCopies(ctx context.Context) (map[uint32]entries, error) {
	live := map[uint32]entries{}
	uploads := c.uploads()
	young := func(e entry) bool { return uploads[e.pack] }
	keep := func(copies entries) {
		for _, e := range copies {
			live[e.pack] = append(live[e.pack], e)
		}
	}
	var doubled []entries
	for i := 0; i < len(c.fates) && ctx.Err() == nil; {
		first := i
		for i < len(c.fates) && c.table.entries[i].key == c.table.entries[first].key {
			i++
		}
		copies := c.table.entries[first:i]
		if f := c.fates[first]; !c.leased[first] && (f == retired || f == unclaimed && !slices.ContainsFunc(copies, young)) {
			continue
		}
		if len(copies) > 1 {
			// The newest is preferred, so that a pack whose rewriting was cut short is all dead.
			doubled = append(doubled, slices.SortedFunc(slices.Values(copies), func(a, b entry) int {
				return strings.Compare(c.table.packs[b.pack].name, c.table.packs[a.pack].name)
			}))
		} else {
			keep(copies)
		}
	}
	good, err := c.inspect(c.table).firstSound(ctx, doubled)
	if err != nil {
		return nil, err
	}
	for i, copies := range doubled {
		if good[i] >= 0 { // one good copy is enough; if none is, all stay
			copies = copies[good[i]:][:1]
		}
		keep(copies)
	}
	return live, ctx.Err()
}

// choosePacks returns the packs to delete, those with least to copy first, so that each makes room for the next.
func (c *collection) choosePacks(live map[uint32]entries, doubted map[uint32]bool) []*pack {
	var dead, partly []*pack
	toCopy := map[*pack]int64{}
	for _, number := range slices.Sorted(maps.Keys(c.table.packs)) {
		p, liveBytes := c.table.packs[number], int64(footerBytes)
		for _, at := range live[number] {
			liveBytes += int64(at.size) + int64(rowBytes)
		}
		switch {
		case doubted[number] || !ownPack().MatchString(p.name):
			liveBytes = p.size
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
		if info, statErr := c.fs.Stat(c.path(packsDir, name)); statErr == nil && c.whole && ownPack().MatchString(name) && errors.Is(err, ErrDamaged) {
			dead = append(dead, &pack{path: c.path(packsDir, name)})
			c.report.Freed += info.Size()
		}
	}
	c.report.Deleted, c.report.Rewritten = len(dead)+len(partly), len(partly)
	slices.SortStableFunc(partly, func(a, b *pack) int { return cmp.Compare(toCopy[a], toCopy[b]) })
	return append(dead, partly...)
}
