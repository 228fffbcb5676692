package overlay

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// The write-ahead log, or WAL, lets a small flush wait for the device once. Syncing the log and then the mark waits twice, and
// the two cannot overlap, since a record that is not sound may be either torn or damaged, and only the mark says which.
//
// The WAL follows the mark in its file, and holds a copy of the log's bytes from the mark's position on. Each of its sectors has a checksum
// and a position of its own, and the device writes a sector whole or not at all. So a torn flush leaves sound sectors with old positions,
// whereas damage leaves one that is not sound. See journal/one-sync.md.
const (
	sectorSize    = 512
	walHeaderSize = 12
	walPayload    = sectorSize - walHeaderSize - sumSize
	// walStep is how much of a new WAL is written at once, and so the size of its folios in the page cache. A large flush pays for each
	// folio that it covers, and a small one for each block of its folio.
	walStep = 64 << 10
)

var errDamagedWAL = fmt.Errorf("%w: the flushed writes in its file %q are cut short or not sound", ErrDamaged, markName)

// wal is the state of a write-ahead log, in sectors. Disk.syncing guards it.
type wal struct {
	size   int64 // made and synced
	listed int64 // the size that the mark is known to give, durably
	used   int64 // since the mark last moved
	missed int   // small flushes that there was no WAL for
}

// walSector is a sector's contents. An unused one has no bytes.
type walSector struct {
	pos   int64
	bytes []byte
	last  bool // of its flush
}

// walOffset leaves the file's first sector to the mark.
func walOffset(sector int64) int64 { return (1 + sector) * sectorSize }

func walSectorsFor(bytes int64) int64 { return (bytes + walPayload - 1) / walPayload }

func (s salt) appendSector(buf []byte, sector int64, w walSector) []byte {
	start, flags := len(buf), uint16(0)
	if w.last {
		flags = 1
	}
	buf = le.AppendUint16(le.AppendUint16(le.AppendUint64(buf, uint64(w.pos)), uint16(len(w.bytes))), flags)
	buf = append(append(buf, w.bytes...), make([]byte, walPayload-len(w.bytes))...)
	return s.at(walOffset(sector)).Append(buf, start)
}

func (s salt) parseSector(p []byte, sector int64) (w walSector, sound bool) {
	length := int(le.Uint16(p[8:]))
	if _, sound := s.at(walOffset(sector)).Cut(p); !sound || length > walPayload {
		return w, false
	}
	return walSector{pos: int64(le.Uint64(p)), bytes: p[walHeaderSize:][:length], last: le.Uint16(p[10:]) == 1}, true
}

// syncAhead makes the log's tail durable in the WAL, if it can. If not, the log itself must be synced. The caller holds d.syncing.
func (d *Disk) syncAhead() (done bool, err error) {
	d.mu.RLock()
	log, end := d.segments, d.end
	d.mu.RUnlock()
	from, durable := d.flushed.Load(), d.durable.Load()
	sectors := walSectorsFor(end - from)
	switch {
	case sectors > d.policy.walSectors()/4: // writing so much twice takes longer than a second sync
		return false, nil
	case d.marked.Load() != durable || log[len(log)-1].start >= durable: // the WAL would not begin at the mark, or the segment's name is not durable
		return false, nil
	case d.wal.size == 0:
		return false, d.makeWALIfDue()
	case d.wal.used+sectors > d.wal.listed || !d.copyToWAL(log[len(log)-1], from, end):
		return false, nil
	}
	if err := d.mark.Sync(); err != nil {
		return false, d.failedSync(err)
	}
	d.wal.used += sectors
	d.noteFlushed(end)
	return true, nil
}

