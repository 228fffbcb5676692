package vfs

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestMountingChangesOnlyWhenTheFileSystemIsMountedAnew(t *testing.T) {
	dir := t.TempDir()
	image, first, second := filepath.Join(dir, "image"), t.TempDir(), t.TempDir()
	run := func(argv ...string) {
		t.Helper()
		if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%q: %v: %s", argv, err, out)
		}
	}
	if _, err := os.Stat("/dev/loop-control"); err != nil || os.Geteuid() != 0 {
		t.Skip("needs root and loop devices")
	}
	run("mkfs.ext4", "-q", image, "8M")
	run("mount", "-o", "loop", image, first)
	defer run("umount", first)
	before := OS.Mounting(first)
	if mounting, hidden := masking(t, "/sys/dev/block", first); mounting != before || hidden {
		t.Errorf("it is %q, but %q in a container", before, mounting)
	}
	if mounting, hidden := masking(t, "/sys", first); mounting != "" || !hidden {
		t.Errorf("without /sys it is %q, and hidden is %v", mounting, hidden)
	}
	run("mount", "--bind", first, second)
	bound := OS.Mounting(second)
	run("umount", second, first)
	run("mount", "-o", "loop", image, first)
	if after := OS.Mounting(first); before == "" || bound != before || after == before {
		t.Errorf("it was %q, then %q in a bind mount, and %q once mounted anew", before, bound, after)
	}
}

// masking asks about path on a thread that sees an empty folder in place of masked.
func masking(t *testing.T, masked, path string) (mounting string, hidden bool) {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // the thread and its mounts end with the goroutine
		err := unix.Unshare(unix.CLONE_NEWNS)
		if err == nil {
			err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
		}
		if err == nil {
			err = unix.Mount("none", masked, "tmpfs", 0, "")
		}
		mounting, hidden = OS.Mounting(path), OS.HidesMounting(path)
		if err == nil { // or this copy would keep the file system mounted
			err = unix.Unmount(path, 0)
		}
		done <- err
	}()
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	return mounting, hidden
}
