package raftlog

import (
	"cmp"
	"errors"
	"io/fs"
	"time"

	"swarmboot/internal/origin/raftlog/member"
	"swarmboot/internal/platform/vfs"
)

// BackUpLog durably replaces the log in one folder with that of another, whose member may be running, and marks the copy as a backup's.
// It does nothing if there is no log. The machine is an empty one, on which the log is tried.
func BackUpLog(disk vfs.FS, from, to string, machine Machine, taken time.Time) error {
	log, err := readBeside(disk, from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	_, pending, err := log.Replay(machine)
	if err != nil {
		return err
	}
	for _, command := range pending { // a pardon among these is for an earlier loss
		machine.Apply(0, command)
	}
	log.Backup = cmp.Or(log.Backup.Open(machine), member.Backup{Taken: taken, Pardons: machine.Pardons()}) // a copy of a backup is as old as that
	return (&files{fs: disk, dir: to}).write(&log)
}

// Restored returns the time of the backup that is all that the farm has, or zero. It may be set for a while in a sound farm,
// until this member has heard the others.
func (c *Log) Restored() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.member.Backup().Taken
}

// RestoredIn is Restored for a program beside a folder, whose log a machine has been given by Load.
func RestoredIn(disk vfs.FS, dir string, machine Machine) (time.Time, error) {
	log, err := readBeside(disk, dir)
	return log.Backup.Open(machine).Taken, err
}
