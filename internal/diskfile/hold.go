package diskfile

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/vfs"
)

// mounted is a file with the descriptors that its servers inherit.
type mounted struct {
	File
	device     *os.File // of /dev/fuse; the mount works for as long as any process has it open
	handles    *os.File
	attributes *os.File // in memory: the file's mode, owner and times
	point      *os.File // the mount point under the file
}

func firstDescriptor(n int) int { return 3 + 4*n }

// handOver lets a process inherit the files.
func handOver(cmd *exec.Cmd, all []mounted) *exec.Cmd {
	for _, m := range all {
		cmd.ExtraFiles = append(cmd.ExtraFiles, m.device, m.handles, m.attributes, m.point)
	}
	return cmd
}

// inherited returns this process's nth file.
func inherited(f File, n int) mounted {
	first := uintptr(firstDescriptor(n))
	for fd := firstDescriptor(n); fd < firstDescriptor(n+1); fd++ {
		syscall.CloseOnExec(fd) // a dropper gets only its own file
	}
	return mounted{f, os.NewFile(first, "/dev/fuse"), os.NewFile(first+1, "handles"), os.NewFile(first+2, "attributes"), os.NewFile(first+3, "mount point")}
}

// Go's runtime exits with crashed. Two crashes within crashesApart may come of one request, which would end every successor too.
const crashed, crashesApart = 2, 10 * time.Second

// hold mounts a VM's files, all or none, announces the writable ones, and calls ready. Nobody can open them before a server runs.
// It keeps a server running, which is a process that calls Serve with the same files.
// It removes them when ctx ends, or if a server fails and no other can take over.
// In a process that Serve has started, it takes over that server's files in place of mounting them.
func hold(ctx context.Context, files []File, node *nodeClient, server func() *exec.Cmd, ready func()) (err error) {
	var all []mounted
	defer func() {
		err = errors.Join(err, removeAll(ctx, all))
		for _, m := range all {
			node.reportEnd(context.WithoutCancel(ctx), m)
		}
	}()
	if os.Getenv(successorVariable) != "" {
		all = succeed(ctx, files)
		if !prepareNextServer(ctx, all) {
			return nil
		}
	}
	for _, f := range files[len(all):] {
		var m mounted
		if err := locked(ctx, f.Path, func() (err error) { m, err = f.mount(); return err }); err != nil {
			return err
		}
		all = append(all, m)
		if !f.ReadOnly {
			if err := node.announce(ctx, m); err != nil {
				return err
			}
		}
	}
	var lastCrash time.Time
	for {
		cmd := handOver(server(), all)
		cmd.Env = append(cmd.Environ(), fmt.Sprint(holderVariable, "=", os.Getpid()))
		if err := cmd.Start(); err != nil {
			return err
		}
		ready()
		ready = func() {}
		stop := context.AfterFunc(ctx, func() { _ = cmd.Process.Signal(syscall.SIGTERM) }) // it may have ended
		err := cmd.Wait()
		stop()
		failed := cmd.ProcessState.ExitCode() > 0
		if cmd.ProcessState.ExitCode() == crashed {
			failed, lastCrash = time.Since(lastCrash) < crashesApart, time.Now()
		}
		if failed || !prepareNextServer(ctx, all) {
			return err
		}
	}
}

// prepareNextServer follows a server's end, and reports whether another is needed and can take over.
func prepareNextServer(ctx context.Context, all []mounted) bool {
	if ctx.Err() != nil || !slices.ContainsFunc(all, mounted.inPlace) {
		return false
	}
	for _, m := range all {
		if m.resend() != nil && !m.ended() {
			return false
		}
	}
	return true
}

// mount needs the folder's lock.
func (f File) mount() (mounted, error) {
	if err := syscall.Access(f.Socket, mayWrite); err != nil {
		return mounted{}, fmt.Errorf("the file is served with your rights, so you must be able to open the disk's socket: %w", err)
	}
	if f.Served() {
		return mounted{}, fmt.Errorf("another process already serves %s", f.Path)
	}
	table, err := newTable()
	if err != nil {
		return mounted{}, err
	}
	attributes, err := newTable()
	if err != nil {
		return mounted{}, err
	}
	if err := vacate(f.Path, f.Socket); err != nil {
		return mounted{}, err
	}
	point, err := makeMountPoint(f.Path, f.Socket)
	if err != nil {
		return mounted{}, err
	}
	device, err := f.mountFUSE(point)
	if err != nil {
		return mounted{}, errors.Join(fmt.Errorf("mounting %s: %w", f.Path, err), vacate(f.Path, f.Socket))
	}
	return mounted{f, os.NewFile(uintptr(device), "/dev/fuse"), table, attributes, point}, nil
}

func newTable() (*os.File, error) { return vfs.MemoryFile("table") }

// The kernel's number for the notice that resend gives, and the bit that it then sets in each request's ID.
const notifyResend, resent = 7, 1 << 63

// resend has the kernel send again the requests that a server took and never answered. It fails before Linux 6.9.
func (m mounted) resend() error {
	notice := fuse.OutHeader{Status: notifyResend}
	notice.Length = uint32(unsafe.Sizeof(notice))
	_, err := m.device.Write(bytesOf(&notice))
	return err
}

// ended reports whether it has been unmounted and closed, so that its path may be another server's by now.
func (m mounted) ended() bool {
	device := []unix.PollFd{{Fd: int32(m.device.Fd())}}
	_, _ = unix.Poll(device, 0) // a signal interrupts it only if there is no event
	return device[0].Revents != 0
}

func (m mounted) inPlace() bool {
	socket, err := mountedAt(m.Path)
	return (socket == m.Socket || err != nil) && !m.ended()
}

func removeAll(ctx context.Context, all []mounted) (err error) {
	for _, m := range all {
		if m.inPlace() {
			err = errors.Join(err, removeFile(context.WithoutCancel(ctx), m.Path, m.Socket))
		}
	}
	return err
}
