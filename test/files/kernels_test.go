package files

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

var underKernel = flag.String("under-kernel", ".", "run only the tests that match this in the emulated machines")

// guestInit is the emulated machine's first process. Its root, and so the farm, lies in memory.
const guestInit = `#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc && mount -t sysfs sys /sys && mount -t devtmpfs dev /dev
mkdir /dev/shm && mount -t tmpfs shm /dev/shm && mount -t tmpfs tmp /tmp
ip link set lo up
grep -qw fuse /proc/filesystems || insmod /fuse.ko
echo "Linux $(uname -r)"
PATH=/bin HOME=/tmp CI=true /files.test -test.v -test.run "$(cat /pattern)" -test.skip '^TestHere|^TestUnder' -program /swarmboot
echo "the tests exited with $?"
poweroff -f
`

// TestUnderDebiansKernels repeats this package's tests under the kernels that most hosts have, whose FUSE differs from the latest.
// It leaves out those whose names begin with TestHere, which need more of this machine.
//
// The emulated machine's clock counts its own instructions. So no time limit in it depends on how crowded this machine is.
// Its kernel does without cmpxchg16b, which QEMU 7.2 gets wrong (N3900).
func TestUnderDebiansKernels(t *testing.T) {
	slow.Test(t)
	kernels := filepath.Join(must.Get(os.UserCacheDir()), "swarmboot-kernels")
	if runtime.GOARCH != "amd64" {
		t.Skip("the kernels are for amd64")
	} else if _, err := os.Stat(kernels); err != nil {
		rigtest.SkipOutsideCI(t, "needs test/linuxguest/get-kernels to have run")
	}
	root := t.TempDir()
	tool := func(t *testing.T, dir string, argv ...string) string {
		cmd := probe.Command(t.Context(), argv...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "CGO_ENABLED=0") // the machine has no C library
		out, err := probe.Output(cmd)
		must.Pass(t, err)
		return out
	}
	for _, folder := range []string{"bin", "dev", "proc", "run", "sys", "tmp"} {
		must.Pass(t, os.Mkdir(filepath.Join(root, folder), 0o755))
	}
	must.Pass(t, os.WriteFile(filepath.Join(root, "init"), []byte(guestInit), 0o755), os.WriteFile(filepath.Join(root, "pattern"), []byte(*underKernel), 0o644))
	tool(t, "", "cp", filepath.Join(kernels, "busybox"), filepath.Join(root, "bin"))
	tool(t, "", "go", "test", "-c", "-o", filepath.Join(root, "files.test"))
	if *program == "" {
		tool(t, "", "go", "build", "-buildvcs=false", "-o", filepath.Join(root, "swarmboot"), "swarmboot/cmd/swarmboot")
	} else {
		tool(t, "", "cp", *program, filepath.Join(root, "swarmboot"))
	}

	for _, series := range []string{"6.1", "6.12"} {
		t.Run(series, func(t *testing.T) {
			t.Parallel()
			kernel, initrd := filepath.Join(kernels, series), filepath.Join(t.TempDir(), "initrd")
			const pack = `for folder; do cd "$folder" && find . | "$0" cpio -o -H newc; done >"$OUT"` // the kernel unpacks one archive after the other
			tool(t, "", "env", "OUT="+initrd, "sh", "-ec", pack, filepath.Join(kernels, "busybox"), root, filepath.Join(kernel, "modules"))
			said, err := exec.CommandContext(t.Context(), "qemu-system-x86_64", "-accel", "tcg", "-icount", "shift=0,sleep=off", "-rtc", "clock=vm",
				"-m", "1G", "-nodefaults", "-display", "none", "-serial", "stdio", "-no-reboot",
				"-kernel", filepath.Join(kernel, "vmlinuz"), "-initrd", initrd,
				"-append", "console=ttyS0 quiet panic=-1 no_timer_check mitigations=off clearcpuid=cx16").CombinedOutput()
			console := strings.ReplaceAll(string(said), "\r", "")
			t.Log(console)
			for _, want := range []string{"Linux " + series + ".", "--- PASS", "the tests exited with 0\n"} {
				if err != nil || !strings.Contains(console, want) {
					t.Fatalf("the machine did not say %q: %v", want, err)
				}
			}
		})
	}
}
