package rig

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Wipe kills the daemons, and empties each host's cache or origin's store.
func (g Group) Wipe() error {
	return errors.Join(g.Kill(), g.Each(func(m *Machine) error {
		return errors.Join(os.RemoveAll(m.pieceDir()), os.Mkdir(m.pieceDir(), 0o700))
	}))
}

// Corrupt kills the daemons, and damages each host's cache or origin's store: it flips a byte in
// each MiB of the largest file and of half of the others, and cuts a quarter of the files short.
func (g Group) Corrupt() error {
	return errors.Join(g.Kill(), g.Each(func(m *Machine) error { return corrupt(m.pieceDir(), uint64(m.number)) }))
}

func (m *Machine) pieceDir() string {
	if m.Rack == "" {
		return m.Data
	}
	return filepath.Join(m.Data, "cache")
}

func corrupt(dir string, seed uint64) error {
	sizes, largest := map[string]int64{}, ""
	var paths []string
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "reserve" { // its files may be the largest, and mean nothing
			return fs.SkipDir
		} else if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			paths, sizes[path] = append(paths, path), info.Size()
			if info.Size() > sizes[largest] {
				largest = path
			}
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for _, path := range paths {
		flip, keep := path == largest || random.IntN(2) == 0, sizes[path]
		if random.IntN(4) == 0 {
			keep = random.Int64N(keep)
		}
		err = errors.Join(err, damage(path, flip, keep, random))
	}
	return err
}

// damage replaces a file with a damaged copy, since the file may be another origin's too.
// Holes stay holes.
func damage(path string, flip bool, keep int64, random *rand.Rand) error {
	from, err := os.Open(path)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := os.CreateTemp(filepath.Dir(path), "damaged")
	if err != nil {
		return err
	}
	defer to.Close()
	buf := make([]byte, 1<<20)
	for at := int64(0); ; {
		at, err = from.Seek(at, unix.SEEK_DATA)
		if err != nil { // no more data
			return errors.Join(to.Truncate(keep), os.Rename(to.Name(), path))
		}
		hole, err := from.Seek(at, unix.SEEK_HOLE)
		if err != nil {
			return err
		}
		part := buf[:min(hole-at, int64(len(buf)))]
		if _, err := from.ReadAt(part, at); err != nil {
			return err
		}
		if flip {
			part[random.IntN(len(part))] ^= 0xff
		}
		if _, err := to.WriteAt(part, at); err != nil {
			return err
		}
		at += int64(len(part))
	}
}
