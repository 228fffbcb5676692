package raftlog

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"time"

	"swarmboot/internal/origin/raftlog/member"
	"swarmboot/internal/platform/vfs"
)

// BackUpLog durably replaces the log in one folder with that of another, whose member may be running, and marks the copy as a backup's.
// It does nothing if there is no log. The machine is an empty one, on which the log is tried.
func BackUpLog(disk vfs.FS, from, to string, machine Machine, taken time.Time) error {
	log, err := readJudging(disk, from, machine)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := markAsBackup(&log, machine, taken); err != nil {
		return err
	}
	return (&files{fs: disk, dir: to}).write(&log)
}

// markAsBackup says that a log may lack any change after some time. The machine's state is overwritten.
func markAsBackup(log *member.Log, machine Machine, taken time.Time) error {
	if err := settle(log, machine); err != nil { // a pardon among the uncommitted entries is for an earlier loss
		return err
	}
	log.Backup = cmp.Or(log.Backup.Open(machine), member.Backup{Taken: taken, Pardons: machine.Pardons()}) // a copy of a backup is as old as that
	return nil
}

// readJudging is readBeside, and marks a copy as a backup. It overwrites the machine's state.
func readJudging(disk vfs.FS, dir string, machine Machine) (member.Log, error) {
	folder, err := findFolder(disk, dir)
	if err != nil {
		return member.Log{}, err
	}
	saved := &files{fs: disk, dir: dir, folder: folder}
	log, err := saved.readBeside()
	if err != nil || saved.copied.IsZero() {
		return log, err
	}
	return log, markAsBackup(&log, machine, saved.copied)
}

// Restored returns the backup that is all that the farm has, or zero. It may be set for a while in a sound farm,
// until this member has heard the others.
func (c *Log) Restored() Backup {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.member.Backup()
}

// WhileOriginal returns a context that is done if the log is a backup's, or as soon as it becomes one.
func (c *Log) WhileOriginal() context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.original
}

// followBackup keeps WhileOriginal true. The caller holds the lock.
func (c *Log) followBackup() {
	if c.original == nil || c.original.Err() != nil && c.member.Backup().Taken.IsZero() {
		c.original, c.endOriginal = context.WithCancel(context.Background())
	}
	if !c.member.Backup().Taken.IsZero() {
		c.endOriginal()
	}
}

// RestoredIn is Restored for a program beside a folder. The machine is an empty one, on which the log is tried.
func RestoredIn(disk vfs.FS, dir string, machine Machine) (Backup, error) {
	log, err := readJudging(disk, dir, machine)
	if err == nil {
		err = settle(&log, machine)
	}
	return log.Backup.Open(machine), err
}

// settle gives a machine the state after all of a log's entries, committed or not.
func settle(log *member.Log, machine Machine) error {
	_, pending, err := log.Replay(machine)
	for _, command := range pending {
		machine.Apply(0, command)
	}
	return err
}
