package overlay

import (
	"fmt"
	"os"
	"path/filepath"

	"swarmboot/internal/platform/vfs"
)

// An unsynced overlay goes through all the steps of a flush but the device's. So its mark and headers still
// tell a restarted node what the guest had flushed, and a loss of any of that is refused as usual.

// MakeDurable ends Options.Unsynced. Once it has returned nil, all that was written before, also
// before Open, survives a power loss. The guest may go on meanwhile, and the call can be repeated.
func (d *Disk) MakeDurable() error {
	if err := d.catchUp(); err != nil {
		return err
	}
	return d.flush()
}

// catchUp makes up for the syncs that were left out. Nothing has watched the kernel write these files, so it checks and rewrites them all.
func (d *Disk) catchUp() error {
	d.maintaining.Lock()
	defer d.maintaining.Unlock()
	d.syncing.Lock()
	defer d.syncing.Unlock()
	if err := d.usable(); err != nil || d.unsynced == nil {
		return err
	}
	d.unsynced.StartSyncing()
	if err := d.resyncFiles(); err != nil {
		return d.failedSync(err)
	}
	for _, dir := range []string{d.dir, filepath.Dir(filepath.Clean(d.dir))} {
		if err := d.fs.SyncDir(dir); err != nil {
			return d.failedSync(err)
		}
	}
	d.unsynced = nil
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
