package diskpath

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/platform/lazy"
	"swarmboot/internal/platform/retry"
)

const (
	fileSystem = "swarmboot"
	watchEvery = 200 * time.Millisecond
)

// File asks for one disk as a file.
type File struct {
	Path, Socket string
	Size         int64
	ReadOnly     bool
	UID, GID     int // as for the socket; -1 is the server's own
	DelaySeconds int // for which a request waits for the node
}

// String is the file as an argument of its server. `run` reads the socket and the delay there, as it does among QEMU's arguments.
func (f File) String() string {
	return url.Values{
		"path": {f.Path}, "socket": {f.Socket}, "size": {fmt.Sprint(f.Size)}, "read-only": {fmt.Sprint(f.ReadOnly)},
		"uid": {fmt.Sprint(f.UID)}, "gid": {fmt.Sprint(f.GID)}, "reconnect-delay": {fmt.Sprint(f.DelaySeconds)},
	}.Encode()
}

// UnmarshalText undoes String.
func (f *File) UnmarshalText(text []byte) error {
	values, err := url.ParseQuery(string(text))
	number := func(name string) int {
		n, wrong := strconv.Atoi(values.Get(name))
		err = errors.Join(err, wrong)
		return n
	}
	*f = File{
		values.Get("path"), values.Get("socket"), int64(number("size")), values.Get("read-only") == "true",
		number("uid"), number("gid"), number("reconnect-delay"),
	}
	return err
}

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

// Served reports whether a file is mounted, and its server lives.
func (f File) Served() bool {
	socket, _ := mountedAt(f.Path) // Serve would meet the error too
	if socket != f.Socket {
		return false
	}
	err := syscall.Statfs(f.Path, new(syscall.Statfs_t))
	return !errors.Is(err, syscall.ENOTCONN) && !errors.Is(err, syscall.ECONNABORTED)
}

// Lost reports whether a file has ceased to be served while its disk lasts. A server that ends with its disk does so after the socket has gone.
func (f File) Lost() bool { return !f.Served() && !isGone(f.Socket) }

// Serve mounts a VM's files, all or none, and calls ready. It removes them when ctx ends, or once their disk has gone.
// A socket's file can be missing while its disk lasts, so the node has the last word, through hasGone.
func Serve(ctx context.Context, files []File, ready func(), hasGone func() bool) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mounted sync.WaitGroup
	for _, f := range files {
		var server *fuse.Server
		if err := locked(ctx, f.Path, func() (err error) { server, err = f.mount(ctx); return err }); err != nil {
			return err
		}
		var unmounted atomic.Bool // by someone else, so the path may be another server's by now
		mounted.Go(func() { server.Serve(); unmounted.Store(true) })
		defer func() {
			if !unmounted.Load() {
				err = errors.Join(err, removeFile(context.WithoutCancel(ctx), f.Path, f.Socket))
			}
		}()
	}
	go func() { mounted.Wait(); cancel() }()
	ready()
	for retry.Sleep(ctx, watchEvery) {
		if isGone(files[0].Socket) && hasGone() {
			break
		}
	}
	return nil
}

// mount needs the folder's lock.
func (f File) mount(ctx context.Context) (*fuse.Server, error) {
	if err := syscall.Access(f.Socket, mayWrite); err != nil {
		return nil, fmt.Errorf("the file is served with your rights, so you must be able to open the disk's socket: %w", err)
	}
	if f.Served() {
		return nil, fmt.Errorf("another process already serves %s", f.Path)
	}
	if err := vacate(f.Path, f.Socket); err != nil {
		return nil, err
	}
	if err := makeMountPoint(f.Path, f.Socket); err != nil {
		return nil, err
	}
	root := os.Geteuid() == 0
	node := connect(ctx, nbd.URI("", f.Socket), time.Duration(f.DelaySeconds)*time.Second)
	server, err := fuse.NewServer(newFile(f, node), f.Path, &fuse.MountOptions{
		Name: fileSystem, FsName: f.Socket, DirectMountStrict: root,
		Options: []string{"default_permissions"}, AllowOther: root || isShared(f.UID, f.GID),
		MaxWrite: 1 << 20, MaxBackground: 64, DisableXAttrs: true, DisableSplice: true, ExplicitDataCacheControl: true,
		ExtraCapabilities: fuse.CAP_ASYNC_DIO,
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("mounting %s: %w", f.Path, err), vacate(f.Path, f.Socket))
	}
	return server, nil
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
