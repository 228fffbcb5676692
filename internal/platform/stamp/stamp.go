// Package stamp tells a folder from a copy of it.
//
// A stamp is an empty entry of the folder that is named for its own time of birth, which no copy keeps. A change of owner, mode or
// mounting leaves it true, and so does a move within the file system. So does a snapshot of the file system or its device, and any
// copy on a file system that keeps no times of birth. Those go unnoticed.
package stamp

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"swarmboot/internal/platform/vfs"
)

const (
	prefix  = "stamp v1 " // the birth and the note follow
	newName = "stamp.new"
)

// Kind is what a new stamp is made as.
type Kind int

// A copy by hard links keeps a File, and cannot keep a Folder.
const (
	File Kind = iota
	Folder
)

// Stamp is what a folder's stamps say. Each has a note, which means something only to the folder's owner.
type Stamp struct {
	Copied   bool      // the folder has a stamp that is not its own
	Original vfs.Birth // as the name of such a stamp has it
	Note     string    // of its own stamp; "" if it has none
	Born     vfs.Birth // as the name of its own stamp has it
	Notes    []string  // of all the stamps that were found

	disk   vfs.FS
	dir    string
	own    string
	copies []string
}

// Is reports whether an entry of a folder is a stamp, or is about to become one.
func Is(name string) bool { return name == newName || strings.HasPrefix(name, prefix) }

// Find reads a folder's stamps. The folder need not exist.
func Find(disk vfs.FS, dir string) (*Stamp, error) {
	s := &Stamp{disk: disk, dir: dir}
	entries, err := disk.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		rest, isStamp := strings.CutPrefix(entry.Name(), prefix)
		number, note, _ := strings.Cut(rest, " ")
		born, err := strconv.ParseInt(number, 10, 64)
		if !isStamp || err != nil {
			continue
		}
		birth, err := disk.Birth(filepath.Join(dir, entry.Name()))
		if err != nil {
			return nil, err
		}
		s.Notes = append(s.Notes, note)
		if s.own == "" && !birth.Differs(vfs.Birth(born)) {
			s.own, s.Note, s.Born = entry.Name(), note, vfs.Birth(born)
		} else {
			s.Copied, s.Original, s.copies = true, vfs.Birth(born), append(s.copies, entry.Name())
		}
	}
	return s, nil
}

// Renew leaves the folder with one true stamp, which has a note. It syncs nothing.
func (s *Stamp) Renew(kind Kind, note string) error {
	if s.own == "" {
		if err := s.create(kind); err != nil {
			return err
		}
		s.own = newName
	}
	birth, err := s.disk.Birth(filepath.Join(s.dir, s.own))
	if err != nil {
		return err
	}
	if name := fmt.Sprint(prefix, int64(birth), " ", note); name != s.own {
		if err := s.disk.Rename(filepath.Join(s.dir, s.own), filepath.Join(s.dir, name)); err != nil {
			return err
		}
		s.own = name
	}
	for _, copied := range s.copies {
		err = errors.Join(err, s.disk.Remove(filepath.Join(s.dir, copied)))
	}
	s.Note, s.Born, s.copies = note, birth, nil
	return err
}

func (s *Stamp) create(kind Kind) error {
	path := filepath.Join(s.dir, newName)
	if kind == Folder {
		return s.disk.MkdirAll(path, 0o755)
	}
	file, err := s.disk.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}
