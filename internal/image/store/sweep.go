package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

const (
	// deletingFor bounds the deletions that one pause of the publishes takes. A file system may need 50 ms to free a pack.
	deletingFor = 200 * time.Millisecond
	// Up to deletedTogether packs share a sync of their folder, as far as they are no larger than a few full ones.
	deletedTogether, bytesTogether = 64, 4 * fullPack
)

func (c *collection) sweep(ctx context.Context) error {
	if err := c.clearIncoming(); err != nil {
		return err
	}
	// Another process may not yet have synced the tombstones and copies that the plan rests on.
	if err := errors.Join(c.fs.SyncDir(c.path(removedDir)), c.fs.SyncDir(c.path(packsDir))); err != nil {
		return err
	}
	defer c.squeezed.Store(false)
	defer c.moves.Clear()
	c.pruneSections(c.wholeSections)
	for done := 0; done < len(c.doomed); {
		if done == c.guarded {
			if err := c.postGuard(ctx); err != nil {
				return err
			}
		}
		doomed := slices.DeleteFunc(slices.Clone(c.doomed[done:c.guarded]), func(p *share) bool { return p.spared || p.deleted })
		if len(doomed) == 0 {
			done = c.guarded
			continue
		}
		batch, err := c.nextBatch(doomed)
		if err == nil {
			err = c.replace(ctx, batch)
		}
		if vfs.NoRoom(err) {
			c.squeezed.Store(true)
			if c.spend(reserveFiles+reserveLoose, 0) { // only now, or whatever fills the disk could take it first
				continue
			}
		}
		if err != nil {
			return err
		}
	}
	// Records go last, so that an interrupted collection still knows what was retired.
	for _, name := range slices.Concat(c.first.freed, c.first.unrecorded) {
		if err := c.fs.Remove(c.recordPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	t, err := c.refresh()
	if err == nil && c.swept && c.keeps {
		for k := range c.wholeSections {
			if !c.sections.get(k).soundIn(t, nil) {
				c.loadSection(t, k) // which follows the moves while they are known
			}
		}
	}
	return errors.Join(err, c.fs.SyncDir(c.path(packsDir)), c.fs.SyncDir(c.path(imagesDir)))
}

// nextBatch makes about one new pack, or less on a disk that is nearly full. Packs with nothing to copy go by themselves, to make room.
func (c *collection) nextBatch(doomed []*share) ([]*share, error) {
	free, _, err := c.fs.Space(c.dir)
	count, bytes := 1, doomed[0].liveBytes
	for ; count < len(doomed); count++ {
		more := doomed[count].liveBytes
		if more > 0 && (bytes == 0 || bytes+more > min(c.packBytes, free/2)) {
			break
		}
		bytes += more
	}
	return doomed[:count], err
}

// replace durably copies some packs' live pieces, and then deletes the packs that the guard lets go.
func (c *collection) replace(ctx context.Context, packs []*share) error {
	w, err := c.NewWriter()
	if err != nil {
		return err
	}
	defer w.Abort()
	w.usesReserve = true
	copied, written := map[*share]entries{}, []string(nil)
	for _, p := range packs {
		copied[p], err = c.copyLive(ctx, w, p)
		if err != nil {
			return err
		}
	}
	for _, p := range w.packs {
		written = append(written, p.name)
	}
	if err := w.Commit(); err != nil {
		return err
	}
	c.written = append(c.written, written...)
	for p, live := range copied {
		p.copied = true
		if err := c.noteMoves(p, live); err != nil {
			return err
		}
	}
	for len(packs) > 0 {
		packs, err = c.deleteSome(ctx, packs)
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteSome pauses the publishes once, and returns the packs that are left for the next pause.
func (c *collection) deleteSome(ctx context.Context, packs []*share) (left []*share, _ error) {
	if !retry.Sleep(ctx, min(c.paused, 2*lockPoll)) { // those that the last pause held up go first
		return nil, ctx.Err()
	}
	if err := c.patrolAhead(ctx); err != nil {
		return nil, err
	}
	release, err := c.awaitGap(ctx, laterGapTimeout)
	if err != nil {
		return nil, err
	}
	defer release()
	defer func(began time.Time) { c.paused = time.Since(began) }(time.Now())
	defer c.pauseLeases()()
	now, err := c.relist()
	if err != nil {
		return nil, err
	} else if !c.standsIn(now) {
		return nil, fmt.Errorf("%w: the store's packs have been changed beside it", ErrPublishing)
	} else if err := c.patrol(ctx, now, func() error { return c.rereadUnlessFinal(c.plan.IsFinal) }); err != nil {
		return nil, err
	}
	packs = slices.DeleteFunc(packs, func(p *share) bool { return p.spared })
	for began := time.Now(); len(packs) > 0 && time.Since(began) < deletingFor; {
		var names []string
		for bytes := int64(0); len(names) < min(deletedTogether, len(packs)) && bytes < bytesTogether; {
			p := packs[len(names)]
			names, bytes, p.deleted = append(names, p.name), bytes+p.size, true
			defer p.swap(nil)
		}
		c.swept, packs = true, packs[len(names):]
		err := vfs.Free(c.fs, c.path(packsDir), names) // a suspended publisher may have them open
		c.listingIsDue.Store(true)
		if err != nil {
			return nil, err
		}
	}
	return packs, nil
}

// standsIn reports whether every pack that the collection counts on is still there, and no file that it took for ruined has been put back.
func (c *collection) standsIn(now *table) bool {
	for number, p := range c.shares {
		if !p.deleted && now.packs[number] == nil {
			return false
		}
	}
	return !slices.ContainsFunc(c.doomed, func(p *share) bool { return p.number == 0 && !p.deleted && now.unreadable[p.name] == nil }) &&
		!slices.ContainsFunc(c.written, func(name string) bool { return now.named[name] == nil })
}

// copyLive returns what it has copied. It fails if a piece that an image needs reads wrong.
func (c *collection) copyLive(ctx context.Context, w *Writer, p *share) (copied entries, _ error) {
	if p.liveRows == 0 {
		return nil, ctx.Err()
	}
	all, err := c.entriesAt(c.table, p.pack, nil)
	if err != nil {
		return nil, err
	}
	buf, lost := make([]byte, piece.MaxStored), entries(nil)
	for _, e := range all {
		if !p.live.has(e.row) {
			continue
		}
		stored, err := c.files.read(c.fs, p.pack, e.location, buf)
		if err != nil && !isDamage(err) {
			return nil, err
		}
		if name := piece.Sum(stored); err == nil && keyOf(name) == e.key {
			if err := w.Add(name, stored); err != nil {
				return nil, err
			}
			copied = append(copied, e)
			continue
		}
		c.suspect(e.location)
		lost = append(lost, e)
		if p.vital.has(e.row) {
			return nil, fmt.Errorf("gc has stopped, because a piece in use is %w in %s: repair it with `swarmboot verify`", ErrDamaged, p.path)
		}
	}
	if len(lost) > 0 { // a publish may yet find them sound
		c.restartGuard(append(lost, c.guard.going...))
	}
	return copied, ctx.Err()
}

// noteMoves tells the sections where some of a pack's rows will be found.
func (c *collection) noteMoves(p *share, copied entries) error {
	if !c.keeps {
		return nil
	}
	var moves []move
	err := c.recent().lookUp(len(copied), func(i int) key { return copied[i].key }, func(i int, copies entries) {
		if len(copies) > 0 && copies[0].pack > c.table.lastNumber {
			moves = append(moves, move{copied[i].row, copies[0].pack, copies[0].row})
		}
	})
	c.moves.Store(movedPack{p.name, p.sum}, moves)
	return err
}
