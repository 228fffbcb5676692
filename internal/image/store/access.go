package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/platform/stamp"
	"swarmboot/internal/platform/vfs"
)

// ownFolders includes the one in which an origin keeps boot profiles.
var ownFolders = []string{packsDir, imagesDir, removedDir, incomingDir, reserveDir, checkedDir, sumsDir, endsDir, samplesDir, tableDir, usesDir, "profiles"}

// Claim makes a store, if need be, and keeps other origins out of it until release.
// Publishers and verify may work beside the origin.
func Claim(disk vfs.FS, dir string) (release func(), err error) {
	if disk != vfs.OS { // no other file system is shared between processes
		return func() {}, nil
	}
	if err := (&Store{fs: inheriting{disk}, dir: dir}).keepPrivate(); err != nil {
		return nil, err
	}
	release, err = (&folderLock{path: dir}).try(exclusive)
	if errors.Is(err, errBusy) { // Claimed holds the lock for a moment
		time.Sleep(100 * time.Millisecond)
		release, err = (&folderLock{path: dir}).try(exclusive)
	}
	if errors.Is(err, errBusy) {
		return nil, fmt.Errorf("another origin is already running on the store %s: give each origin its own, which `cp -al` can make", dir)
	}
	return release, err
}

// Claimed reports whether an origin runs on a store.
func Claimed(disk vfs.FS, dir string) bool {
	if disk != vfs.OS {
		return true
	}
	release, err := (&folderLock{path: dir}).try(shared)
	if err == nil {
		release()
	}
	return errors.Is(err, errBusy)
}

// keepPrivate makes the store's folder and shuts other users out of it. The files keep their modes,
// so that an origin can read what root publishes.
func (s *Store) keepPrivate() error {
	if _, isReal := s.fs.(inheriting); !isReal {
		return nil
	}
	_, absent := os.Stat(s.dir)
	if err := os.MkdirAll(s.dir, 0o777); err != nil {
		return err
	} else if absent != nil {
		_ = os.Chmod(s.dir, 0o700) // closeToOthers reports a failure
	}
	names, err := s.list("")
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(names, foreign) {
		closeToOthers(s.dir)
		return nil
	}
	// The folder, perhaps /srv or /tmp, has other uses.
	for _, folder := range ownFolders {
		if err := s.fs.MkdirAll(s.path(folder), 0o700); vfs.NoRoom(err) {
			continue // a full store still serves
		} else if err != nil {
			return err
		}
		closeToOthers(s.path(folder))
	}
	return nil
}

func foreign(name string) bool {
	return !slices.Contains(ownFolders, name) && name != "lost+found" && name != "probe" && !strings.Contains(name, ".json") && !stamp.Is(name)
}

// closeToOthers spares a group that may write, since that is how a publisher shares a store.
// A store on a read-only disk, or another user's, is still worth serving.
func closeToOthers(folder string) {
	info, err := os.Stat(folder)
	if err == nil {
		others := fs.FileMode(0o077)
		if info.Mode()&0o020 != 0 {
			others = 0o007
		}
		if info.Mode()&others != 0 {
			err = os.Chmod(folder, info.Mode()&^others)
		}
	}
	if err != nil {
		slog.Warn("other users of this machine may be able to read the store", "err", err)
	}
}
