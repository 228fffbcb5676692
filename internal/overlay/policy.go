package overlay

import (
	"fmt"
	"math"
	"syscall"
	"time"
)

const (
	replayPerRecord = 2048 // the cost of replaying a record, as the bytes that take as long to check
	maxPadding      = 1 << 20
)

// policy holds the sizes that decide when to maintain the log, and when to refuse a write.
type policy struct {
	limit       int64         // bytes on disk; 0 = none
	segmentSize int64         // a segment this long takes no more records
	recordSize  int64         // the most data in one record; a multiple of chunkSize
	slack       int64         // the garbage, or the replay, that is worth a pass of maintenance
	manyExtents int           // past this, neighbouring extents are joined
	maxExtents  int           // past this, writes fail
	padding     int64         // zeros written ahead of the log at a time
	slowSync    time.Duration // a quicker sync has met no device, so padding would gain nothing
}

func newPolicy(limit int64) policy {
	p := policy{limit: limit, segmentSize: 16 << 20, slack: 128 << 20, manyExtents: 1 << 18, maxExtents: 1 << 23}
	if limit > 0 {
		p.segmentSize = min(p.segmentSize, max(limit/64, chunkSize))
		p.slack = min(p.slack, max(limit/4, chunkSize))
	}
	p.recordSize = min(maxRecord, p.segmentSize/chunkSize*chunkSize)
	p.padding, p.slowSync = min(maxPadding, p.segmentSize), 30*time.Microsecond
	return p
}

// tally counts what maintenance can reduce.
type tally struct {
	log, checkpoint int64 // bytes on disk
	replay          int64 // the cost of replaying what follows the checkpoint
	garbageLeft     int64 // by the last compaction, which could do no better
	extentsLeft     int   // by the last joining of extents
}

func (t tally) usage() int64 { return t.log + t.checkpoint }

// The methods below, up to admit, need d.mu.

func (d *Disk) garbage() int64 { return d.tally.log - d.extents.live }

// wasteful reports whether garbage exceeds live data by so many times the slack.
func (d *Disk) wasteful(times int64) bool {
	return d.garbage() > max(d.extents.live, d.tally.garbageLeft)+times*d.policy.slack
}

// slowToOpen reports whether a checkpoint is due. Large ones are written less often.
func (d *Disk) slowToOpen(times int64) bool {
	return d.tally.replay > 2*d.tally.checkpoint+times*d.policy.slack
}

func (d *Disk) fragmented() bool {
	return d.extents.count() > max(d.policy.manyExtents, d.tally.extentsLeft*3/2)
}

func (d *Disk) due() bool { return d.wasteful(1) || d.slowToOpen(1) || d.fragmented() }

// overdue reports whether maintenance is so far behind that writes must wait for it.
func (d *Disk) overdue() bool { return d.wasteful(4) || d.slowToOpen(2) }

// room is what the log may grow by, leaving enough under the limit to replace the checkpoint.
func (d *Disk) room() int64 {
	if d.policy.limit == 0 {
		return math.MaxInt64
	}
	return d.policy.limit - d.policy.padding - d.tally.log - max(d.tally.checkpoint, d.nextCheckpoint()) - d.nextCheckpoint()
}

func (d *Disk) nextCheckpoint() int64 { return checkpointSize(len(d.segments)+2, d.extents.count()+4) }

// fits reports whether a guest may append size bytes. It must leave compaction room to move a
// segment; zeroing, which is how a guest frees space, may go a little further.
func (d *Disk) fits(size int64, zeroing bool) bool {
	reserve, maxExtents := 4*d.policy.segmentSize, d.policy.maxExtents
	if zeroing {
		reserve, maxExtents = 3*d.policy.segmentSize, maxExtents+maxExtents/8
	}
	return size+reserve <= d.room() && d.extents.count() < maxExtents
}

func (d *Disk) wakeIfDue() {
	if d.due() {
		select {
		case d.wake <- struct{}{}:
		default:
		}
	}
}

// check evaluates a condition under d.mu.
func (d *Disk) check(condition func() bool) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return condition()
}

// admit waits until size bytes may be appended. If it succeeds, the caller holds d.appending.
func (d *Disk) admit(size int64, zeroing bool) error {
	if d.check(d.overdue) {
		_ = d.maintainIf(d.overdue) // if the disk is at fault, the write will find that out
	}
	fits := func() bool { return d.fits(size, zeroing) }
	d.appending.Lock()
	if d.check(fits) {
		return nil
	}
	d.appending.Unlock()

	d.maintaining.Lock()
	defer d.maintaining.Unlock()
	for freed := true; ; {
		d.appending.Lock()
		if d.check(fits) {
			return nil
		}
		d.appending.Unlock()
		if !freed {
			return fmt.Errorf("overlay %s has reached its limit of %d bytes or %d separate ranges: %w",
				d.dir, d.policy.limit, d.policy.maxExtents, syscall.ENOSPC)
		}
		var err error
		if freed, err = d.squeeze(); err != nil {
			return err
		}
	}
}
