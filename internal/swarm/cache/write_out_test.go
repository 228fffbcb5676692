package cache

import (
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
)

// device notes the most that it was given at once.
type device struct {
	vfs.FS
	failure error // of each WriteOut
	most    atomic.Int64
}

type deviceFile struct {
	vfs.File
	device *device
	taken  int64
}

func (d *device) OpenFile(path string, flags int, mode fs.FileMode) (vfs.File, error) {
	file, err := d.FS.OpenFile(path, flags, mode)
	return &deviceFile{File: file, device: d}, err
}

func (f *deviceFile) take(upTo int64) {
	f.device.most.Store(max(f.device.most.Load(), upTo-f.taken))
	f.taken = upTo
}

func (f *deviceFile) WriteOut(off, length int64) error {
	f.take(off + length)
	return f.device.failure
}

func (f *deviceFile) Sync() error {
	size, _ := f.Size()
	f.take(size)
	return f.File.Sync()
}

// burst puts 6 MB before the virtual clock moves, so all of it is written before the first sync begins.
func (r *rig) burst() {
	for seed := range uint64(100) {
		stored := randomBytes(seed, 60000)
		r.Put(piece.Sum(stored), stored, Share)
	}
}

// N3105: attaches waited for seconds behind one sync of the cache.
func TestTheDeviceGetsASegmentInSteps(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := &device{FS: crashfs.New(1)}
		r := openRig(t, disk, 256<<20)
		r.burst()
		settle()
		if len(r.claims()) != 100 || disk.most.Load() > writeOutStep {
			t.Errorf("%d pieces are advertised, and the device got %d bytes at once", len(r.claims()), disk.most.Load())
		}
	})
}

// The kernel reports a failed write once, so the sync that follows would succeed.
func TestAFailedStepCountsAsAFailedSync(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := openRig(t, &device{FS: crashfs.New(1), failure: syscall.EIO}, 256<<20)
		r.burst()
		settle()
		if stats := r.Stats(); len(r.everClaimed()) != 0 || stats.WriteErrors == 0 || stats.Bytes != 0 {
			t.Errorf("%d pieces were advertised; %+v", len(r.everClaimed()), stats)
		}
	})
}
