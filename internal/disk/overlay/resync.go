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

// resyncRecords makes a segment's records durable, from the one at pos on. It fails unless they are all sound.
func (d *Disk) resyncRecords(s *segment, file vfs.File, pos int64) error {
	buf := recordBuffers.Get().(*recordBuffer)
	defer recordBuffers.Put(buf)
	return resync(file, s.start <= d.inherited, func() error {
		for at := pos; at < s.end; {
			h, err := d.readRecord(buf, s, file, at, true)
			if err != nil {
				return err
			}
			if _, err := file.WriteAt(buf[:h.size()], at-s.start); err != nil {
				return err
			}
			at += h.size()
		}
		return nil
	})
}

// resyncCheckpoint needs no room, unlike saving a new one. It fails unless the checkpoint is sound.
func resyncCheckpoint(file vfs.File) error {
	return resync(file, true, func() error {
		size, err := file.Size()
		if err != nil {
			return err
		}
		if _, err := io.Copy(io.NewOffsetWriter(file, 0), io.NewSectionReader(file, 0, size)); err != nil {
			return err
		}
		return checkCheckpointSum(file, size)
	})
}
