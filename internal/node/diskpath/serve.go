package diskpath

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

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
		var server *relay
		if err := locked(ctx, f.Path, func() (err error) { server, err = f.mount(ctx); return err }); err != nil {
			return err
		}
		var unmounted atomic.Bool // by someone else, so the path may be another server's by now
		mounted.Go(func() { server.run(); unmounted.Store(true) })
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
func (f File) mount(ctx context.Context) (*relay, error) {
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
	device, err := f.mountFUSE()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("mounting %s: %w", f.Path, err), vacate(f.Path, f.Socket))
	}
	return newRelay(ctx, f, device), nil
}
