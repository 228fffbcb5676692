package overlay

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// The mark says how far the log has been synced. It lets recovery tell the loss of the newest
// flushed records from a torn tail. It may lag after a power loss, but never by a whole segment.
const (
	markName = "mark"
	markSize = 12
)

var errNoMark = fmt.Errorf("%w: its file %q is missing or not sound, so flushed writes may be lost", ErrDamaged, markName)

func (s salt) encodeMark(pos int64) []byte {
	p := le.AppendUint64(make([]byte, 0, markSize), uint64(pos))
	return s.at(0).Append(p, 0)
}

// openMark returns the marked position, or errNoMark.
func (d *Disk) openMark(flag int) (pos int64, err error) {
	d.mark, err = d.fs.OpenFile(d.path(markName), os.O_RDWR|flag, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, errNoMark
	} else if err != nil {
		return 0, err
	}
	var p [markSize]byte
	n, err := d.mark.ReadAt(p[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if _, sound := d.salt.at(0).Cut(p[:]); n < markSize || !sound {
		return 0, errNoMark
	}
	return int64(le.Uint64(p[:])), nil
}

// writeMark notes how far the log has been synced. If it fails, the older mark is still true.
// The caller holds d.syncing.
func (d *Disk) writeMark(durably bool) error {
	_, err := d.mark.WriteAt(d.salt.encodeMark(d.durable.Load()), 0)
	if err == nil && durably {
		err = d.mark.Sync()
	}
	return err
}

// flushAndMark is Flush, after which recovery also refuses a log that is any shorter.
func (d *Disk) flushAndMark() error {
	if err := d.flush(); err != nil {
		return err
	}
	d.syncing.Lock()
	defer d.syncing.Unlock()
	return d.writeMark(true)
}
