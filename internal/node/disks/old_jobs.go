package disks

import (
	"errors"
	"fmt"

	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
)

// 0.5.0 and 0.6.0 did not sync the disks of plain jobs. Such a job goes on through an upgrade, and its flushes are real from then on.
// Its earlier writes may still be in the page cache alone, so its record says so until the job ends or the disk is kept.

var errNeverSynced = errors.New("an earlier release never synced it, and since then the host has restarted or its file system was mounted anew")

// checkSynced refuses a disk whose unsynced writes may have gone, with the host's power or with their file system.
func (t *Table) checkSynced(record records.VM) error {
	switch folder := t.dir.Path("vms"); {
	case !record.Unsynced():
		return nil
	case record.Job.Process.Boot != process.Boot():
		return errNeverSynced
	case record.Job.Mounting == t.dir.Files.Mounting(folder):
		return nil
	case t.dir.Files.HidesMounting(folder):
		return vfs.ErrMountingHidden
	default:
		return errNeverSynced
	}
}

// syncBefore makes a disk's unsynced writes durable, if its next record would no longer warn of them.
func (t *Table) syncBefore(v *vm, next records.VM) error {
	if !v.record.Unsynced() || next.Unsynced() {
		return nil
	}
	if err := t.dir.VMReserve.Do(v.disk.Resync); err != nil {
		return fmt.Errorf("syncing the disk of VM %s: %w", next.Name, err)
	}
	return nil
}
