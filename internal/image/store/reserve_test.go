package store

import (
	"errors"
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestUploadsCannotDrainTheReserve(t *testing.T) {
	disk := crashfs.New(1)
	s := open(t, disk, "store")
	must.Pass(t, s.Reserve(t.Context()))
	disk.SetCapacity(disk.Used())
	for round := range 2 * reserveExtra {
		must.Pass(t, s.WithRoom(func() error { return vfs.ReplaceFile(disk, s.path("catalogue"), make([]byte, 100<<10), 0o644) }))
		for n := range 20 { // each is small enough for what the reserve has given up
			from := 100 * (20*round + n)
			if err := newImage("a", from, from+50, 1).upload(s); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("an upload to a full disk: %v", err)
			}
		}
	}
}

// fillingDisk is filled by another program as a pack is begun.
type fillingDisk struct {
	*crashfs.FS
	armed bool
}

func (d *fillingDisk) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	if d.armed && strings.Contains(path, incomingDir) {
		d.armed = false
		d.SetCapacity(d.Used())
	}
	return d.FS.OpenFile(path, flag, perm)
}

func TestCollectFinishesOnADiskThatFillsMeanwhile(t *testing.T) {
	disk := &fillingDisk{FS: crashfs.New(1)}
	s := open(t, disk, "store")
	old, next := newImage("old", 0, 400, 1), newImage("next", 0, 400, 2)
	must.Pass(t, errors.Join(old.publish(s), next.publish(s), s.Reserve(t.Context()), s.Remove("old")))
	disk.armed = true
	if report := collect(t, s); report.Rewritten == 0 || disk.armed {
		t.Fatalf("nothing was rewritten: %+v", report)
	}
	next.mustBeWhole(t, s)
}
