package diskfile

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/lazy"
)

// CheckFUSE says why this process can mount no file for an owner, whose IDs are as in a File.
func CheckFUSE(uid, gid int) error {
	if err := syscall.Access("/dev/fuse", mayWrite); err != nil {
		return fmt.Errorf("a disk as a file needs /dev/fuse: %w", err)
	}
	if os.Geteuid() == 0 {
		return nil
	}
	if _, err := exec.LookPath("fusermount3"); err != nil {
		return fmt.Errorf("without root, a disk as a file needs the package fuse3: %w", err)
	}
	if !isShared(uid, gid) {
		return nil
	}
	groups, _ := os.Getgroups() // it fails only if the list changes meanwhile
	if uid >= 0 && uid != os.Geteuid() && !slices.Contains(append(groups, os.Getegid()), gid) {
		return errors.New("the file is served with your rights, so --socket-owner must include you, as its user or through its group")
	}
	if settings, err := os.ReadFile(fuseSettings); !allowsOthers().Match(settings) && !errors.Is(err, os.ErrPermission) { // fusermount3 reads it as root
		return fmt.Errorf("without root, a file with --socket-owner needs the line user_allow_other in %s", fuseSettings)
	}
	return nil
}

const fuseSettings = "/etc/fuse.conf"

var allowsOthers = lazy.Regexp(`(?m)^\s*user_allow_other\b`)

// isShared reports whether an owner lets others than this process's user open a file.
func isShared(uid, gid int) bool { return gid >= 0 || uid >= 0 && uid != os.Geteuid() }

// mountFUSE returns the descriptor on which the kernel sends the file's requests.
func (f File) mountFUSE(point *os.File) (device int, err error) {
	if os.Geteuid() != 0 {
		defer point.Chmod(lockedMode) //nolint:errcheck // isWritten still shows a write
	}
	onLink := fmt.Sprint("/proc/self/fd/", point.Fd()) // the path itself would be followed
	return fuseMount{source: f.Socket, system: fileSystem, maxRead: maxWrite, forOthers: isShared(f.UID, f.GID)}.at(f.Path, onLink)
}

// fuseMount describes a file system whose root is a file or a folder.
type fuseMount struct {
	source, system    string
	maxRead           int
	folder, forOthers bool
}

// at returns the device. Root mounts on target, which stands for the path. go-fuse can mount too, but keeps the device to itself.
func (m fuseMount) at(path, target string) (device int, err error) {
	options := fmt.Sprint("default_permissions,max_read=", m.maxRead)
	if os.Geteuid() == 0 || m.forOthers {
		options += ",allow_other"
	}
	if os.Geteuid() != 0 {
		source := strings.NewReplacer(`\`, `\\`, `,`, `\,`).Replace(m.source)
		return fusermount(path, options+",subtype="+m.system+",fsname="+source)
	}
	device, err = unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	root := unix.S_IFREG
	if m.folder {
		root = unix.S_IFDIR
	}
	options += fmt.Sprintf(",fd=%d,rootmode=%o,user_id=0,group_id=%d", device, root, os.Getegid())
	if err := unix.Mount(m.source, target, "fuse."+m.system, unix.MS_NOSUID|unix.MS_NODEV, options); err != nil {
		return 0, errors.Join(err, unix.Close(device))
	}
	return device, nil
}

// fusermount has that program mount, which sends the descriptor back through a socket.
func fusermount(path, options string) (device int, _ error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	theirs := os.NewFile(uintptr(ends[1]), "fusermount3")
	defer theirs.Close()
	defer unix.Close(ends[0])
	cmd := exec.Command("fusermount3", "-o", options, "--", path)
	cmd.ExtraFiles, cmd.Env = []*os.File{theirs}, []string{"_FUSE_COMMFD=3"}
	if said, err := cmd.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%w: %s", err, said)
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, length, _, _, err := unix.Recvmsg(ends[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if messages, _ := unix.ParseSocketControlMessage(control[:length]); len(messages) == 1 {
		if sent, _ := unix.ParseUnixRights(&messages[0]); len(sent) == 1 {
			return sent[0], nil
		}
	}
	return 0, errors.Join(errors.New("fusermount3 sent no descriptor"), err)
}

// unmount frees the path at once. Whoever has the file open keeps that file, and never reaches the path's next one.
func unmount(path string) error {
	if os.Geteuid() == 0 {
		return os.NewSyscallError("unmounting "+path, unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW))
	}
	if said, err := exec.Command("fusermount3", "-u", "-z", "--", path).CombinedOutput(); err != nil {
		return fmt.Errorf("unmounting %s: %w: %s", path, err, said)
	}
	return nil
}
