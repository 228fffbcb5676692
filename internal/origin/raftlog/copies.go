package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"swarmboot/internal/origin/raftlog/member"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

// This file has the copies of a log that a folder keeps because no other member has them. See docs/formats/log.md.
const (
	spareDir = "log-copy"
	asideDir = "lost-logs"
)

// read returns the saved log, or a lone origin's second copy if that is damaged. To delete both files is to give the log up.
// A log that was not written where it now is counts as a backup's.
func (c *Log) read() (member.Log, error) {
	log, err := c.files.read()
	spare, spareErr := c.spare.read()
	c.noSpare = errors.Is(spareErr, fs.ErrNotExist)
	copied := c.files.copied
	if errors.Is(err, statefile.ErrDamaged) && spareErr == nil {
		c.config.Log.Warn("repairing the log from its second copy", "err", err)
		log, copied, err = spare, c.spare.copied, nil
	}
	if found := c.folder.stamp; errors.Is(err, statefile.ErrDamaged) && found.Copied { // It is no older than its stamp, and may lack revocations.
		return member.Log{Backup: member.Backup{Taken: time.Unix(0, int64(found.Original)).UTC()}}, err
	} else if err != nil || copied.IsZero() {
		return log, err
	}
	c.config.Log.Warn("this store is a copy, so it counts as a backup until another member shows that it is up to date", "taken", copied)
	return log, markAsBackup(&log, c.config.NewMachine(), copied)
}

// CheckSpare is for a program beside a store. It fails if a lone log's second copy is damaged, and so could not replace the first.
func CheckSpare(disk vfs.FS, dir string) error {
	_, err := readBeside(disk, filepath.Join(dir, spareDir))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if log, _ := readBeside(disk, dir); !log.Lone() { // the copy is on its way out, or Load tells of a worse fault
		return nil
	}
	return err
}

// write saves a log. A second copy exists only while it has every change, so it goes before another member can make one.
func (c *Log) write(log *member.Log) error {
	twice := log.Lone() && log.Format > firstVersion // 0.5.0 would leave it behind
	if !twice && !c.noSpare {
		if err := c.spare.remove(); err != nil {
			return err
		}
	}
	c.noSpare = !twice
	return c.config.WithRoom(func() error {
		err := c.folder.keep()
		if err == nil {
			err = c.files.write(log)
		}
		if err == nil && twice {
			err = c.spare.write(log)
		}
		if err == nil {
			c.folder.tidy()
		}
		return err
	})
}

// setAside keeps logs that are about to be replaced, each in a folder of its own.
func (c *Log) setAside(logs []member.Log) error {
	for _, log := range logs {
		dir := filepath.Join(c.config.Dir, asideDir, fmt.Sprintf("%d-%d-%08x", log.Base.Era.Epoch, log.Commit, log.Chain(log.Commit)))
		if err := c.config.WithRoom(func() error { return (&files{fs: c.config.FS, dir: dir}).write(&log) }); err != nil {
			return fmt.Errorf("keeping the changes that the other members lack: %w", err)
		} else if err := c.config.FS.SyncDir(c.config.Dir); err != nil {
			return err
		}
		if c.config.SetAside != nil {
			c.config.SetAside(dir)
		}
	}
	return nil
}

func (c *Log) listSetAside() error {
	parent := filepath.Join(c.config.Dir, asideDir)
	entries, err := c.config.FS.ReadDir(parent)
	if errors.Is(err, fs.ErrNotExist) || c.config.SetAside == nil {
		return nil
	}
	for _, entry := range entries {
		c.config.SetAside(filepath.Join(parent, entry.Name()))
	}
	return err
}
