package overlay

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// withoutSyncs is the file system as the disk of a plain job saw it under 0.5.0 and 0.6.0.
type withoutSyncs struct{ vfs.FS }

func (withoutSyncs) SyncDir(string) error { return nil }

func (w withoutSyncs) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	file, err := w.FS.OpenFile(path, flag, perm)
	if err != nil {
		return nil, err
	}
	return fileWithoutSyncs{file}, nil
}

type fileWithoutSyncs struct{ vfs.File }

func (fileWithoutSyncs) Sync() error { return nil }

// ranUnsynced returns an overlay that has been written, compacted and reopened after a kill, without one sync.
func ranUnsynced(t *testing.T, seed uint64) (*crashfs.FS, *history) {
	disk, h := crashfs.New(seed), newHistory(blankDisk())
	forbidSyncs := func(op crashfs.Op) error {
		if op.Kind == crashfs.Sync || op.Kind == crashfs.SyncDir {
			t.Errorf("an unsynced overlay did %v", op)
		}
		return nil
	}
	disk.SetHook(forbidSyncs)
	must.Pass(t, Create(withoutSyncs{disk}, dir))
	for round := range uint64(2) {
		d := stepwise(opened(t, withoutSyncs{disk}, tiny))
		expectContents(t, d, h.latest())
		must.Pass(t, h.run(d, seed+round, 10*int(seed)))
		disk = disk.Kill()
		disk.SetHook(forbidSyncs)
		must.Pass(t, d.Close())
	}
	disk.SetHook(nil)
	return disk, h
}

func TestAnUnsyncedOverlayOutlivesAKillAndThenBecomesDurable(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		disk, h := ranUnsynced(t, seed)
		d := stepwise(opened(t, disk, tiny))
		must.Pass(t, h.run(d, seed, 3), d.Resync(), d.Resync())
		for range 10 {
			expectSectorsFrom(t, recovered(t, disk.Crash(), tiny), h.latest())
		}
		h = newHistory(h.latest())
		must.Pass(t, h.run(d, seed, 30))
		h.expectAfterCrash(t, recovered(t, disk.Crash(), tiny))
		must.Pass(t, d.Close())
	}
}

func TestResyncNeverSucceedsAfterAFailedSync(t *testing.T) {
	t.Parallel()
	start, h := ranUnsynced(t, 4)
	start.FailEach(syscall.EIO, func(disk *crashfs.FS) {
		d, err := open(disk, dir, image, diskSize, tiny)
		if err != nil {
			return
		}
		defer stepwise(d).Close()
		if err = d.Resync(); err != nil {
			err = d.Resync()
		}
		if err == nil {
			expectSectorsFrom(t, recovered(t, disk.Crash(), tiny), h.latest())
		} else if !errors.Is(err, d.syncFailure()) {
			t.Errorf("a failure that lost nothing lasts: %v", err)
		}
	})
}
