package node

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/cache"
)

// newVMFiles returns the file system for the VMs' files. It outlasts a moment without descriptors, and takes space from the cache.
func newVMFiles(disk vfs.FS, precedence *cache.Precedence) vfs.FS {
	return vfs.Retrying(disk, func(operation func() error) error {
		return vfs.AwaitDescriptor(func() error { return precedence.Do(operation) })
	})
}

// newOverlayBudget gives the overlays that much memory, and a quarter of the process's descriptors.
func newOverlayBudget(memory int64) (*overlay.Budget, error) {
	var files unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	return overlay.NewBudget(memory, int64(files.Cur/4)), err
}

// spaceForGuests measures the VMs' file system as if the cache had given way.
func (n *Node) spaceForGuests() (free, size int64, err error) {
	free, size, err = n.vmFiles.Space(n.path("vms"))
	return free + n.cacheBesideVMs(), size, err
}

// cacheBesideVMs returns the bytes that the cache takes of the VMs' file system. Guests' writes wait for it, so it asks no disk.
func (n *Node) cacheBesideVMs() int64 {
	if n.cacheApart.Load() {
		return 0
	}
	return n.precedence.Spare()
}

// followCacheDisk keeps cacheApart current until the node stops. It may hang with the cache's disk, so nobody waits for it.
func (n *Node) followCacheDisk() {
	for running := true; running; running = retry.Sleep(n.ctx, time.Second) {
		var vms, cached unix.Stat_t
		if unix.Stat(n.path("vms"), &vms) == nil && unix.Stat(n.path("cache"), &cached) == nil {
			n.cacheApart.Store(vms.Dev != cached.Dev)
		}
	}
}

// leastGuestRoom is too little for any guest to boot in.
const leastGuestRoom = 4 << 20

func (n *Node) checkGuestRoom() error {
	free := n.guestRoom.Free()
	n.guestBytes.Store(free)
	if free < leastGuestRoom {
		return fmt.Errorf("the disk of %s is full", n.config.Data)
	}
	// The probe's own file can be written in a folder that takes no new one.
	for _, folder := range []string{n.path("vms"), n.path(socketFolder)} {
		if err := unix.Access(folder, unix.W_OK); errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) {
			return fmt.Errorf("no disk can be made in %s: %w", folder, err)
		}
	}
	return nil
}
