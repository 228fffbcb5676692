package overlay

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"

	"swarmboot/internal/platform/vfs"
)

// segmentsPerPass bounds what one pass adds to the log before it frees anything, unless the map is large.
const segmentsPerPass = 16

// maxEssentialCheckpoint leaves most of a node's reserve to the records of its VMs.
const maxEssentialCheckpoint = 256 << 10

// Everything in this file needs d.maintaining.

// snapshot returns the log as it is now, and the cost of replaying it. The segments are copies.
func (d *Disk) snapshot() (checkpoint, int64) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	c := checkpoint{version: formatVersion, salt: d.salt, end: d.end}
	for _, s := range d.segments {
		c.segments = append(c.segments, &segment{start: s.start, end: s.end})
	}
	return c, d.tally.replay
}

// extentsOf walks the map while the guest goes on writing. It leaves out data written since c,
// which replaying the log from c puts back.
func (d *Disk) extentsOf(c checkpoint) extentWalk {
	return func(visit func(extent) error) error {
		return d.walk(0, maxPosition, func(e extent) error {
			if e.body > c.end {
				return nil
			}
			return visit(e)
		})
	}
}

// liveData is what a segment still holds.
type liveData struct {
	cost  int64 // of its extents
	joins int64 // extents that rewriting it would join to the one before
}

// joinGain is what one extent less saves: a header, and entries in two checkpoints and a spilled page that may be half empty.
const joinGain = headerSize + 4*extentSize

// liveIn returns what is live in each of c's segments.
func (d *Disk) liveIn(c checkpoint) (map[*segment]liveData, error) {
	live := make(map[*segment]liveData, len(c.segments))
	var run span
	var runIn *segment
	return live, d.extentsOf(c)(func(e extent) error {
		if e.zero() {
			return nil
		}
		s := c.segments.holding(e.body)
		data := live[s]
		data.cost += e.cost()
		if s == runIn && d.continues(run, e) {
			data.joins++
		} else {
			run.off = e.off
		}
		live[s], run.end, runIn = data, e.end, s
		return nil
	})
}

// continues reports whether e can share a record with a run of neighbours.
func (d *Disk) continues(run span, e extent) bool {
	return e.off == run.end && e.end-run.off <= d.policy.recordSize
}

// compact empties the segments of which at least one part in `parts` is garbage, emptiest first,
// as far as there is room. It reports whether it removed any.
func (d *Disk) compact(parts int64) (freed bool, err error) {
	return d.compactWhere(func(size int64, live liveData) bool { return live.cost <= size-size/parts })
}

// makeRoom is compact for a guest that would be refused otherwise. Even an eighth of garbage is then worth freeing,
// and so is a twentieth that joining would save, as it does after writes of less than 4 KiB.
func (d *Disk) makeRoom() (freed bool, err error) {
	return d.compactWhere(func(size int64, live liveData) bool { return live.cost <= size-size/8 || live.joins*joinGain > size/20 })
}

func (d *Disk) compactWhere(worthwhile func(size int64, live liveData) bool) (freed bool, err error) {
	d.appending.Lock()
	_, err = d.head() // a full head becomes a candidate
	d.appending.Unlock()
	if err != nil {
		return false, err
	}
	c, _ := d.snapshot()
	live, err := d.liveIn(c)
	if err != nil {
		return false, err
	}
	candidates := slices.Clone(c.segments[:len(c.segments)-1])
	slices.SortStableFunc(candidates, func(a, b *segment) int { return cmp.Compare(live[a].cost, live[b].cost) })
	d.appending.Lock() // the room must still be there when it is set aside
	room := d.roomToCompact()
	var toMove, roomWanted int64
	victims := map[*segment]bool{}
	for _, s := range candidates {
		switch cost := live[s].cost; {
		case !worthwhile(s.end-s.start, live[s]):
		case toMove+cost <= room:
			victims[s] = true
			toMove += cost
		case roomWanted == 0:
			roomWanted = cost
		}
	}
	release := d.setAside(toMove)
	d.appending.Unlock()
	if len(victims) > 0 {
		// Even if moving fails, the checkpoint may free segments, and so cure a full disk.
		err = d.rewrite(c, func(e extent) bool { return victims[c.segments.holding(e.body)] })
		err = errors.Join(err, d.saveCheckpoint())
	}
	release()
	d.mu.Lock()
	defer d.mu.Unlock()
	for s := range victims {
		freed = freed || s.start < d.segments[0].start || d.segments.holding(s.start).start != s.start
	}
	d.tally.garbageLeft, d.tally.roomWanted, d.tally.moved = 0, 0, 0
	if freed {
		d.wakeIfDue()
	} else if err == nil {
		d.tally.garbageLeft = d.garbage()
		if len(victims) == 0 && roomWanted > 0 {
			d.tally.roomWanted = roomWanted
			d.wakeUp() // to watch for that room
		}
	}
	return freed, err
}

