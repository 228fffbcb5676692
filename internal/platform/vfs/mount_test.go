package vfs

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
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
	run("mount", "--bind", first, second)
	bound := OS.Mounting(second)
	run("umount", second, first)
	run("mount", "-o", "loop", image, first)
	if after := OS.Mounting(first); before == "" || bound != before || after == before {
		t.Errorf("it was %q, then %q in a bind mount, and %q once mounted anew", before, bound, after)
	}
}
