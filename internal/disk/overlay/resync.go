package overlay

import (
	"fmt"
	"io"

	"swarmboot/internal/platform/vfs"
)

// resync makes durable a file that another descriptor wrote. The kernel takes pages that it failed to write for clean,
// so rewrite must write them again. It also reports that failure to the next sync, however much later.
// So if the file is inherited from before Open, only a second failure is news.
func resync(file vfs.File, inherited bool, rewrite func() error) error {
	if err := rewrite(); err != nil {
		return fmt.Errorf("%w: %w", vfs.ErrSyncNotTried, err)
	}
	err := file.Sync()
	if err != nil && inherited {
		return resync(file, false, rewrite)
	}
	return err
}

// rewriteRange has copyChecked read, check and write again a range of a file. With copy-on-write that takes as much new room.
// So where room is short, a range that the device already holds is only checked.
func (d *Disk) rewriteRange(file vfs.File, off, length int64, copyChecked func(to io.WriterAt) error) error {
	if length <= 0 {
		return nil
	}
	if !d.policy.room.take(d.claim(), length) && file.Stored(off, length) {
		return copyChecked(nowhere{})
	}
	err := copyChecked(file)
	if vfs.NoRoom(err) && file.Stored(off, length) { // free space shows neither quotas nor all that btrfs needs
		return copyChecked(nowhere{})
	}
	return err
}

type nowhere struct{}

func (nowhere) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }

// resyncRecords makes a segment's records durable, from the one at pos on. It fails unless they are all sound.
func (d *Disk) resyncRecords(s *segment, file vfs.File, pos int64) error {
	copyChecked := func(to io.WriterAt) error {
		buf := d.policy.budget.borrowBuffer()
		defer d.policy.budget.returnBuffer(buf)
		for at := pos; at < s.end; {
			h, err := d.readRecord(buf, s, file, at, true)
			if err != nil {
				return err
			}
			if _, err := to.WriteAt(buf[:h.size()], at-s.start); err != nil {
				return err
			}
			at += h.size()
		}
		return nil
	}
	return resync(file, s.start <= d.inherited, func() error { return d.rewriteRange(file, pos-s.start, s.end-pos, copyChecked) })
}

// resyncCheckpoint needs no room, unlike saving a new one. It fails unless the checkpoint is sound.
func (d *Disk) resyncCheckpoint(file vfs.File) error {
	return resync(file, true, func() error {
		size, err := file.Size()
		if err != nil {
			return err
		}
		if err := d.rewriteRange(file, 0, size, func(to io.WriterAt) error {
			_, err := io.Copy(io.NewOffsetWriter(to, 0), io.NewSectionReader(file, 0, size))
			return err
		}); err != nil {
			return err
		}
		return checkCheckpointSum(file, size)
	})
}
