package store

import (
	"context"
	"errors"
	"io/fs"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
)

func (c *collection) sweep(ctx context.Context, doomed []*pack, live map[uint32][]location) error {
	if err := c.clearIncoming(); err != nil {
		return err
	}
	// Another process may not yet have synced the tombstones and copies that the plan rests on.
	if err := errors.Join(c.fs.SyncDir(c.path(removedDir)), c.fs.SyncDir(c.path(packsDir))); err != nil {
		return err
	}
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
		if vfs.NoRoom(err) && c.spend(reserveFiles) { // only now, or whatever fills the disk could take it first
			continue
		}
		if err != nil {
			return err
		}
		doomed = doomed[count:]
	}
	// Records go last, so that an interrupted collection still knows what was retired.
	for _, name := range c.report.Images {
		if err := c.fs.Remove(c.recordPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	_, err := c.refresh()
	return errors.Join(err, c.fs.SyncDir(c.path(packsDir)), c.fs.SyncDir(c.path(imagesDir)))
}

// replace durably copies some packs' live pieces, and then deletes the packs.
func (c *collection) replace(ctx context.Context, packs []*pack, live map[uint32][]location) error {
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
	for _, p := range packs {
		if err := c.fs.Remove(p.path); err != nil {
			return err
		}
		p.swap(nil)
	}
	return nil
}

func (c *collection) copyLive(w *Writer, p *pack, live []location) error {
	if len(live) == 0 {
		return nil
	}
	rows, _, err := readPackTable(c.fs, p.path)
	if err != nil {
		return err
	}
	wanted := make(map[location]bool, len(live))
	for _, at := range live {
		wanted[at] = true
	}
	buf := make([]byte, piece.MaxStored)
	for _, row := range rows {
		at := location{p.number, row.offset, row.size}
		if !wanted[at] {
			continue
		}
		stored, err := c.files.read(c.fs, p, at, buf)
		if err != nil {
			return err
		}
		if piece.Sum(stored) != row.name {
			continue // damaged: Verify lists it as missing from now on
		}
		if err := w.Add(row.name, stored); err != nil {
			return err
		}
	}
	return nil
}
