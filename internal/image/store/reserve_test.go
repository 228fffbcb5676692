package store

import (
	"errors"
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
