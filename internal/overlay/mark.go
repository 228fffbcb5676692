package overlay

import "os"

// The mark says how far the log has been synced. It is written after each sync and may lag, or be
// lost. It lets recovery tell damage to the newest flushed records from a torn tail.
const (
	markName = "mark"
	markSize = 12
)

// openMark returns the marked position, or 0 if there is no sound mark.
func (d *Disk) openMark() (pos int64, err error) {
	if d.mark, err = d.fs.OpenFile(d.path(markName), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return 0, err
	}
	var p [markSize]byte
	if n, _ := d.mark.ReadAt(p[:], 0); n < markSize || le.Uint32(p[8:]) != d.salt.sum(p[:8], 0) {
		return 0, nil
	}
	return int64(le.Uint64(p[:])), nil
}

// setDurable notes that the log has been synced up to pos.
func (d *Disk) setDurable(pos int64) {
	p := le.AppendUint64(make([]byte, 0, markSize), uint64(pos))
	_, _ = d.mark.WriteAt(le.AppendUint32(p, d.salt.sum(p, 0)), 0) // an older mark is still true
	d.durable.Store(pos)
}
