package overlay

import "os"

// The caller of each of these holds d.appending.

// cutTail removes what follows the last record. Of a torn one it leaves a byte, which tells the next Open that it is yet to be erased.
func (d *Disk) cutTail(head *segment) error {
	length := d.end - head.start
	if d.torn {
		length++
	}
	return d.policy.reserve(func() error { return head.unsynced().Truncate(length) })
}

// eraseTail removes a torn record from the device too. A chunk's checksum depends only on its position,
// so one that is left in the block that a cut keeps would pass for the next record's, if the device then failed to take that.
func (d *Disk) eraseTail(head *segment) error {
	// A failure is reported once to each descriptor, so a sync of this one hides none from a flush.
	file, err := d.fs.OpenFile(d.path(head.name()), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, _ = file.WriteAt([]byte{0}, d.end-head.start) // the kernel takes that block for clean if it has failed to write an earlier cut
	if err := d.cutTail(head); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return d.failedSync(err)
	}
	d.torn = false
	return nil
}
