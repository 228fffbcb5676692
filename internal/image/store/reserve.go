package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"

	"swarmboot/internal/platform/vfs"
)

// The reserve is files of no meaning. It gives a full disk the room to record a removal and to rewrite a pack.
const (
	reserveFile  = 1 << 20 // bytes: small, since a file is given up whole
	reserveFiles = 160     // at most: a full pack, and room to spare
	reserveShare = 8       // a small store may be on a small disk, so it keeps this fraction of its size, or its largest pack's if that is more
	reserveExtra = 2       // files, for the catalogue and the tombstones
)

// Size is the bytes that the packs take.
func (s *Store) Size() (bytes int64) {
	for _, p := range s.recent().packs {
		bytes += p.size
	}
	return bytes
}

// Reserve sets room aside, as far as the disk has it. Calls must not overlap.
func (s *Store) Reserve(ctx context.Context) error {
	bytes := s.Size() / reserveShare
	for _, p := range s.recent().packs {
		bytes = max(bytes, p.size) // nearly all of it may have to be copied
	}
	files, err := s.list(reserveDir)
	lacking := min(reserveFiles, reserveExtra+int(bytes/reserveFile)) - len(files)
	if err != nil || lacking <= 0 || s.full() {
		return err
	}
	release, err := s.lock(ctx, &s.content, shared) // a collection needs the room
	if err != nil {
		return err
	}
	defer release()
	filler, noise := make([]byte, reserveFile), rand.NewChaCha8([32]byte([]byte(randomName()+randomName())))
	for ; lacking > 0 && err == nil && !s.full(); lacking-- {
		_, _ = noise.Read(filler) // a file system may compress anything else
		err = s.writeFiller(s.path(reserveDir, randomName()), filler)
	}
	return err
}

func (s *Store) full() bool {
	free, _, err := s.fs.Space(s.dir)
	return err == nil && free < 2*reserveFile
}

func (s *Store) writeFiller(path string, filler []byte) error {
	file, err := s.fs.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(filler, 0)
	err = errors.Join(err, file.Close())
	if err != nil {
		return errors.Join(err, s.fs.Remove(path))
	}
	return nil
}

// WithRoom repeats a small write that finds the disk full, giving up a little of the reserve each time.
func (s *Store) WithRoom(write func() error) error {
	for {
		if err := write(); !vfs.NoRoom(err) || !s.spend(1) {
			return err
		}
	}
}

// spend deletes up to count files of the reserve, and reports whether there were any.
func (s *Store) spend(count int) (spent bool) {
	files, _ := s.list(reserveDir) // what cannot be listed cannot be spent
	for _, name := range files[:min(count, len(files))] {
		spent = s.fs.Remove(s.path(reserveDir, name)) == nil || spent
	}
	_ = s.fs.SyncDir(s.path(reserveDir)) // some file systems reuse the room only then
	return spent
}
