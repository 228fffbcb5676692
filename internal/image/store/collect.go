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
	// gapTimeout is the first wait for a moment with no Pin. It is short, so that the caller can say what it waits for.
	gapTimeout = 2 * time.Second
	// laterGapTimeout is longer, since the marking would have to be repeated.
	laterGapTimeout = 30 * time.Second
)

// ErrPublishing means that Collect has not finished, and is worth repeating.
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
	// Named lists the images that the catalogue keeps, whether or not their records are in the store; a removed one has only its digest.
	// It is called again before each deletion, while no name is being bound, since a publish may have left a name. It may be nil.
	Named func() []Record
	// IsFinal reports whether the log has bound a name to a digest, so that no program replaces that record while the collection runs.
	// Such a record is not read again before each deletion. It may be nil.
	IsFinal func(name string, digest piece.Name) bool
	// Strict also refuses while a live image lacks a sound piece. Its elders may be all that can boot, so no name may go.
	Strict bool
}

// A collection is one run of Collect.
type collection struct {
	*Store
	plan  Plan
	table *table
	// first is what the records said at the start. A later reading only adds needs.
	first claims

	// What the sections and the piece table say. It only nominates packs.
	needed, retired, leased rowSet
	wholeSections           map[key]bool // of the needed images
	wholeImages             map[piece.Name]bool
	whole                   bool // every needed piece is in the table, and none is known to be damaged

	shares  map[uint32]*share // by pack
	doomed  []*share
	guarded int // of those, how many a guard has been posted for
	guard   *guard
	written []string      // the packs with its copies
	paused  time.Duration // the publishes, last time
	swept   bool          // a pack has been deleted
}

// A heldUp is what a collection that ErrPublishing has ended leaves to its repeat.
type heldUp struct {
	done Report
	// retired can no longer be marked if the removed images' pages have gone, and would pass for an upload.
	retired rowSet
}

// A share is what a collection makes of one pack.
type share struct {
	*pack
	live      rowFlags // stay, if need be in another pack
	vital     rowFlags // of those, the ones that an image needs
	doubled   rowFlags // go, since another copy has been read and stays
	liveBytes int64    // of the pieces
	liveRows  int64
	claimed   int64 // bytes that belong to an image, even a removed one
	doubted   bool  // it may hold a needed piece that has no sound copy

	copied  bool // its live pieces are in a new pack too
	spared  bool // under guard.mu: a publish has come to rely on a piece that was to go with it
	deleted bool
}

// rowFlags has a bit for each row of a pack. It is quicker than a rowSet for rows that come in no order.
type rowFlags []uint64

func (f rowFlags) has(row uint32) bool { return int(row/64) < len(f) && f[row/64]>>(row%64)&1 != 0 }

func (f *rowFlags) add(row uint32) {
	if lack := int(row/64) + 1 - len(*f); lack > 0 {
		*f = append(*f, make(rowFlags, lack)...)
	}
	(*f)[row/64] |= 1 << (row % 64)
}

type fate uint8

const (
	unclaimed fate = iota
	retired        // only removed images use it
	needed
)

// Collect frees the space of a plan's images, and of uploads that were abandoned a day ago or crowd the disk. It marks and copies beside
// publishes, and needs a moment with no Pin or Finder for each deletion. It spares what leases rely on. It deletes nothing while anything
// that may tell what an image needs cannot be read, and no pack that may hold a piece which an image lacks.
func (s *Store) Collect(ctx context.Context, plan Plan) (Report, error) {
	release, err := s.lock(ctx, &s.sweeping, exclusive)
	if err != nil {
		return Report{}, err
	}
	defer release()
	if !plan.DryRun {
		release, err := s.awaitGap(ctx, gapTimeout)
		if err != nil {
			return Report{}, err
		}
		release()
	}
	earlier := cmp.Or(s.heldUp.Load(), &heldUp{})
	c := &collection{Store: s, plan: plan, whole: true, retired: rowSet{}}
	c.retired.addAll(earlier.retired)
	for _, step := range []func(context.Context) error{c.mark, c.chooseCopies, c.doubtPacks, c.choosePacks} {
		if err := step(ctx); err != nil {
			return Report{}, err
		}
	}
	if plan.DryRun {
		return c.report(Report{}), nil
	}
	err = c.sweep(ctx)
	report := c.report(earlier.done)
	s.heldUp.Store(nil)
	if errors.Is(err, ErrPublishing) {
		s.heldUp.Store(&heldUp{report, c.retired})
	}
	report.Freed = max(0, report.Freed) // a pack may have been copied, and then spared
	return report, err
}

