package overlay

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"swarmboot/internal/platform/vfs"
)

// An ack file is an empty, sparse file that says how far the guest's writes have been acknowledged: as far as the position in
// its name, plus its length. It lets recovery tell a torn tail from records that the device failed to take, which no power loss
// has excused. Names and lengths are kept in the file system's journal, whereas a file's contents would be lost with those records.
const ackFileName = "acknowledged v1 %016x %s" // ends in "boot=ID,mounting=ID"

// ackFiles are an overlay's. Disk.appending guards them.
type ackFiles struct {
	file  vfs.File // nil until the guest writes
	start int64    // of file
	stamp string   // for new ones
	names []string // of all that are in the folder; that of file is the last
}

var errOutlived = errors.New("its file system was mounted anew before it had been closed, so writes that the guest had not flushed may be missing. " +
	"Stop the guest, and run `attach --resume`")

// findAckFiles returns the position that the log must reach. An ack file from another boot says nothing. One from another
// mounting may have gone back with the log, as in a power loss, so it says only that a guest who has outlived that cannot go on,
// unless the watermark shows that nothing is missing.
func (d *Disk) findAckFiles() (acknowledged int64, err error) {
	const unknown = "boot="
	thisBoot, thisMounting := unknown+d.fs.Boot(), "mounting="+d.fs.Mounting(d.dir)
	d.ackFiles.stamp = thisBoot + "," + thisMounting
	entries, err := d.fs.ReadDir(d.dir)
	for _, entry := range entries {
		var start int64
		var stamp string
		if _, err := fmt.Sscanf(entry.Name(), ackFileName, &start, &stamp); err != nil {
			continue
		}
		d.ackFiles.names = append(d.ackFiles.names, entry.Name())
		boot, mounting, _ := strings.Cut(stamp, ",")
		sameBoot := boot == thisBoot
		if boot == unknown || thisBoot == unknown {
			sameBoot = d.policy.inUse // no guest outlives a boot
		}
		switch {
		case !sameBoot:
		case mounting != thisMounting && start < d.watermark.Load(): // the run that made it kept the watermark, which is exact
		case mounting != thisMounting && d.policy.inUse && d.fs.HidesMounting(d.dir):
			return 0, vfs.ErrMountingHidden
		case mounting != thisMounting && d.policy.inUse:
			return 0, errOutlived
		case mounting == thisMounting:
			info, err := entry.Info()
			if err != nil {
				return 0, err
			}
			acknowledged = max(acknowledged, start+info.Size())
		}
	}
	return acknowledged, err
}

// errLostUnflushed takes why the replay stopped, if it had begun.
func errLostUnflushed(acknowledged, sound int64, stop error) error {
	cause := ErrDamaged
	if stop != nil {
		cause = stop
	}
	return fmt.Errorf("%w; so writes that the guest had not flushed are missing, from byte %d of the log to %d. "+
		"To give them up, stop the guest, delete the files `acknowledged*` in that folder, and run `attach --resume`", cause, sound, acknowledged)
}

// acknowledge notes that the record at the end of the log, which is of that size, may be acknowledged. The caller holds d.appending.
func (d *Disk) acknowledge(size int64) error {
	r := &d.ackFiles
	if r.file == nil || d.end-r.start > d.policy.segmentSize { // so it never looks huge to a tool that copies it
		name := fmt.Sprintf(ackFileName, d.end, r.stamp)
		file, err := d.essential.OpenFile(d.path(name), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		if r.file == nil { // a crashed file system must still show that the overlay was written to
			if err := d.fs.SyncDir(d.dir); err != nil {
				return errors.Join(d.failedSync(err), file.Close())
			}
		}
		d.dropAckFiles(name)
		r.file, r.start, r.names = file, d.end, []string{name}
	}
	return r.file.Truncate(d.end + size - r.start)
}

// dropAckFiles removes all but one. Any that is left behind claims no more than the truth.
func (d *Disk) dropAckFiles(except string) {
	if d.ackFiles.file != nil {
		_ = d.ackFiles.file.Close()
	}
	for _, name := range d.ackFiles.names {
		if name != except {
			_ = d.fs.Remove(d.path(name))
		}
	}
	d.ackFiles.file, d.ackFiles.names = nil, nil
}
