package diskfile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"

	"swarmboot/internal/platform/retry"
)

const (
	// timeout limits the wait for a folder's lock.
	timeout   = 10 * time.Second
	lookEvery = 5 * time.Millisecond
)

// Resolve returns a path as the kernel lists it among the mounts. Its folder must exist.
func Resolve(path string) (string, error) {
	folder, name := filepath.Split(path)
	if name == "" || name == "." || name == ".." {
		return "", fmt.Errorf("%s names a folder, and not a file in it", path)
	}
	if !filepath.IsAbs(folder) {
		here, err := os.Getwd()
		if err != nil {
			return "", err
		}
		folder = here + "/" + folder
	}
	folder, err := filepath.EvalSymlinks(folder)
	return filepath.Join(folder, name), err
}

// Check refuses a resolved path that is not free, unless it leads to one of these sockets.
func Check(path string, own ...string) error {
	socket, err := socketAt(path)
	if err != nil {
		return err
	}
	if socket != "" && !slices.Contains(own, socket) && !isGone(socket) {
		return fmt.Errorf("%s leads to another disk, whose socket is %s: detach that VM, or choose another path", path, socket)
	}
	if err := syscall.Access(filepath.Dir(path), mayWrite); err != nil {
		return fmt.Errorf("cannot make a file in %s: %w", filepath.Dir(path), err)
	}
	return nil
}

const mayWrite = 2 // for access(2)

var socketSuffixes = []string{".sock", ".vblk", ".so[0-9][0-9]", ".vb[0-9][0-9]"}

// socketAt returns the socket that a path leads to, or "".
func socketAt(path string) (string, error) {
	if socket, err := mountedAt(path); socket != "" || err != nil {
		return socket, err
	}
	err := syscall.Lstat(path, new(syscall.Stat_t))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	if socket, found := readMountPoint(path); found {
		return socket, nil
	}
	target, _ := os.Readlink(path) // anything else has none
	if filepath.Base(filepath.Dir(target)) == "nbd" && slices.ContainsFunc(socketSuffixes, func(suffix string) bool {
		matches, _ := filepath.Match(suffix, filepath.Ext(target)) // the patterns are sound
		return matches
	}) {
		return target, nil
	}
	return "", fmt.Errorf("%s exists, and is not a disk's: remove it, or choose another path", path)
}

func mounts() ([]*mountinfo.Info, error) {
	return mountinfo.GetMounts(mountinfo.FSTypeFilter("fuse." + fileSystem))
}

// mountedAt returns the socket of the file that is mounted at a path, or "". It never waits for that file's server.
func mountedAt(path string) (string, error) {
	all, err := mounts()
	for _, mount := range all {
		if mount.Mountpoint == path {
			return mount.Source, nil
		}
	}
	return "", err
}

// deviceAt returns the device of the file that is mounted at a path, or "". It needs no server.
func deviceAt(path string) string {
	all, _ := mounts() // the node does without the number
	if i := slices.IndexFunc(all, func(mount *mountinfo.Info) bool { return mount.Mountpoint == path }); i >= 0 {
		return fmt.Sprint(all[i].Major, ":", all[i].Minor)
	}
	return ""
}

// isGone holds only on evidence. A node leaves its sockets' files while it is down.
func isGone(socket string) bool {
	_, err := os.Lstat(socket)
	return errors.Is(err, fs.ErrNotExist)
}

// locked changes a path under the lock of its folder.
func locked(ctx context.Context, path string, change func() error) error {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer folder.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return change()
		}
		if !errors.Is(err, syscall.EWOULDBLOCK) || !retry.Sleep(ctx, lookEvery) {
			return retry.Later(fmt.Errorf("locking the folder %s: %w", folder.Name(), err))
		}
	}
}

// vacate removes what is at a path, if that is free or leads to one of these sockets. It needs the folder's lock.
func vacate(path string, own ...string) error {
	if err := Check(path, own...); err != nil {
		return err
	}
	if socket, _ := mountedAt(path); socket != "" { // Check has just read the mounts
		if err := unmount(path); err != nil {
			return err
		}
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// link makes a resolved path lead to a socket, in place of any other of the same disk.
// The disk must be fenced first, since an earlier disk's hypervisor may still be dialling the path.
func link(ctx context.Context, path, socket string, others ...string) error {
	return locked(ctx, path, func() error {
		if target, _ := os.Readlink(path); target == socket {
			return nil
		}
		if err := vacate(path, others...); err != nil {
			return err
		}
		return os.Symlink(socket, path)
	})
}

// Remove takes away the files of those of these sockets that have gone. Their server would too, but later, and only if it lives.
func Remove(ctx context.Context, sockets ...string) error {
	all, err := mounts()
	for _, mount := range all {
		if slices.Contains(sockets, mount.Source) && isGone(mount.Source) {
			err = errors.Join(err, removeFile(ctx, mount.Mountpoint, mount.Source))
		}
	}
	return err
}

// RemoveMountPoint takes away what a restart of the host has left of a file, if its disk has gone. It spares anything else.
func RemoveMountPoint(ctx context.Context, path string) error {
	if !isLeftOver(path) {
		return nil
	}
	return locked(ctx, path, func() error {
		if !isLeftOver(path) {
			return nil
		}
		return os.Remove(path)
	})
}

func isLeftOver(path string) bool {
	if socket, err := mountedAt(path); socket != "" || err != nil {
		return false
	}
	socket, found := readMountPoint(path)
	return found && isGone(socket)
}

// removeFile spares a path that has passed to another disk.
func removeFile(ctx context.Context, path, socket string) error {
	return locked(ctx, path, func() error {
		if mounted, err := mountedAt(path); mounted != socket {
			return err
		}
		return vacate(path, socket)
	})
}