// roomToCompact is how much one pass may move.
func (d *Disk) roomToCompact() int64 {
	onHost := d.policy.room.Free() / 2 // the neighbours go on writing
	d.mu.RLock()
	defer d.mu.RUnlock()
	entries := 4 * segmentEntrySize * int64(len(d.segments)) // moving a segment can begin two, which two checkpoints list
	return min(onHost, max(0, d.room()-entries), max(segmentsPerPass*d.policy.segmentSize, 2*d.tally.checkpoint))
}

// setAside keeps the room that a pass needs from all guests. A pass moves data in the order of the disk, so one that
// stopped short would have used its room and emptied no segment.
func (d *Disk) setAside(toMove int64) (release func()) {
	set := func(bytes int64) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.tally.toMove = bytes
	}
	set(toMove)
	onHost := d.policy.room.setAside(toMove)
	return func() {
		set(0)
		onHost()
	}
}

// rewrite copies the chosen extents of c to the end of the log, a record for each run of
// neighbours. Extents that cannot be read stay where they are, so that the guest's reads of them still fail.
func (d *Disk) rewrite(c checkpoint, chosen func(extent) bool) error {
	d.mu.RLock()
	log := d.segments
	d.mu.RUnlock()
	buf := make([]byte, maxRecord)
	var run []extent
	finishRun := func() error {
		defer func() { run = run[:0] }()
		if len(run) == 0 {
			return nil
		}
		from, off := run[0].off, run[0].off
		for _, e := range run {
			s := log.holding(e.body)
			err := d.readExtent(s, buf[e.off-off:e.end-off], e, true)
			if err == nil {
				continue
			}
			if !s.unreadable {
				s.unreadable = true
				d.policy.log.Error("some of a guest's writes cannot be read, and are left where they are", "offset", e.off, "err", err)
			}
			if err := d.appendUnchanged(buf[from-off:e.off-off], from, c.end); err != nil {
				return err
			}
			from = e.end
		}
		return d.appendUnchanged(buf[from-off:run[len(run)-1].end-off], from, c.end)
	}
	err := d.extentsOf(c)(func(e extent) (err error) {
		if e.zero() || !chosen(e) {
			return nil
		}
		if len(run) > 0 && !d.continues(span{run[0].off, run[len(run)-1].end}, e) {
			err = finishRun()
		}
		run = append(run, e)
		return err
	})
	if err != nil {
		return err
	}
	return finishRun()
}

// appendUnchanged appends the parts of p that the guest has not changed since the log ended at
// `since`, as far as the limit allows.
func (d *Disk) appendUnchanged(p []byte, off, since int64) error {
	if err := d.syncIfShortOfFiles(); err != nil {
		return err
	}
	d.appending.Lock()
	defer d.appending.Unlock()
	var found []extent
	if err := d.walk(off, off+int64(len(p)), func(e extent) error {
		if !e.zero() && e.body <= since {
			found = append(found, e)
		}
		return nil
	}); err != nil {
		return err
	}
	for len(found) > 0 {
		run := found[0]
		for found = found[1:]; len(found) > 0 && found[0].off == run.end; found = found[1:] {
			run.end = found[0].end
		}
		if !d.check(func() bool { return run.cost() <= d.room() }) {
			return nil
		}
		if err := d.appendRecord(header{kind: kindData, off: run.off, length: run.length()}, p[run.off-off:run.end-off], byCompaction); err != nil {
			return err
		}
	}
	return nil
}

// saveCheckpoint saves the map, syncs the log, and only then removes the segments it does not need.
func (d *Disk) saveCheckpoint() error {
	c, replay := d.snapshot()
	live, err := d.liveIn(c)
	if err != nil {
		return err
	}
	unused, freed := map[int64]bool{}, int64(0)
	if n := len(c.segments); n > 0 {
		head := c.segments[n-1]
		if head.start == head.end { // no flush has had reason to sync its name
			if err := d.fs.SyncDir(d.dir); err != nil {
				return err
			}
		}
		c.segments = slices.DeleteFunc(c.segments, func(s *segment) bool {
			unused[s.start] = live[s].cost == 0 && s != head
			if unused[s.start] {
				freed += s.end - s.start
			}
			return unused[s.start]
		})
	}
	files := d.fs
	if d.check(func() bool { return d.nextCheckpoint() <= min(freed, maxEssentialCheckpoint) }) {
		files = d.essential // nothing else gives a full host its room back
	}
	var size int64
	if err := vfs.ReplaceFileWith(files, d.path(checkpointName), 0o600, func(w io.Writer) (err error) {
		size, err = c.writeTo(w, d.extentsOf(c))
		if err != nil {
			return err
		}
		return d.flush() // the checkpoint relies on every record that changed the map during the walks
	}); err != nil {
		return err
	}
	d.mu.Lock()
	d.tally.checkpoint = size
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
	s.dropped.Store(true)
	if err := d.fs.Remove(d.path(s.name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.appending.Lock()
	d.mu.Lock()
	d.segments = slices.DeleteFunc(slices.Clone(d.segments), func(other *segment) bool { return other == s })
	d.tally.log -= s.end - s.start
	d.mu.Unlock()
	d.appending.Unlock()
	return d.closeSegments(func(open *segment) bool { return open == s })
}
