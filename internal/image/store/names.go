package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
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
	data, err := s.readRecordFile(name)
	if err != nil {
		return Record{}, err
	}
	return s.decodeRecord(name, data)
}

func (s *Store) readRecordFile(name string) ([]byte, error) {
	data, err := vfs.ReadFile(s.fs, s.recordPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("image %s: %w", name, ErrNotFound)
	}
	return data, err
}

func (s *Store) decodeRecord(name string, data []byte) (Record, error) {
	r, err := parseRecord(data)
	if err == nil && r.Name != name {
		err = fmt.Errorf("it describes %s", r.Name)
	}
	if err != nil {
		return Record{}, fmt.Errorf("%s is %w: %w", s.recordPath(name), ErrDamaged, err)
	}
	return r, nil
}

// readRecords reads every record's file.
func (s *Store) readRecords() (recordFiles, error) { return s.recordsAfter(s.RereadRecords()) }

func (s *Store) recordsAfter(review error) (recordFiles, error) {
	if review != nil {
		return recordFiles{}, review
	}
	return s.records.all(), nil
}

// Images lists the images, oldest first, without those that are removed or whose record is damaged.
func (s *Store) Images() ([]Record, error) {
	s.recent() // lets go of packs that another process has deleted
	c, err := s.recordsAfter(s.ReviewRecords())
	return c.live, err
}

// Records lists the images, and the removed ones whose data gc has yet to free.
func (s *Store) Records() ([]Record, error) {
	s.recent() // as in Images
	c, err := s.recordsAfter(s.ReviewRecords())
	return append(c.removed, c.live...), err
}

// ByDigest finds an image's record, even a removed one's until it is collected. It reads the record's file.
func (s *Store) ByDigest(digest piece.Name) (Record, error) {
	for _, r := range s.NamesOf(digest) {
		if now, err := s.readRecord(r.Name); err == nil && now.Digest == digest {
			return now, nil
		}
		s.noteChange(r.Name)
	}
	if err := s.ReviewRecords(); err != nil {
		return Record{}, err
	} else if names := s.NamesOf(digest); len(names) > 0 {
		return names[0], nil
	}
	return Record{}, fmt.Errorf("image %s: %w", digest, ErrNotFound)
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
		s.noteChange(name)
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return s.fs.SyncDir(s.path(removedDir))
}
