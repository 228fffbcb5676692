package node

import (
	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/cache"
)

// newVMFiles returns the file system for the VMs' files. It outlasts a moment without descriptors, and takes space from the cache.
func newVMFiles(precedence *cache.Precedence) vfs.FS {
	return vfs.Retrying(vfs.OS, func(operation func() error) error {
		return vfs.AwaitDescriptor(func() error { return precedence.Do(operation) })
	})
}

// newOverlayBudget gives the overlays that much memory, and a quarter of the process's descriptors.
func newOverlayBudget(memory int64) (*overlay.Budget, error) {
	var files unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	return overlay.NewBudget(memory, int64(files.Cur/4)), err
}
