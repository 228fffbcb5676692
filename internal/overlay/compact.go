package overlay

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"swarmboot/internal/vfs"
)

const (
	worthJoining    = 4  // neighbouring extents
	segmentsPerPass = 16 // bounds what one pass adds to the log before it frees anything
)

// snapshot returns the present state, and its replay cost.
func (d *Disk) snapshot() (checkpoint, int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := checkpoint{salt: d.salt, end: d.end, extents: d.extents.snapshot()}
	for _, s := range d.segments {
		c.segments = append(c.segments, &segment{file: s.file, start: s.start, end: s.end})
	}
	return c, d.tally.replay
}

// live returns the cost of each segment's extents.
func (c checkpoint) live() map[*segment]int64 {
	live := make(map[*segment]int64, len(c.segments))
	for e := range c.extents.all {
		if !e.zero() {
			live[c.segments.holding(e.body)] += e.cost()
		}
	}
	return live
}

// compact empties the segments of which at least one part in `parts` is garbage, emptiest first,
// as far as there is room. It reports whether it removed any.
func (d *Disk) compact(parts int64) (freed bool, err error) {
	d.appending.Lock()
	_, err = d.head() // a full head becomes a candidate
	d.appending.Unlock()
	if err != nil {
		return false, err
	}
	c, _ := d.snapshot()
	live := c.live()
	candidates := slices.Clone(c.segments[:len(c.segments)-1])
	slices.SortStableFunc(candidates, func(a, b *segment) int { return cmp.Compare(live[a], live[b]) })
	d.mu.RLock()
	room := min(max(0, d.room()), segmentsPerPass*d.policy.segmentSize)
	d.mu.RUnlock()
	victims := map[*segment]bool{}
	for _, s := range candidates {
		if size := s.end - s.start; live[s] <= min(room, size-size/parts) {
			victims[s] = true
			room -= live[s]
		}
	}
	if len(victims) > 0 {
		// Even if moving fails, the checkpoint may free segments, and so cure a full disk.
		err = d.rewrite(c, 1, func(e extent) bool { return victims[c.segments.holding(e.body)] })
		err = errors.Join(err, d.saveCheckpoint())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for s := range victims {
		freed = freed || s.start < d.segments[0].start || d.segments.holding(s.start).start != s.start
	}
	if d.tally.garbageLeft = 0; freed {
		d.wakeIfDue()
	} else if err == nil {
		d.tally.garbageLeft = d.garbage()
	}
	return freed, err
}

// joinExtents shrinks the map by rewriting runs of small neighbours.
func (d *Disk) joinExtents() error {
	c, _ := d.snapshot()
	err := d.rewrite(c, worthJoining, func(extent) bool { return true })
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tally.extentsLeft = d.extents.count()
	return err
}

// rewrite copies the chosen extents of c to the end of the log, a record for each run of at least
// `least` neighbours. Damaged extents stay where they are, so that reading them still fails.
func (d *Disk) rewrite(c checkpoint, least int, chosen func(extent) bool) error {
	buf := make([]byte, maxRecord)
	var run []extent
	finishRun := func() error {
		defer func() { run = run[:0] }()
		if len(run) < least {
			return nil
		}
		from, off := run[0].off, run[0].off
		for _, e := range run {
			err := c.segments.holding(e.body).readExtent(buf[e.off-off:e.end-off], e, d.salt, true)
			if errors.Is(err, ErrDamaged) {
				err, from = d.appendUnchanged(buf[from-off:e.off-off], from, c.end), e.end
			}
			if err != nil {
				return err
			}
		}
		return d.appendUnchanged(buf[from-off:run[len(run)-1].end-off], from, c.end)
	}
	for e := range c.extents.all {
		if e.zero() || !chosen(e) {
			continue
		}
		if len(run) > 0 && (e.off != run[len(run)-1].end || e.end-run[0].off > d.policy.recordSize) {
			if err := finishRun(); err != nil {
				return err
			}
		}
		run = append(run, e)
	}
	return finishRun()
}

// appendUnchanged appends the parts of p that the guest has not changed since the log ended at
// `since`, as far as the limit allows.
func (d *Disk) appendUnchanged(p []byte, off, since int64) error {
	d.appending.Lock()
	defer d.appending.Unlock()
	found, _ := d.find(nil, off, off+int64(len(p)), math.MaxInt)
	found = slices.DeleteFunc(found, func(e extent) bool { return e.zero() || e.body > since })
	for len(found) > 0 {
		run := found[0]
		for found = found[1:]; len(found) > 0 && found[0].off == run.end; found = found[1:] {
			run.end = found[0].end
		}
		if !d.check(func() bool { return run.cost() <= d.room() }) {
			return nil
		}
		if err := d.appendRecord(header{kind: kindData, off: run.off, length: run.length()}, p[run.off-off:run.end-off]); err != nil {
			return err
		}
	}
	return nil
}

// saveCheckpoint syncs the log, saves the map, and only then removes the segments it does not need.
func (d *Disk) saveCheckpoint() error {
	c, replay := d.snapshot()
	if err := d.Flush(); err != nil || len(c.segments) == 0 {
		return err
	}
	head := c.segments[len(c.segments)-1]
	if head.start == head.end { // no flush has had reason to sync its name
		if err := d.fs.SyncDir(d.dir); err != nil {
			return err
		}
	}
	live, unused := c.live(), map[int64]bool{}
	c.segments = slices.DeleteFunc(c.segments, func(s *segment) bool {
		unused[s.start] = live[s] == 0 && s != head
		return unused[s.start]
	})
	data := c.encode()
	if err := vfs.ReplaceFile(d.fs, d.path(checkpointName), data, 0o600); err != nil {
		return err
	}
	d.mu.Lock()
	d.tally.checkpoint = int64(len(data))
	d.tally.replay -= replay
	log := d.segments
	d.mu.Unlock()
	for _, s := range log {
		if unused[s.start] {
			if err := d.drop(s); err != nil {
				return err
			}
		}
	}
	return nil
}

// drop removes a segment that neither the map nor the checkpoint needs.
func (d *Disk) drop(s *segment) error {
	if err := d.fs.Remove(d.path(s.name())); err != nil {
		return err
	}
	d.appending.Lock()
	d.mu.Lock()
	d.segments = slices.DeleteFunc(slices.Clone(d.segments), func(other *segment) bool { return other == s })
	d.tally.log -= s.end - s.start
	d.mu.Unlock()
	d.appending.Unlock()
	s.dropped.Store(true)
	return s.file.Close()
}
