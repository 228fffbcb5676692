package overlay

import (
	"log/slog"
	"math"
	"sync/atomic"
)

const (
	replayPerRecord = 2048 // the cost of replaying a record, as the bytes that take as long to check
	// maxWAL takes all but about 30 of a boot's 550 flushes. It must fit in a recordBuffer.
	maxWAL = 1 << 20
	// walAfter small flushes have waited about as long as it takes to make a WAL.
	walAfter = 8
	// maxSegmentSize weighs descriptors, of which each segment takes one, against the room that compaction needs to move one.
	maxSegmentSize = 16 << 20
	// maxSlack has writes wait once twice as much is to be replayed. With 512 MiB, reopening took over 1 s of a 2 s restart.
	maxSlack = 128 << 20
)

// policy holds the sizes that decide when to maintain the log, and when to refuse a write.
type policy struct {
	budget      *Budget // nil until open gives it one
	room        *Room
	reserve     func(func() error) error // nil until open gives it one
	log         *slog.Logger             // nil until open gives it one
	inUse       bool
	watermark   *atomic.Int64 // may be nil
	limit       int64         // bytes on disk; 0 = none
	segmentSize int64         // a segment this long takes no more records
	recordSize  int64         // the most data in one record; a multiple of chunkSize
	slack       int64         // the garbage, or the replay, that is worth a pass of maintenance
	pageExtents int           // the most in one page of the map
	wal         int64         // the bytes of the mark's file, once it has a WAL; 0 = it never has
	walAfter    int           // small flushes before that
}

func newPolicy(limit int64) policy {
	p := policy{limit: limit, segmentSize: maxSegmentSize, slack: maxSlack, pageExtents: pageExtents}
	if limit > 0 {
		p.segmentSize = min(p.segmentSize, max(limit/64, chunkSize))
		p.slack = min(p.slack, max(limit/4, chunkSize))
	}
	p.recordSize = min(maxRecord, p.segmentSize/chunkSize*chunkSize)
	p.wal, p.walAfter = min(maxWAL, p.segmentSize), walAfter
	return p
}

func (p policy) walSectors() int64 { return max(0, p.wal/sectorSize-1) }

// slotSize is the room for one page in the spill file.
func (p policy) slotSize() int64 { return int64(p.pageExtents+2) * extentSize }

// tally counts what maintenance can reduce.
type tally struct {
	log, checkpoint int64 // bytes on disk
	replay          int64 // the cost of replaying what follows the checkpoint
	garbageLeft     int64 // by the last compaction, which could do no better
	roomWanted      int64 // by that compaction, to move one segment; 0 unless that is what stopped it
	moved           int64 // by the compaction under way, as the cost of replaying it
	toMove          int64 // the most bytes that it has yet to append
}

// The methods below, up to check, need d.mu.

func (d *Disk) garbage() int64 { return d.tally.log - d.extents.live }

// excessGarbage is the garbage beyond the live data and the slack.
func (d *Disk) excessGarbage() int64 {
	return d.garbage() - max(d.extents.live, d.tally.garbageLeft) - d.policy.slack
}

// excessReplay is how far a checkpoint is past due. Large ones are written less often.
func (d *Disk) excessReplay() int64 { return d.tally.replay - 2*d.tally.checkpoint - d.policy.slack }

func (d *Disk) wasteful() bool { return d.excessGarbage() > 0 }

func (d *Disk) due() bool { return d.wasteful() || d.excessReplay() > 0 }

// headroom falls from 1, when maintenance is due, to 0, when writes must wait for it.
func (d *Disk) headroom() float64 {
	used := func(excess, allowed int64) float64 {
		return float64(excess-d.tally.moved) / float64(allowed+d.tally.checkpoint)
	}
	return 1 - max(used(d.excessGarbage(), 3*d.policy.slack), used(d.excessReplay(), d.policy.slack))
}

func (d *Disk) overdue() bool { return d.headroom() <= 0 }

// room is what the log may grow by, leaving enough under the limit to replace the checkpoint
// and to spill the map.
func (d *Disk) room() int64 {
	if d.policy.limit == 0 {
		return math.MaxInt64
	}
	spill := int64(max(d.spill.slots, len(d.extents.pages)-1)) * d.policy.slotSize()
	return d.policy.limit - d.policy.wal - d.tally.log - spill - max(d.tally.checkpoint, d.nextCheckpoint()) - d.nextCheckpoint()
}

func (d *Disk) nextCheckpoint() int64 { return checkpointSize(len(d.segments)+2, d.extents.count+4) }

// fits reports whether a guest may append size bytes. It must leave compaction room to finish its pass,
// and to move a segment, which takes up to two.
func (d *Disk) fits(size int64, p purpose) bool {
	reserve, pages := (4-int64(p))*d.policy.segmentSize, len(d.extents.pages)*(8-int(p))/8
	return size+reserve+d.tally.toMove <= d.room() && d.policy.budget.allowsMorePages(pages)
}

func (d *Disk) wakeIfDue() {
	if d.due() {
		d.wakeUp()
	}
}

func (d *Disk) wakeUp() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// check evaluates a condition under d.mu.
func (d *Disk) check(condition func() bool) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return condition()
}
