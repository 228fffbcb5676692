package store

import (
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// A sickDisk has a page cache, which shows packs as they were when it was filled, and can fail to open packs.
type sickDisk struct {
	vfs.FS
	cache   vfs.FS // nil while it is empty
	failure atomic.Pointer[syscall.Errno]
}

func newSickDisk() *sickDisk { return &sickDisk{FS: crashfs.New(1)} }

func (d *sickDisk) fillCache() { d.cache = d.FS.(*crashfs.FS).Crash() }

func (d *sickDisk) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	isPack := strings.Contains(path, packsDir)
	if failure := d.failure.Load(); isPack && failure != nil {
		return nil, *failure
	}
	if isPack && flag == os.O_RDONLY && d.cache != nil {
		if file, err := d.cache.OpenFile(path, flag, perm); err == nil {
			return file, nil
		}
	}
	return d.FS.OpenFile(path, flag, perm)
}

// withHiddenRot returns a store in which one piece of an image is sound only in the page cache.
func withHiddenRot(t *testing.T) (s *Store, a testImage, rotten []byte) {
	disk := newSickDisk()
	s, a = open(t, disk, "store"), newImage("a", 0, 9, 1)
	must.Pass(t, a.publish(s))
	disk.fillCache()
	flip(t, s, a.pieces[5])
	return open(t, disk, "store"), a, a.pieces[5]
}

func wantMissing(t *testing.T, s *Store, image testImage, want int) {
	t.Helper()
	if missing, err := s.Missing(t.Context(), image.Record); err != nil || len(missing) != want {
		t.Errorf("%d pieces are missing, want %d: %v", len(missing), want, err)
	}
}

func TestVerifySeesRotBehindThePageCache(t *testing.T) {
	s, a, _ := withHiddenRot(t)
	if found := must.Get(s.Verify(t.Context())); len(found) != 1 || len(found[0].Pieces) != 1 {
		t.Errorf("found %+v", found)
	}
	a.mustBeReadable(t, s) // from the cache, which clears nothing
	wantMissing(t, s, a, 1)
}

func TestAPublishSeesRotBehindThePageCache(t *testing.T) {
	s, _, rotten := withHiddenRot(t)
	if ref := find(t, s, Describe(rotten[1:])); ref != (piece.Ref{}) || s.Has(piece.Sum(rotten)) {
		t.Errorf("found %v", ref)
	}
}

func TestARestartRemembersDamage(t *testing.T) {
	s, a := open(t, crashfs.New(1), "store"), newImage("a", 0, 9, 1)
	must.Pass(t, a.publish(s))
	flip(t, s, a.pieces[5])
	must.Get(s.Damaged(t.Context(), a.Record))
	wantMissing(t, open(t, s.fs, "store"), a, 1)
}

func TestPassingReadErrorsCondemnNothing(t *testing.T) {
	for _, failure := range []syscall.Errno{syscall.EIO, syscall.EMFILE} {
		disk := newSickDisk()
		s, a := open(t, disk, "store"), newImage("a", 0, 9, 1)
		must.Pass(t, a.publish(s), s.Close())
		disk.failure.Store(&failure)
		for _, stored := range a.pieces {
			if _, err := s.Read(piece.Sum(stored)); err == nil || s.Has(piece.Sum(stored)) != (failure == syscall.EMFILE) {
				t.Errorf("%v gave %v", failure, err)
			}
		}
		disk.failure.Store(nil)
		wantMissing(t, s, a, 0)
	}
}

func TestAScrubReadsTheOtherCopyOfADamagedPiece(t *testing.T) {
	s, a := open(t, vfs.OS, t.TempDir()), newImage("a", 0, 2, 1)
	must.Pass(t, a.publish(s))
	rot(t, s, a.pieces[0])
	age(s, scrubEvery)
	w := must.Get(s.NewWriter())
	must.Pass(t, w.Add(piece.Sum(a.pieces[0]), a.pieces[0]), w.Commit())
	rot(t, s, a.pieces[0]) // the new copy, which is not due
	if _, lost := scrubAll(t, s); lost != 1 {
		t.Errorf("%d pieces were lost", lost)
	}
}

// Its pieces may all be readable, but a restart would find none.
func TestAPackWithoutItsTableHoldsNothing(t *testing.T) {
	s, a := open(t, vfs.OS, t.TempDir()), newImage("a", 0, 2, 1)
	must.Pass(t, a.publish(s))
	must.Pass(t, os.Truncate(s.path(packsDir, slices.Max(mustList(t, s, packsDir))), packBytes(t, s)-1))
	if damaged := must.Get(s.Damaged(t.Context(), a.Record)); len(damaged) != len(a.pieces) {
		t.Errorf("%d pieces are damaged", len(damaged))
	}
	a.mustBeReadable(t, s)
}