// awaitGap locks the content.
func (s *Store) awaitGap(ctx context.Context, timeout time.Duration) (release func(), err error) {
	waiting, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	release, err = s.lock(waiting, &s.content, exclusive)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return nil, ErrPublishing
	}
	return release, err
}

// allNeeded reports whether images use the whole of a pack, as they do most.
func (c *collection) allNeeded(p *pack) bool {
	return !p.hasGaps && c.needed[p.number] != nil && c.needed[p.number].GetCardinality() == uint64(p.rows)
}

// scanFates shows every piece's copies with its fate, and whether a publish relies on it. Sections may name different copies of one piece.
// It leaves out the pieces whose only copy is in a pack for which skip is true.
func (c *collection) scanFates(ctx context.Context, skip func(*pack) bool, begin func(), show func(copies entries, f fate, leased bool)) error {
	marks := make([]struct{ needed, retired, leased rowFlags }, c.table.lastNumber+1)
	var skipped rowFlags // by number
	for number, p := range c.table.packs {
		if skip(p) {
			skipped.add(number)
		}
		m := &marks[number]
		m.needed, m.retired, m.leased = c.needed.flags(number), c.retired.flags(number), c.leased.flags(number)
	}
	return c.table.scan(ctx, begin, func(copies entries) {
		if len(copies) == 1 && skipped.has(copies[0].pack) {
			return
		}
		f, leased := unclaimed, false
		for _, e := range copies {
			m := &marks[e.pack]
			if m.needed.has(e.row) {
				f = needed
			} else if m.retired.has(e.row) {
				f = max(f, retired)
			}
			leased = leased || m.leased.has(e.row)
		}
		show(copies, f, leased)
	})
}

func (s rowSet) flags(pack uint32) rowFlags {
	if s[pack] == nil {
		return nil
	}
	return s[pack].ToDense()
}

