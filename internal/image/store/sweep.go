package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
)

func (c *collection) sweep(ctx context.Context, doomed []*pack, live map[uint32]entries) error {
	if err := c.clearIncoming(); err != nil {
		return err
	}
	// Another process may not yet have synced the tombstones and copies that the plan rests on.
	if err := errors.Join(c.fs.SyncDir(c.path(removedDir)), c.fs.SyncDir(c.path(packsDir))); err != nil {
		return err
	}
	defer c.squeezed.Store(false)
	// Each batch makes about one new pack, or less on a disk that is nearly full.
	for len(doomed) > 0 {
		free, _, err := c.fs.Space(c.dir)
		if err != nil {
			return err
		}
		count, bytes := 0, int64(0)
		for ; count < len(doomed); count++ {
			var more int64
			for _, at := range live[doomed[count].number] {
				more += int64(at.size)
			}
			if count > 0 && more > 0 && (bytes == 0 || bytes+more > min(c.packBytes, free/2)) {
				break
			}
			bytes += more
		}
		err = c.replace(ctx, doomed[:count], live)
		if vfs.NoRoom(err) {
			c.squeezed.Store(true)
			if c.spend(reserveFiles+reserveLoose, 0) { // only now, or whatever fills the disk could take it first
				continue
			}
		}
		if err != nil {
			return err
		}
		doomed = doomed[count:]
	}
	// Records go last, so that an interrupted collection still knows what was retired.
	for _, name := range slices.Concat(c.report.Images, c.unrecorded) {
		if err := c.fs.Remove(c.recordPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	_, err := c.refresh()
	return errors.Join(err, c.fs.SyncDir(c.path(packsDir)), c.fs.SyncDir(c.path(imagesDir)))
}

// replace durably copies some packs' live pieces, and then deletes the packs.
func (c *collection) replace(ctx context.Context, packs []*pack, live map[uint32]entries) error {
	w, err := c.NewWriter()
	if err != nil {
		return err
	}
	defer w.Abort()
	w.usesReserve = true
	for _, p := range packs {
		if err := errors.Join(ctx.Err(), c.copyLive(w, p, live[p.number])); err != nil {
			return err
		}
	}
	if err := w.Commit(); err != nil {
		return err
	}
	var names []string
	for _, p := range packs {
		names = append(names, filepath.Base(p.path))
		defer p.swap(nil)
	}
	return vfs.Free(c.fs, c.path(packsDir), names) // a suspended publisher may have them open
}

// copyLive goes by the table in memory, as every reader does. It fails if a piece that an image needs reads wrong.
func (c *collection) copyLive(w *Writer, p *pack, live entries) error {
	slices.SortFunc(live, func(a, b entry) int { return cmp.Compare(a.offset, b.offset) })
	buf := make([]byte, piece.MaxStored)
	for _, e := range live {
		stored, err := c.files.read(c.fs, p, e.location, buf)
		if err != nil && !isDamage(err) {
			return err
		}
		if name := piece.Sum(stored); err == nil && keyOf(name) == e.key {
			if err := w.Add(name, stored); err != nil {
				return err
			}
			continue
		}
		c.suspect(e.location)
		if c.fates[c.table.entries.search(e.key)] == needed {
			return fmt.Errorf("gc has stopped, because a piece in use is %w in %s: repair it with `swarmboot verify`", ErrDamaged, p.path)
		}
	}
	return nil
}
