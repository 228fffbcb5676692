package overlay

import (
	"fmt"
	"os"
	"path/filepath"

	"swarmboot/internal/platform/vfs"
)

// Resync makes an overlay durable whose earlier writes were never synced, as 0.5.0 and 0.6.0 left the disks of plain jobs. Its mark
// claims them all the same, so Open has not synced them. The guest may go on meanwhile, and the call can be repeated.
func (d *Disk) Resync() error {
	if err := d.resyncAll(); err != nil {
		return err
	}
	return d.flush()
}

// resyncAll checks and rewrites every file, since nothing has watched the kernel write them.
func (d *Disk) resyncAll() error {
	d.maintaining.Lock()
	defer d.maintaining.Unlock()
	d.syncing.Lock()
	defer d.syncing.Unlock()
	if err := d.usable(); err != nil {
		return err
	}
	if err := d.resyncFiles(); err != nil {
		return d.failedSync(err)
	}
	for _, dir := range []string{d.dir, filepath.Dir(filepath.Clean(d.dir))} {
		if err := d.fs.SyncDir(dir); err != nil {
			return d.failedSync(err)
		}
	}
	return nil
}

func (d *Disk) resyncFiles() error {
	if err := d.withFile(checkpointName, d.resyncCheckpoint); err != nil {
		return err
	}
	c, _ := d.snapshot()
	for _, s := range c.segments {
		if err := d.withFile(s.name(), func(file vfs.File) error { return d.resyncRecords(s, file, s.start) }); err != nil {
			return err
		}
	}
	return d.resyncMark()
}

func (d *Disk) withFile(name string, use func(vfs.File) error) error {
	file, err := d.fs.OpenFile(d.path(name), os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("%w: %w", vfs.ErrSyncNotTried, err)
	}
	defer file.Close()
	return use(file)
}
