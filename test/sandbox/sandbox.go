// Package sandbox runs a test's command apart from every other test, and leaves nothing of it behind.
//
// The command has a network, mounts and a /dev/shm of its own, and cannot write to the checkout. Loop devices belong to the
// whole machine, so its /sys/block starts empty: it sees only those that it links there, and these are detached when it ends.
//
// It has no PID namespace, since a node behaves differently in a container. Instead the test's own program runs a second time,
// as the keeper that inherits every orphan and kills what is left.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Broken is the exit code if the sandbox could not be made, or the command was cut short.
const Broken = 2

const (
	keeperName   = "sandbox-keeper"
	blockDevices = "/sys/block"
	thawRequest  = 0xc0045878 // FITHAW
	teardownTime = time.Minute
)

// Command returns a command that runs in a new sandbox, in the empty folder work. The test's TestMain must call Keep first.
func Command(ctx context.Context, checkout, work string, command ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe")
	cmd.Args, cmd.Dir = append([]string{keeperName, checkout, work}, command...), work
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Unshareflags: unix.CLONE_NEWNS | unix.CLONE_NEWNET | unix.CLONE_NEWIPC,
		Setpgid:      true,
		Pdeathsig:    unix.SIGTERM,
	}
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(unix.SIGTERM) }, teardownTime
	return cmd
}

// Keep returns at once, unless Command has started this process. Then it runs the command, and exits with its code.
func Keep() {
	if os.Args[0] != keeperName {
		return
	}
	checkout, work := os.Args[1], os.Args[2]
	code := Broken
	err := isolate(checkout)
	if err == nil { // or else the devices that tearDown sees might be the whole machine's
		code, err = run(os.Args[3:])
		err = errors.Join(err, tearDown(work))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "BROKEN: the sandbox:", err)
		code = Broken
	}
	os.Exit(code)
}

func isolate(checkout string) error {
	return errors.Join(
		unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0),
		unix.Mount(checkout, checkout, "", unix.MS_BIND, ""),
		unix.Mount("", checkout, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""),
		unix.Mount("shm", "/dev/shm", "tmpfs", 0, ""),
		unix.Mount("devices", blockDevices, "tmpfs", 0, "mode=755"),
		exec.Command("ip", "link", "set", "lo", "up").Run(),
	)
}

// run reaps orphans, as init would, until the command ends or the keeper is told to stop.
func run(command []string) (int, error) {
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, unix.SIGCHLD)
	stop, cancel := signal.NotifyContext(context.Background(), unix.SIGTERM, unix.SIGINT)
	defer cancel()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return Broken, err
	}
	for {
		var status unix.WaitStatus
		switch pid, _ := unix.Wait4(-1, &status, unix.WNOHANG, nil); {
		case pid == cmd.Process.Pid && status.Exited():
			return status.ExitStatus(), nil
		case pid == cmd.Process.Pid:
			return Broken, fmt.Errorf("the command ended by %v", status.Signal())
		case pid <= 0:
			select {
			case <-signals:
			case <-stop.Done():
				return Broken, errors.New("the command was cut short")
			}
		}
	}
}

// tearDown ends every process. One that waits for a frozen file system, or for FUSE, ends only once that lets it go.
func tearDown(work string) error {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(work))
	killDescendants(os.Getpid())
	for _, mount := range slices.Backward(mounts) {
		if mount.Mountpoint == work {
			continue // which may be a part of a file system that others use
		}
		if strings.HasPrefix(mount.Source, "/dev/loop") && mount.Root == "/" {
			thaw(mount.Mountpoint)
		}
		_ = unix.Unmount(mount.Mountpoint, unix.MNT_FORCE|unix.MNT_DETACH) // the rest go with the namespace
	}
	for {
		pid, waitErr := unix.Wait4(-1, nil, unix.WNOHANG, nil)
		if errors.Is(waitErr, unix.ECHILD) {
			return errors.Join(err, detachLoopDevices())
		}
		if pid <= 0 {
			killDescendants(os.Getpid())
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func killDescendants(parent int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent))
	for _, list := range lists {
		children, _ := os.ReadFile(list) // the thread may have ended
		for field := range strings.FieldsSeq(string(children)) {
			if child, err := strconv.Atoi(field); err == nil {
				_ = unix.Kill(child, unix.SIGSTOP) // so that it replaces none of its children
				killDescendants(child)
				_ = unix.Kill(child, unix.SIGKILL)
			}
		}
	}
}

func thaw(folder string) {
	if file, err := os.Open(folder); err == nil {
		_ = unix.IoctlSetInt(int(file.Fd()), thawRequest, 0) // most are not frozen
		_ = file.Close()
	}
}

func detachLoopDevices() error {
	devices, err := os.ReadDir(blockDevices)
	for _, device := range devices {
		err = errors.Join(err, exec.Command("losetup", "--detach", "/dev/"+device.Name()).Run())
	}
	return err
}
