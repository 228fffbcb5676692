package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/cache"
)

// newVMFiles returns the file system for the VMs' files. It waits out a brief lack of descriptors, and takes space from the cache.
func newVMFiles(disk vfs.FS, precedence *cache.Precedence) vfs.FS {
	return vfs.Retrying(disk, func(operation func() error) error {
		return vfs.AwaitDescriptor(func() error { return precedence.Do(operation) })
	})
}

// spaceForGuests measures the VMs' file system as if the cache had given way.
func (d *Dir) spaceForGuests() (free, size int64, err error) {
	free, size, err = d.Files.Space(d.Path("vms"))
	return free + d.cacheBesideVMs(), size, err
}

// cacheBesideVMs returns the bytes that the cache takes of the VMs' file system. It is on the path of guests' writes, so it does no I/O.
func (d *Dir) cacheBesideVMs() int64 {
	if d.cacheApart.Load() {
		return 0
	}
	return d.Precedence.Spare()
}

// FollowCacheDisk watches whether the cache shares the VMs' file system, until ctx ends.
// It hangs if the cache's disk does, so the caller must not wait for it to return.
func (d *Dir) FollowCacheDisk(ctx context.Context) {
	for running := true; running; running = retry.Sleep(ctx, time.Second) {
		var vms, cached unix.Stat_t
		if unix.Stat(d.Path("vms"), &vms) == nil && unix.Stat(d.Path("cache"), &cached) == nil {
			d.cacheApart.Store(vms.Dev != cached.Dev)
		}
	}
}

// leastGuestRoom is too little for any guest to boot in.
const leastGuestRoom = 4 << 20

// Probe returns a check of the folder's health, which the caller must run.
func (d *Dir) Probe(log *slog.Logger) *health.Disk {
	return &health.Disk{FS: d.Files, Dir: d.root, Also: []string{d.Path("vms", ".probe")}, Spare: d.cacheBesideVMs, Check: d.checkGuestRoom, Log: log}
}

// GuestBytes returns the space that guests' writes had at the latest probe. It never waits for the disk.
func (d *Dir) GuestBytes() int64 { return d.guestBytes.Load() }

func (d *Dir) checkGuestRoom() error {
	free := d.GuestRoom.Free()
	d.guestBytes.Store(free)
	if free < leastGuestRoom {
		return fmt.Errorf("the disk of %s is full", d.root)
	}
	// The probe only overwrites its file, which works even in a folder where no file can be made.
	for _, folder := range []string{d.Path("vms"), d.Path(SocketFolder)} {
		if err := unix.Access(folder, unix.W_OK); errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) {
			return fmt.Errorf("no disk can be made in %s: %w", folder, err)
		}
	}
	return nil
}