// uploads finds the packs that may be an unfinished upload's: they are young, and no image has most of their bytes.
// The unclaimed pieces of any other are what an earlier collection left of a removed image.
func (c *collection) uploads() map[uint32]bool {
	uploads, bytes := map[uint32]bool{}, int64(0)
	for number, p := range c.shares {
		if time.Since(packTime(p.name)) < uploadGrace && p.claimed <= p.size/2 {
			uploads[number], bytes = true, bytes+p.size-p.claimed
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

// chooseCopies finds the live copies. A second scan is needed only if some packs turn out to be uploads.
func (c *collection) chooseCopies(ctx context.Context) error {
	doubles, err := c.divide(ctx, nil)
	if uploads := c.uploads(); err == nil && len(uploads) > 0 {
		doubles, err = c.divide(ctx, uploads)
	}
	if err != nil {
		return err
	}
	pieces := make([]entries, len(doubles))
	for i, d := range doubles {
		// The newest is preferred, so that a pack whose rewriting was cut short is all dead.
		slices.SortStableFunc(d.copies, func(a, b entry) int { return strings.Compare(c.shares[b.pack].name, c.shares[a.pack].name) })
		pieces[i] = d.copies
	}
	good, err := c.inspect(c.table).firstSound(ctx, pieces)
	if err != nil {
		return err
	}
	for i, d := range doubles {
		for j, e := range d.copies {
			if good[i] < 0 || good[i] == j { // one good copy is enough; if none is, all stay
				c.shares[e.pack].keep(e, d.fate)
			} else {
				c.shares[e.pack].doubled.add(e.row)
			}
		}
	}
	return nil
}

// A double is a live piece with several copies.
type double struct {
	copies entries
	fate   fate
}

// divide makes the shares, but for the doubles.
func (c *collection) divide(ctx context.Context, uploads map[uint32]bool) (doubles []double, _ error) {
	shares := make([]*share, c.table.lastNumber+1)
	err := c.scanFates(ctx, c.allNeeded, func() {
		c.shares, doubles = map[uint32]*share{}, nil
		for number, p := range c.table.packs {
			shares[number] = c.newShare(p)
			c.shares[number] = shares[number]
		}
	}, func(copies entries, f fate, leased bool) {
		young := false
		for _, e := range copies {
			if p := shares[e.pack]; p.live.has(e.row) { // newShare has kept it, but it is a double
				p.drop(e)
			} else if f != unclaimed {
				p.claimed += int64(e.size)
			} else {
				young = young || uploads[e.pack]
			}
		}
		switch {
		case f != needed && !leased && !young:
		case len(copies) > 1:
			doubles = append(doubles, double{slices.Clone(copies), f})
		default:
			shares[copies[0].pack].keep(copies[0], f)
		}
	})
	return doubles, err
}

// newShare keeps all of a pack that is all needed, and nothing of another.
func (c *collection) newShare(p *pack) *share {
	if !c.allNeeded(p) {
		return &share{pack: p}
	}
	bytes := int64(p.firstRow)
	return &share{pack: p, live: c.needed.flags(p.number), vital: c.needed.flags(p.number), liveBytes: bytes, liveRows: int64(p.rows), claimed: bytes}
}

func (p *share) drop(e entry) {
	p.live[e.row/64] &^= 1 << (e.row % 64)
	p.liveBytes, p.liveRows = p.liveBytes-int64(e.size), p.liveRows-1
}

func (p *share) keep(e entry, f fate) {
	p.live.add(e.row)
	p.liveBytes, p.liveRows = p.liveBytes+int64(e.size), p.liveRows+1
	if f == needed {
		p.vital.add(e.row)
	}
}

// doubtPacks finds those that may hold a needed piece which has no sound copy: damaged, under a damaged row, or under none.
func (c *collection) doubtPacks(ctx context.Context) error {
	if c.whole {
		return nil
	}
	var unsure entries
	err := c.scanFates(ctx, func(*pack) bool { return false }, func() { unsure = nil }, func(copies entries, f fate, _ bool) {
		for _, e := range copies {
			if f == unclaimed || !c.seemsSound(e) && c.shares[e.pack].live.has(e.row) {
				unsure = append(unsure, e)
			}
		}
	})
	if err != nil {
		return err
	}
	sound, err := c.inspect(c.table).check(ctx, unsure)
	for _, p := range c.shares {
		p.doubted = p.hasGaps
	}
	for i, is := range sound {
		p := c.shares[unsure[i].pack]
		p.doubted = p.doubted || !is
	}
	return err
}

// rewrittenBytes is the room that the live copies would take in a new pack.
func (p *share) rewrittenBytes() int64 {
	if p.liveRows == 0 {
		return 0
	}
	return int64(footerBytes) + p.liveBytes + p.liveRows*int64(rowBytes)
}

// choosePacks finds the packs to delete, those with least to copy first, so that each makes room for the next.
func (c *collection) choosePacks(ctx context.Context) error {
	for name, err := range c.table.unreadable {
		// A file that is no pack any more stays until nothing can be salvaged from it.
		if info, statErr := c.fs.Stat(c.path(packsDir, name)); statErr == nil && c.whole && ownPack().MatchString(name) && errors.Is(err, ErrDamaged) {
			c.doomed = append(c.doomed, &share{pack: &pack{name: name, path: c.path(packsDir, name), layout: layout{size: info.Size()}}})
		}
	}
	for _, number := range slices.Sorted(maps.Keys(c.shares)) {
		if p := c.shares[number]; !p.doubted && ownPack().MatchString(p.name) && p.size-p.rewrittenBytes() > p.size/rewriteShare {
			c.doomed = append(c.doomed, p)
		}
	}
	slices.SortStableFunc(c.doomed, func(a, b *share) int { return cmp.Compare(a.rewrittenBytes(), b.rewrittenBytes()) })
	return c.postGuard(ctx)
}

// report adds what has been done, or in a dry run what would be, to the work of the earlier tries.
func (c *collection) report(r Report) Report {
	r.Images, r.Spared, r.Kept = c.first.freed, c.first.spared, c.table.bytes
	for _, p := range c.doomed {
		goes, freed := p.deleted || c.plan.DryRun && !p.spared, int64(0)
		if goes {
			r.Deleted, freed = r.Deleted+1, p.size
		}
		if p.liveRows > 0 && (goes || p.copied) {
			r.Rewritten, freed = r.Rewritten+1, freed-p.rewrittenBytes()
		}
		r.Freed += freed
		if p.number != 0 {
			r.Kept -= freed
		}
	}
	return r
}
