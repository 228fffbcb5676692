package cache

import (
	"bytes"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// directDisk is the real disk. It counts the files opened for direct writes, and may refuse them.
type directDisk struct {
	vfs.FS
	refuses bool
	opened  atomic.Int32
}

func (d *directDisk) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	if flag&syscall.O_DIRECT != 0 {
		if d.opened.Add(1); d.refuses {
			return nil, syscall.EINVAL
		}
	}
	return d.FS.OpenFile(path, flag, perm)
}

func TestOnlyPiecesThatNobodyWillReadBypassThePageCache(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		worth                     Worth
		inMemory, refuses, direct bool
	}{{Used, true, false, true}, {Used, true, true, true}, {Used, false, false, false}, {Share, true, false, false}} {
		disk, all := &directDisk{FS: vfs.OS, refuses: c.refuses}, newPieces(1, 100)
		config := Config{FS: disk, Dir: t.TempDir(), Limit: 64 << 20, InMemory: func(piece.Name) bool { return c.inMemory }}
		cache, err := Open(config)
		must.Pass(t, err)
		for name, stored := range all {
			cache.Put(name, stored, c.worth)
		}
		must.Pass(t, cache.Close())
		<-cache.stopped
		if direct := disk.opened.Load() > 0; direct != c.direct {
			t.Errorf("%+v: direct is %t", c, direct)
		}
		cache, err = Open(config)
		must.Pass(t, err)
		for name, want := range all {
			if got, _ := cache.Get(name, nil); !bytes.Equal(got, want) {
				t.Errorf("%+v: a piece did not come back", c)
			}
		}
		must.Pass(t, cache.Close())
		<-cache.stopped
	}
}
