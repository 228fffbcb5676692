// Package powercut lets a test cut a real process's power. The process journals every change to
// its files and every sync; the test replays the journal into a crashfs, which knows what a
// power loss can leave.
package powercut

import (
	"encoding/gob"
	"io/fs"
	"os"
	"sync"
	"time"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
)

// Variable is the environment variable that names a process's journal.
const Variable = "POWERCUT_JOURNAL"

// bootSuffix, after a journal's path, names a file that each power loss changes.
const bootSuffix = ".boot"

// syncTime is how long a sync takes. It covers what was written before its middle.
const syncTime = 10 * time.Millisecond

const (
	closed     crashfs.Kind = "close"
	removedAll crashfs.Kind = "removeall"
)

// step is an operation that succeeded. It is in the journal before it returns.
type step struct {
	Kind     crashfs.Kind
	Path, To string
	File     int // numbered by its Open
	Flag     int
	Perm     fs.FileMode
	Offset   int64
	Data     []byte
	Full     bool // the disk was
}

// Install has vfs.OS keep a journal, if the environment asks for one. Syncs then reach only the journal.
func Install() {
	if path := os.Getenv(Variable); path != "" {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			panic(err)
		}
		boot, _ := os.ReadFile(path + bootSuffix) // absent until the first power loss
		vfs.OS = &journal{FS: vfs.OS, boot: string(boot), out: gob.NewEncoder(file), room: room{marker: path + fullSuffix}}
		vfs.OS = sickly{vfs.OS, path}
	}
}

type journal struct {
	vfs.FS
	boot  string
	mu    sync.Mutex // keeps the journal in the order of the operations
	out   *gob.Encoder
	files int
	room  room
}

func (j *journal) Boot() string { return j.FS.Boot() + j.boot }

func (j *journal) do(s *step, operation func() error) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	s.Full = j.room.look()
	err := operation()
	if err == nil {
		if err := j.out.Encode(s); err != nil {
			panic(err)
		}
	}
	return err
}

func (j *journal) sync(s *step, exists func() error) error {
	time.Sleep(syncTime / 2)
	defer time.Sleep(syncTime / 2)
	return j.do(s, exists)
}

func (j *journal) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	f, s := &file{journal: j}, &step{Kind: crashfs.Open, Path: path, Flag: flag, Perm: perm}
	err := j.do(s, func() (err error) {
		j.files++
		f.number, s.File = j.files, j.files
		f.File, err = j.FS.OpenFile(path, flag, perm)
		return err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Birth is unknown, since Disk.Ended makes every file anew, and a restart would otherwise look like a copy.
func (j *journal) Birth(string) (vfs.Birth, error) { return 0, nil }

func (j *journal) MkdirAll(path string, perm fs.FileMode) error {
	return j.do(&step{Kind: crashfs.Mkdir, Path: path, Perm: perm}, func() error { return j.FS.MkdirAll(path, perm) })
}

func (j *journal) Rename(from, to string) error {
	return j.do(&step{Kind: crashfs.Rename, Path: from, To: to}, func() error {
		return j.room.freeing(to, func() error { return j.FS.Rename(from, to) })
	})
}

func (j *journal) Link(from, to string) error {
	return j.do(&step{Kind: crashfs.Link, Path: from, To: to}, func() error { return j.FS.Link(from, to) })
}

func (j *journal) Remove(path string) error {
	return j.do(&step{Kind: crashfs.Remove, Path: path}, func() error {
		return j.room.freeing(path, func() error { return j.FS.Remove(path) })
	})
}

func (j *journal) RemoveAll(path string) error {
	return j.do(&step{Kind: removedAll, Path: path}, func() error {
		return j.room.freeing(path, func() error { return j.FS.RemoveAll(path) })
	})
}

func (j *journal) SyncDir(path string) error {
	return j.sync(&step{Kind: crashfs.SyncDir, Path: path}, func() error {
		_, err := j.Stat(path)
		return err
	})
}

func (j *journal) Space(path string) (free, size int64, err error) {
	free, size, err = j.FS.Space(path)
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.room.look() {
		free = j.room.free
	}
	return free, size, err
}

type file struct {
	vfs.File
	journal *journal
	number  int
}

func (f *file) WriteAt(p []byte, off int64) (n int, err error) {
	err = f.journal.do(&step{Kind: crashfs.Write, File: f.number, Offset: off, Data: p}, func() (err error) {
		if err := f.journal.room.grow(f.File, off+int64(len(p))); err != nil {
			return err
		}
		n, err = f.File.WriteAt(p, off)
		return err
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.journal.do(&step{Kind: crashfs.Truncate, File: f.number, Offset: size}, func() error {
		f.journal.room.shrink(f.File, size)
		return f.File.Truncate(size)
	})
}

func (f *file) Sync() error {
	return f.journal.sync(&step{Kind: crashfs.Sync, File: f.number}, func() error {
		_, err := f.Size()
		return err
	})
}

func (f *file) Close() error { return f.journal.do(&step{Kind: closed, File: f.number}, f.File.Close) }
