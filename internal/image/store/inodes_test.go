package store

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestManyRemovalsNeedOnlyOneInode(t *testing.T) {
	disk := crashfs.New(1)
	s, inodes := open(t, disk, "store"), 0
	must.Pass(t, newImage("a", 0, 2, 1).publish(s), s.Reserve(t.Context()))
	disk.SetHook(func(op crashfs.Op) error {
		switch {
		case op.Kind == crashfs.Remove:
			inodes++
		case op.Kind == crashfs.Create && inodes == 0:
			return syscall.ENOSPC
		case op.Kind == crashfs.Create:
			inodes--
		}
		return nil
	})
	var names []string
	for i := range 50 {
		names = append(names, fmt.Sprintf("rc%02d", i))
	}
	must.Pass(t, s.WithRoom(func() error { return s.Remove(names...) }))
	if removed := must.Get(open(t, disk.Crash(), "store").Removed()); !slices.Equal(removed, names) {
		t.Errorf("the tombstones are %v", removed)
	}
}
