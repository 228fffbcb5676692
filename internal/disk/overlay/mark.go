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

func (s salt) encodeMark(pos int64) []byte {
	p := le.AppendUint64(make([]byte, 0, markSize), uint64(pos))
	return s.at(1).Append(s.at(0).Append(p, 0), 0)
}

// openMark returns the marked position, or errNoMark. If it is exact, no flush has covered anything past it.
func (d *Disk) openMark(flag int) (pos int64, exact bool, err error) {
	d.mark, err = d.essential.OpenFile(d.path(markName), os.O_RDWR|flag, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, errNoMark
	} else if err != nil {
		return 0, false, err
	}
	var p [markSize]byte
	n, err := d.mark.ReadAt(p[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, false, err
	}
	if _, sound := d.salt.at(0).Cut(p[:laggingMarkSize]); n < laggingMarkSize || !sound {
		return 0, false, errNoMark
	}
	_, exact = d.salt.at(1).Cut(p[:])
	return int64(le.Uint64(p[:])), exact, nil
}

// The caller of each of the following holds d.syncing.

// writeMark notes how far the log has been synced. If it fails, the older mark is still true.
func (d *Disk) writeMark() error {
	_, err := d.mark.WriteAt(d.salt.encodeMark(d.durable.Load()), 0)
	return err
}

// syncMark has recovery refuse a log that is any shorter than what has been synced.
func (d *Disk) syncMark() error {
	if d.marked.Load() == d.durable.Load() {
		return nil
	}
	if err := d.writeMark(); err != nil {
		return err
	}
	if err := d.mark.Sync(); err != nil {
		return d.failedSync(err)
	}
	d.raiseWatermark(d.durable.Load())
	d.marked.Store(d.durable.Load())
	return nil
}

// resyncMark is syncMark for a mark that may have an old failure to report.
func (d *Disk) resyncMark() error {
	err := resync(d.mark, true, d.writeMark)
	if err == nil {
		d.marked.Store(d.durable.Load())
	}
	return err
}
