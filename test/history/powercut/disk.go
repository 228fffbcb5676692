package powercut

import (
	"bufio"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
)

// Disk follows one folder through the lives of the processes that journal their changes to it.
// Its methods must be called while none of them runs.
type Disk struct {
	Dir  string
	Seed uint64
	// Removing, if set, is shown the folder as it was just before the process removed a path from it, and told whether the disk was full.
	Removing func(disk vfs.FS, path string, full bool)
	// LosesAll makes a power loss take every unsynced write. Otherwise it takes a random share, which may be none.
	LosesAll bool
	model    *crashfs.FS
}

// Journal is the file that the next process must keep.
func (d *Disk) Journal() string { return d.Dir + ".journal" }

// Settle takes all that the folder now holds as synced. It comes first, and after any change from outside.
func (d *Disk) Settle() error {
	d.Seed++
	d.model = crashfs.New(d.Seed)
	err := copyTree(vfs.OS, d.model, d.Dir, true)
	for dir := d.Dir; dir != "/" && err == nil; {
		dir = filepath.Dir(dir)
		err = d.model.SyncDir(dir)
	}
	return err
}

// Ended takes in the journal of the process that has just ended. Without a power loss, what it
// left unsynced stays visible, and unsynced.
func (d *Disk) Ended(powerLost bool) error {
	if err := d.replay(); err != nil {
		return err
	}
	if powerLost {
		if d.LosesAll {
			d.model.DropUnsynced()
		}
		d.model = d.model.Crash()
		if err := os.WriteFile(d.Journal()+bootSuffix, []byte(rand.Text()), 0o600); err != nil {
			return err
		}
	}
	// Even a plain kill needs this, as it may fall between an operation and its entry.
	if err := d.empty(d.Dir); err != nil {
		return err
	}
	return copyTree(d.model, vfs.OS, d.Dir, false)
}

// empty removes all but the folders that survive. Those keep their inodes, or a node would take its data for a copy and
// become a new host, and the origins would spare every image for the old one.
func (d *Disk) empty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if info, statErr := d.model.Stat(path); entry.IsDir() && statErr == nil && info.IsDir() {
			err = errors.Join(err, d.empty(path))
		} else {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// Copy returns the folder's present contents, to do anything with.
func (d *Disk) Copy() vfs.FS { return d.model.Kill() }

func (d *Disk) replay() error {
	journal, err := os.Open(d.Journal())
	if errors.Is(err, fs.ErrNotExist) { // it died at once
		return nil
	} else if err != nil {
		return err
	}
	defer journal.Close()
	in, files := gob.NewDecoder(bufio.NewReader(journal)), map[int]vfs.File{}
	for {
		var s step
		if err := in.Decode(&s); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return os.Remove(d.Journal())
		} else if err != nil {
			return err
		}
		if d.Removing != nil && (s.Kind == removedAll || s.Kind == crashfs.Remove) {
			d.Removing(d.model, s.Path, s.Full)
		}
		if err := apply(d.model, files, s); err != nil {
			return fmt.Errorf("replaying %s %s: %w; is the folder changed other than through vfs.OS?", s.Kind, s.Path, err)
		}
	}
}

func apply(model vfs.FS, files map[int]vfs.File, s step) (err error) {
	switch s.Kind {
	case crashfs.Open:
		files[s.File], err = model.OpenFile(s.Path, s.Flag, s.Perm)
	case crashfs.Write:
		_, err = files[s.File].WriteAt(s.Data, s.Offset)
	case crashfs.Truncate:
		err = files[s.File].Truncate(s.Offset)
	case crashfs.Sync:
		err = files[s.File].Sync()
	case closed:
		delete(files, s.File)
	case crashfs.Mkdir:
		err = model.MkdirAll(s.Path, s.Perm)
	case crashfs.Rename:
		err = model.Rename(s.Path, s.To)
	case crashfs.Link:
		err = model.Link(s.Path, s.To)
	case crashfs.Remove:
		err = model.Remove(s.Path)
	case removedAll:
		err = model.RemoveAll(s.Path)
	case crashfs.SyncDir:
		err = model.SyncDir(s.Path)
	default:
		err = errors.ErrUnsupported
	}
	return err
}

// copyTree copies folders and regular files.
func copyTree(from, to vfs.FS, dir string, sync bool) error {
	entries, err := from.ReadDir(dir)
	err = errors.Join(err, to.MkdirAll(dir, 0o700))
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); entry.IsDir() {
			err = errors.Join(err, copyTree(from, to, path, sync))
		} else if entry.Type().IsRegular() {
			err = errors.Join(err, copyFile(from, to, path, sync))
		}
	}
	if sync {
		err = errors.Join(err, to.SyncDir(dir))
	}
	return err
}

func copyFile(from, to vfs.FS, path string, sync bool) error {
	data, err := vfs.ReadFile(from, path)
	if err != nil {
		return err
	}
	file, err := to.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if sync {
		err = errors.Join(err, file.Sync())
	}
	return errors.Join(err, file.Close())
}
