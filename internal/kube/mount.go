package kube

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"swarmboot/internal/node/nodeapi"
)

// mountVolume puts a disk at a target. shared is the folder of its image's shared files, or "".
// A pod can write to none of it, so it cannot fill the host or leave a link for the driver to follow.
func mountVolume(target string, disk nodeapi.Disk, shared string) error {
	if err := errors.Join(unmount(target), os.MkdirAll(target, 0o750)); err != nil {
		return err
	}
	if disk.ReadOnly {
		return bind(shared, target)
	}
	if filepath.Base(disk.Socket) != "disk.sock" { // its folder would have other disks' sockets too
		return fmt.Errorf("the node serves VM %s without a folder for its sockets: upgrade the node", disk.VM)
	}
	const inert = unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC
	if err := unix.Mount(Name, target, "tmpfs", inert, "size=64k,mode=755"); err != nil {
		return fmt.Errorf("mounting %s: %w", target, err)
	}
	image := filepath.Join(target, "image")
	err := errors.Join(
		os.WriteFile(image, fmt.Appendf(nil, "%s@%s\n", disk.Image, disk.Digest), 0o444), os.Chmod(image, 0o444),
		bindBelow(filepath.Dir(disk.Socket), target, "sockets"), bindBelow(shared, target, "parts"),
	)
	if err != nil {
		return err
	}
	return os.NewSyscallError("remounting "+target, unix.Mount("", target, "", inert|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
}

func bindBelow(folder, target, name string) error {
	if folder == "" {
		return nil
	}
	if err := os.Mkdir(filepath.Join(target, name), 0o755); err != nil {
		return err
	}
	return bind(folder, filepath.Join(target, name))
}

// bind mounts a folder that is read-only from its first moment. A later remount would not reach the kubelet's copy of the mount.
func bind(folder, target string) error {
	tree, err := unix.OpenTree(unix.AT_FDCWD, folder, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err == nil {
		defer unix.Close(tree)
		err = unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY, Propagation: unix.MS_PRIVATE})
	}
	if err == nil {
		err = unix.MoveMount(tree, "", unix.AT_FDCWD, target, unix.MOVE_MOUNT_F_EMPTY_PATH)
	}
	if err != nil {
		return fmt.Errorf("mounting %s at %s: %w", folder, target, err)
	}
	return nil
}

// mountAt returns the mount at a path, or nil. It does not touch the mount, which could wait for the node.
func mountAt(path string) (*mountinfo.Info, error) {
	found, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(path))
	if len(found) == 0 {
		return nil, err
	}
	return found[0], err
}

// isComplete reports whether mountVolume has finished at a target, which is not read-only before its last step.
func isComplete(target string) (bool, error) {
	m, err := mountAt(target)
	return m != nil && slices.Contains(strings.Split(m.Options+","+m.VFSOptions, ","), "ro"), err
}

// unmount takes away what is mounted at a target and below it.
func unmount(target string) error {
	m, err := mountAt(target)
	if m == nil {
		return err
	}
	return os.NewSyscallError("unmounting "+target, unix.Unmount(target, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW))
}

// removeTarget deletes no file, so a mistake about a path can lose nothing.
func removeTarget(target string) error {
	if err := unmount(target); err != nil {
		return err
	}
	if err := unix.Rmdir(target); !errors.Is(err, fs.ErrNotExist) {
		return os.NewSyscallError("removing "+target, err)
	}
	return nil
}
