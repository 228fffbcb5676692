package libvirt

import (
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/node/records"
)

// clockTick is more than the time by which a file's times can lag the clock.
const clockTick = 20 * time.Millisecond

// checkRestore fails unless the memory that the driver is about to restore is that of the disk's last save. given is the XML that the
// hook got. It is the file's own, unless `virsh restore --xml` has replaced it, so it counts only if the file cannot be seen.
func (d Driver) checkRestore(name string, given Domain, last records.Save) error {
	snapshots, err := d.memorySnapshots(name, last.Stamp)
	if err != nil {
		return err
	}
	seen := false
	for _, path := range d.openFiles() {
		file, err := openMemory(path)
		if err != nil { // it is some other file, or has been closed
			continue
		}
		if file.domain.UUID == given.UUID {
			seen, err = true, file.check(last, snapshots)
		}
		file.Close()
		if err != nil {
			return err
		}
	}
	if seen {
		return nil
	} else if len(snapshots) > 0 {
		return snapshots[0].doubt("the file", errors.New("only a regular file can be compared"))
	}
	return checkStamp("the file", given.stamp(), last)
}

func (m memoryFile) check(last records.Save, snapshots []snapshot) error {
	if err := checkStamp(m.name, m.domain.stamp(), last); err != nil {
		return err
	}
	for _, s := range snapshots {
		earlier, err := openMemory(s.Memory.File)
		if err != nil {
			return s.doubt(m.name, err)
		}
		differs, err := m.differsFrom(earlier)
		earlier.Close()
		if err != nil {
			return s.doubt(m.name, err)
		} else if !differs {
			return fmt.Errorf("%s has the memory of the snapshot %q, which does not match the Swarmboot disk; restore the last save's file", m.name, s.Name)
		}
	}
	return m.checkTime(last)
}

// checkTime is for a snapshot of which libvirt has no record. Nothing in its file differs from a save's, but it was written before the save.
func (m memoryFile) checkTime(last records.Save) error {
	earliest := last.Began.Add(-clockTick)
	if m.written.Nanosecond() == 0 { // some file systems and copiers keep only whole seconds
		earliest = earliest.Truncate(time.Second)
	}
	if !m.written.Before(earliest) && !m.written.After(last.Ended) {
		return nil
	}
	return fmt.Errorf("%s was not written during the domain's last save, so it may have a snapshot's memory, which does not match the Swarmboot disk. "+
		"If you are sure that it is that save's file, copied or edited since, give it its time back with `touch -d %s FILE`",
		m.name, last.Ended.Format(time.RFC3339Nano))
}

func checkStamp(file, stamp string, last records.Save) error {
	if stamp == last.Stamp {
		return nil
	}
	return fmt.Errorf("%s does not have the stamp of the domain's last save, so it may not match the Swarmboot disk; restore the file that was saved at %s. "+
		"That file lacks the stamp only after `virsh save --xml`, an upgrade from 0.6.0, a start without virsh, or a save at the moment of the start. "+
		"Once you are sure that it is the one, use `virsh save-image-edit` or `managedsave-edit` to make <run xmlns='%s' stamp='%s'/> the only such element in its <metadata>",
		file, last.Began.Format(time.RFC3339), stampNamespace, last.Stamp)
}

func (s snapshot) doubt(file string, cause error) error {
	return fmt.Errorf("%s may have the memory of the snapshot %q, which would not match the Swarmboot disk, and comparing it with %s failed: %w. "+
		"If it is the last save's file, `virsh snapshot-delete --metadata` lets it be restored", file, s.Name, s.Memory.File, cause)
}