// copyToWAL checks the records that it copies, since the kernel may have failed to write them out, and dropped them from memory.
func (d *Disk) copyToWAL(head *segment, from, end int64) bool {
	buf := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(buf)
	*buf = slices.Grow((*buf)[:0], int(end-from+walSectorsFor(end-from)*sectorSize))
	records, sectors := (*buf)[:end-from], (*buf)[end-from:end-from]
	if _, err := head.unsynced().ReadAt(records, from-head.start); err != nil || !d.salt.allSound(records, from) {
		return false
	}
	for sector := d.wal.used; len(records) > 0; sector++ {
		n := min(len(records), walPayload)
		sectors = d.salt.appendSector(sectors, sector, walSector{pos: end - int64(len(records)), bytes: records[:n], last: n == len(records)})
		records = records[n:]
	}
	if _, err := d.mark.WriteAt(sectors, walOffset(d.wal.used)); err != nil {
		d.wal.used = d.wal.size // some of the sectors may have been written
		return false
	}
	return true
}

// makeWALIfDue makes a WAL for a guest that flushes often, if there is room. The next mark lists it.
func (d *Disk) makeWALIfDue() error {
	size := d.policy.walSectors()
	d.wal.missed++
	if d.wal.missed <= d.policy.walAfter || d.mark.InMemory() {
		return nil
	}
	d.wal.missed = 0
	if !d.policy.room.take(d.claim(), walOffset(size)) {
		return nil
	}
	var step []byte
	for sector := range size {
		step = d.salt.appendSector(step, sector, walSector{})
		if end := walOffset(sector + 1); end%walStep == 0 || sector == size-1 {
			if _, err := d.mark.WriteAt(step, end-int64(len(step))); err != nil {
				d.freeWAL()
				return nil //nolint:nilerr // flushes are as safe without
			}
			step = step[:0]
		}
	}
	if err := d.mark.Sync(); err != nil {
		return d.failedSync(err)
	}
	d.wal.size = size
	return nil
}

// freeWAL needs a durable mark that lists none. Whatever it leaves is never read.
func (d *Disk) freeWAL() {
	if size, err := d.mark.Size(); err == nil && size > markSize {
		_ = d.mark.Truncate(markSize)
	}
}

// readWAL returns the log's bytes past the mark, as far as the last whole flush.
func (d *Disk) readWAL(m mark, buf *recordBuffer) (tail []byte, err error) {
	if m.walSectors > int64(len(buf))/sectorSize {
		return nil, errDamagedWAL
	}
	sectors := buf[:m.walSectors*sectorSize]
	if _, err := d.mark.ReadAt(sectors, walOffset(0)); errors.Is(err, io.EOF) {
		return nil, errDamagedWAL
	} else if err != nil {
		return nil, err
	}
	length, flushed := 0, 0
	for sector := range m.walSectors {
		w, sound := d.salt.parseSector(sectors[sector*sectorSize:][:sectorSize], sector)
		if !sound {
			return nil, errDamagedWAL
		}
		if len(w.bytes) == 0 || w.pos != m.pos+int64(length) { // no flush that returned has reached this sector
			break
		}
		length += copy(buf[length:], w.bytes)
		if w.last {
			flushed = length
		}
	}
	return buf[:flushed], nil
}

// restoreFromWAL gives the log what the WAL has of it, and returns how far it has been flushed.
// A log that falls short of the mark is left as it is, for the replay to refuse.
func (d *Disk) restoreFromWAL(m mark, starts []int64) (flushed int64, err error) {
	if m.walSectors == 0 {
		return m.pos, nil
	}
	buf := d.policy.budget.borrowBuffer()
	defer d.policy.budget.returnBuffer(buf)
	tail, err := d.readWAL(m, buf)
	flushed = m.pos + int64(len(tail))
	next, _ := slices.BinarySearch(starts, m.pos)
	if err != nil || len(tail) == 0 || next == 0 {
		return flushed, err
	}
	head := &segment{start: starts[next-1]}
	file, err := d.openSegment(head, os.O_RDWR)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	at, found := m.pos-head.start, make([]byte, len(tail))
	if size, err := file.Size(); err != nil || size < at {
		return flushed, err
	}
	if _, err := file.ReadAt(found, at); err == nil && bytes.Equal(found, tail) { // on a full host, a write may find no room
		return flushed, nil
	}
	return flushed, d.policy.reserve(func() error {
		_, err := file.WriteAt(tail, at)
		return err
	})
}
