package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/platform/vfs"
)

// The reserve is files of no meaning. It gives a full disk the room to record a removal and to rewrite a pack.
const (
	reserveFile  = 1 << 20 // bytes: small, since a file is given up whole
	reserveFiles = 160     // at most: a full pack, and room to spare
	reserveShare = 8       // a small store may be on a small disk, so it keeps this fraction of its size, or its largest pack's if that is more
	reserveExtra = 2       // files, for the catalogue and the tombstones
	reserveLoose = 4       // files beyond those, for writes that free nothing
)

// Size is the bytes that the packs take.
func (s *Store) Size() int64 { return s.recent().bytes }

// gcFiles is how much of the reserve is kept for rm and gc.
func (s *Store) gcFiles() int {
	t := s.recent()
	bytes := max(t.bytes/reserveShare, t.largest) // nearly all of a pack may have to be copied
	return min(reserveFiles, reserveExtra+int(bytes/reserveFile))
}

// fillers lists the reserve's files. A hollow one frees less than its share: a power loss has cut it, or `cp -al` has linked it.
func (s *Store) fillers() (solid, hollow []string, err error) {
	names, err := s.listOwn(reserveDir, ownReserve())
	for _, name := range names {
		info, err := s.fs.Stat(s.path(reserveDir, name))
		if err != nil || info.IsDir() || info.Size() > reserveFile || info.Size()%directAlignment != 0 {
			continue // not the store's own
		}
		if stat, isReal := info.Sys().(*syscall.Stat_t); info.Size() < reserveFile || isReal && stat.Nlink > 1 {
			hollow = append(hollow, name)
		} else {
			solid = append(solid, name)
		}
	}
	return solid, hollow, err
}

// Reserve sets room aside, as far as the disk has it and no collection needs it. Calls must not overlap.
func (s *Store) Reserve(ctx context.Context) error {
	solid, hollow, err := s.fillers()
	lacking := s.gcFiles() + reserveLoose - len(solid)
	if lacking <= 0 {
		s.loosened.Store(0)
	}
	if err != nil || lacking <= 0 || s.full() {
		return err
	}
	if err := s.prepare(); err != nil {
		return err
	}
	s.giveUp(reserveDir, hollow)
	filler, noise := make([]byte, reserveFile), rand.NewChaCha8([32]byte([]byte(randomName()+randomName())))
	var syncing errgroup.Group
	syncing.SetLimit(16)
	for ; lacking > 0 && err == nil && ctx.Err() == nil && !s.full() && !s.squeezed.Load(); lacking-- {
		_, _ = noise.Read(filler) // a file system may compress anything else
		err = s.writeFiller(s.path(reserveDir, randomName()), filler, &syncing)
	}
	return errors.Join(err, syncing.Wait(), s.fs.SyncDir(s.path(reserveDir)))
}

func (s *Store) full() bool {
	free, _, err := s.fs.Space(s.dir)
	return err == nil && free < 2*reserveFile
}

func (s *Store) writeFiller(path string, filler []byte, syncing *errgroup.Group) error {
	file, err := s.fs.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	_, writeErr := file.WriteAt(filler, 0)
	syncing.Go(func() error {
		if err := errors.Join(file.Sync(), file.Close()); err != nil || writeErr != nil {
			return errors.Join(err, s.fs.Remove(path))
		}
		return nil
	})
	return writeErr
}

// WithRoom repeats a small write that finds the disk full, giving up a little of the reserve each time.
func (s *Store) WithRoom(write func() error) error {
	for {
		if err := write(); !vfs.NoRoom(err) || !s.spend(1, 0) && !s.giveUpNotes() {
			return err
		}
	}
}

// giveUpNotes is the last resort of a disk that has never had room for a reserve. It costs only a scrub.
func (s *Store) giveUpNotes() bool {
	return slices.ContainsFunc(noteDirs, func(folder string) bool {
		names, _ := s.listOwn(folder, ownPack()) // what cannot be listed cannot be spent
		return s.giveUp(folder, names)
	})
}

// WithSpareRoom is WithRoom for a write that rm and gc can do without. All such writes share reserveLoose files
// until the reserve is whole again, and never get the last.
func (s *Store) WithSpareRoom(write func() error) error {
	for {
		if err := write(); !vfs.NoRoom(err) || s.loosened.Add(1) > reserveLoose || !s.spend(1, 1) {
			return err
		}
	}
}

// spend deletes up to count files of the reserve, leaving some, and reports whether it deleted any.
func (s *Store) spend(count, leave int) bool {
	solid, hollow, _ := s.fillers() // what cannot be listed cannot be spent
	return s.giveUp(reserveDir, append(hollow, solid[:max(0, min(count, len(solid)-leave))]...))
}

func (s *Store) giveUp(folder string, names []string) (spent bool) {
	for _, name := range names {
		spent = s.fs.Remove(s.path(folder, name)) == nil || spent
	}
	if spent {
		_ = s.fs.SyncDir(s.path(folder)) // some file systems reuse the room only then
	}
	return spent
}
