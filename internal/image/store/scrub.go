package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
)

const (
	// scrubEvery is under half of trustFor, so that a scrub which falls behind slows no publish at first.
	scrubEvery = 3 * 24 * time.Hour
	// Go aligns a buffer of scrubWindow bytes as O_DIRECT needs.
	scrubWindow, directAlignment = 1 << 20, 4096
)

// A Scrubber reads a store's packs in turn, so that rot is found while another origin still has a sound copy.
// It is for one goroutine.
type Scrubber struct {
	store *Store
	pace  func(ctx context.Context, bytes int) error
	tried map[Scrubbing]time.Time // stands in for receipts that could not be written
}

// A Scrubbing is a pack that is due to be read.
type Scrubbing struct {
	Bytes int64
	pack  *pack
	stamp string
}

// NewScrubber returns a Scrubber that calls pace before it reads.
func (s *Store) NewScrubber(pace func(ctx context.Context, bytes int) error) *Scrubber {
	return &Scrubber{store: s, pace: pace}
}

// Due lists the packs that have changed or have not been checked lately, the longest unchecked first.
// It also deletes the receipts of packs that are gone.
func (c *Scrubber) Due() ([]Scrubbing, error) {
	s := c.store
	receipts, err := s.list(checkedDir) // before the packs, since a pack precedes its receipt
	if err != nil {
		return nil, err
	}
	t, err := s.refresh()
	if err != nil {
		return nil, err
	}
	var due []Scrubbing
	present, checked := map[string]bool{}, map[Scrubbing]time.Time{}
	for _, p := range t.packs {
		present[p.name] = true
		stamp, _ := s.stamp(p.name) // Scrub meets the same error
		job := Scrubbing{p.size, p, string(stamp)}
		checked[job] = c.tried[job]
		if time.Since(checked[job]) >= scrubEvery {
			checked[job] = s.readReceipt(p.name, 0).checked
		}
		if time.Since(checked[job]) >= scrubEvery {
			due = append(due, job)
		}
	}
	c.tried = checked
	slices.SortFunc(due, func(a, b Scrubbing) int { return checked[a].Compare(checked[b]) })
	for _, name := range receipts {
		if !present[name] {
			_ = s.fs.Remove(s.path(checkedDir, name)) // or the next call will
		}
	}
	return due, nil
}

// Scrub checks a pack's pieces and rows. It returns how many pieces it leaves with no good copy, which Missing then lists.
func (c *Scrubber) Scrub(ctx context.Context, job Scrubbing) (lost int, err error) {
	s, p := c.store, job.pack
	sound, checksums, err := c.read(ctx, p)
	if errors.Is(err, fs.ErrNotExist) { // it was collected
		return 0, nil
	} else if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, syscall.EIO) {
		return 0, fmt.Errorf("%s: %w", p.path, err)
	}
	t := s.table.Load()
	for _, e := range t.entries {
		if e.pack == p.number && !sound[e] {
			s.bad.Store(e.location, nil)
			if !s.anySound(t.entries.find(e.key)) {
				lost++
			}
		}
	}
	checked := time.Now()
	c.tried[job] = checked
	if lost > 0 { // a restart would forget the damage, so it must find the pack due
		checked = checked.Add(-scrubEvery)
	}
	s.writeReceipt(p.name, []byte(job.stamp), receipt{checked, checksums})
	return lost, nil
}

// read returns the entries that a pack's rows and pieces bear out.
func (c *Scrubber) read(ctx context.Context, p *pack) (sound map[entry]bool, checksums []byte, err error) {
	rows, _, err := readPackTable(c.store.fs, p.path)
	if err != nil {
		return nil, nil, err
	}
	file, err := openDirect(c.store.fs, p.path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	sound = make(map[entry]bool, len(rows))
	buf, start, filled := make([]byte, scrubWindow), int64(0), int64(0)
	for _, row := range rows {
		from, to := int64(row.offset), int64(row.offset)+int64(row.size)
		if from < start || to > start+filled {
			if err := c.pace(ctx, len(buf)); err != nil {
				return nil, nil, err
			}
			start = from / directAlignment * directAlignment
			n, _ := file.ReadAt(buf, start) // what cannot be read is as good as damaged
			filled = int64(n)
		}
		var sum key
		if to <= start+filled && piece.Sum(buf[from-start:to-start]) == row.name {
			sum = checksumOf(buf[from-start : to-start])
			sound[entry{keyOf(row.name), location{p.number, row.offset, row.size}}] = true
		}
		checksums = append(checksums, sum[:]...)
	}
	return sound, checksums, nil
}

// openDirect goes round the page cache, which would hide rot, and would lose what the hosts are asking for.
func openDirect(disk vfs.FS, path string) (vfs.File, error) {
	file, err := disk.OpenFile(path, os.O_RDONLY|syscall.O_DIRECT, 0)
	if errors.Is(err, syscall.EINVAL) { // the file system cannot
		return disk.OpenFile(path, os.O_RDONLY, 0)
	}
	return file, err
}
