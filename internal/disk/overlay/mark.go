package overlay

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// The mark says how far the log has been synced. It lets recovery tell the loss of the newest
// flushed records from a torn tail. A flush returns only once the mark is durable too.
const (
	markName = "mark"
	markSize = 16
	// laggingMarkSize leaves out the second checksum. So did the releases that did not sync the mark at each flush.
	laggingMarkSize = 12
)

var errNoMark = fmt.Errorf("%w: its file %q is missing or not sound, so flushed writes may be lost", ErrDamaged, markName)

// mark is what the start of its file says.
type mark struct {
	pos        int64
	exact      bool  // no flush has covered anything past pos, but for what the WAL holds
	walSectors int64 // 0 if there is no WAL
}

func (s salt) encodeMark(pos int64) []byte {
	p := le.AppendUint64(make([]byte, 0, markSize), uint64(pos))
	return s.at(1).Append(s.at(0).Append(p, 0), 0)
}

// encodeMarkOfWAL has a form that earlier releases refuse, since they would miss the flushes in the WAL.
func (s salt) encodeMarkOfWAL(pos, sectors int64) []byte {
	p := le.AppendUint64(make([]byte, 0, markSize), uint64(pos))
	return s.at(2).Append(le.AppendUint32(p, uint32(sectors)), 0)
}

// openMark may fail with errNoMark.
func (d *Disk) openMark(flag int) (m mark, err error) {
	err = d.policy.reserve(func() (err error) { // and not d.essential, since the WAL must not draw on the reserve
		d.mark, err = d.fs.OpenFile(d.path(markName), os.O_RDWR|flag, 0o600)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return m, errNoMark
	} else if err != nil {
		return m, err
	}
	var p [markSize]byte
	n, err := d.mark.ReadAt(p[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return m, err
	}
	pos := int64(le.Uint64(p[:]))
	if _, hasWAL := d.salt.at(2).Cut(p[:]); hasWAL && n == markSize {
		return mark{pos: pos, exact: true, walSectors: int64(le.Uint32(p[8:]))}, nil
	}
	if _, sound := d.salt.at(0).Cut(p[:laggingMarkSize]); n < laggingMarkSize || !sound {
		return m, errNoMark
	}
	_, exact := d.salt.at(1).Cut(p[:])
	return mark{pos: pos, exact: exact}, nil
}

// The caller of each of the following holds d.syncing.

// writeMark notes how far the log has been synced. If it fails, the older mark is still true.
func (d *Disk) writeMark() error {
	p := d.salt.encodeMark(d.durable.Load())
	if d.wal.size > 0 {
		p = d.salt.encodeMarkOfWAL(d.durable.Load(), d.wal.size)
	}
	return d.policy.reserve(func() error {
		_, err := d.mark.WriteAt(p, 0)
		return err
	})
}

// syncMark has recovery refuse a log that is any shorter than what has been synced.
func (d *Disk) syncMark() error {
	if d.marked.Load() == d.durable.Load() && d.wal.listed == d.wal.size {
		return nil
	}
	if err := d.writeMark(); err != nil {
		return err
	}
	if err := d.mark.Sync(); err != nil {
		return d.failedSync(err)
	}
	d.noteMarked()
	return nil
}

// resyncMark is syncMark for a mark that may have an old failure to report.
func (d *Disk) resyncMark() error {
	err := resync(d.mark, true, d.writeMark)
	if err == nil {
		d.noteMarked()
	}
	return err
}

// noteMarked follows the sync of a new mark. If that has moved, it has passed all that the WAL holds.
func (d *Disk) noteMarked() {
	durable := d.durable.Load()
	if durable != d.marked.Load() {
		d.wal.used = 0
	}
	d.wal.listed = d.wal.size
	d.noteFlushed(durable)
	d.marked.Store(durable)
}
