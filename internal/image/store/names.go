package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
)

const recordSuffix = ".json"

func (s *Store) recordPath(name string) string { return s.path(imagesDir, name+recordSuffix) }

// Image returns a name's record, or ErrNotFound, ErrRemoved or ErrDamaged.
func (s *Store) Image(name string) (Record, error) {
	if err := CheckName(name); err != nil {
		return Record{}, fmt.Errorf("%w: %w", ErrNotFound, err)
	}
	r, err := s.readRecord(name)
	// The tombstone is checked last, because gc may have deleted the record.
	if removed, err := s.isRemoved(name); err != nil {
		return Record{}, err
	} else if removed {
		return Record{}, fmt.Errorf("image %s was %w", name, ErrRemoved)
	}
	return r, err
}

func (s *Store) isRemoved(name string) (bool, error) {
	_, err := s.fs.Stat(s.path(removedDir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (s *Store) readRecord(name string) (Record, error) {
	data, err := vfs.ReadFile(s.fs, s.recordPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return Record{}, fmt.Errorf("image %s: %w", name, ErrNotFound)
	} else if err != nil {
		return Record{}, err
	}
	r, err := parseRecord(data)
	if err == nil && r.Name != name {
		err = fmt.Errorf("it describes %s", r.Name)
	}
	if err != nil {
		return Record{}, fmt.Errorf("%s is %w: %w", s.recordPath(name), ErrDamaged, err)
	}
	return r, nil
}

// recordFiles is every record file, sorted by what it is.
type recordFiles struct {
	live, removed []Record         // oldest first
	unreadable    map[string]error // by name; none is removed
}

func (s *Store) readRecords() (recordFiles, error) {
	files, err := s.list(imagesDir)
	if err != nil {
		return recordFiles{}, err
	}
	c := recordFiles{unreadable: map[string]error{}}
	for _, file := range files {
		name, isRecord := strings.CutSuffix(file, recordSuffix)
		if !isRecord || CheckName(name) != nil {
			continue
		}
		removed, err := s.isRemoved(name)
		if err != nil {
			return recordFiles{}, err
		}
		switch r, err := s.readRecord(name); {
		case err == nil && removed:
			c.removed = append(c.removed, r)
		case err == nil:
			c.live = append(c.live, r)
		case !removed && !errors.Is(err, ErrNotFound):
			c.unreadable[name] = err
		}
	}
	slices.SortFunc(c.live, OldestFirst)
	slices.SortFunc(c.removed, OldestFirst)
	return c, nil
}

// Images lists the images, oldest first, without those that are removed or whose record is damaged.
func (s *Store) Images() ([]Record, error) {
	s.recent() // lets go of packs that another process has deleted
	c, err := s.readRecords()
	return c.live, err
}

// ByDigest finds an image's record, even a removed one's until it is collected.
func (s *Store) ByDigest(digest piece.Name) (Record, error) {
	c, err := s.readRecords()
	if err != nil {
		return Record{}, err
	}
	for _, r := range append(c.live, c.removed...) {
		if r.Digest == digest {
			return r, nil
		}
	}
	return Record{}, fmt.Errorf("image %s: %w", digest, ErrNotFound)
}

// Records lists the images, and the removed ones whose data gc has yet to free.
func (s *Store) Records() ([]Record, error) {
	s.recent() // as in Images
	c, err := s.readRecords()
	return append(c.removed, c.live...), err
}

// Removed lists the names that have a tombstone, sorted.
func (s *Store) Removed() ([]string, error) {
	names, err := s.list(removedDir)
	return slices.DeleteFunc(names, func(name string) bool { return CheckName(name) != nil }), err
}

// Remove durably retires names for good, whether or not this store has seen them. It can be repeated.
func (s *Store) Remove(names ...string) error {
	if err := s.prepare(); err != nil {
		return err
	}
	others := sync.OnceValues(s.Removed)
	for _, name := range names {
		if err := CheckName(name); err != nil {
			return err
		}
		file, err := s.fs.OpenFile(s.path(removedDir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err == nil {
			err = file.Close()
		} else if vfs.NoRoom(err) { // the reserve has few inodes to give, and a link takes none
			if others, _ := others(); len(others) > 0 {
				err = s.fs.Link(s.path(removedDir, others[0]), s.path(removedDir, name))
			}
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return s.fs.SyncDir(s.path(removedDir))
}
