package nbd

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/disk/device"
	"swarmboot/test/must"
)

// tool runs a real NBD client and returns what it printed.
func tool(t *testing.T, name string, args ...string) string {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not installed (Debian: qemu-utils, libnbd-bin, fio)", name)
	}
	command := exec.CommandContext(t.Context(), name, args...)
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return string(output)
}

func TestRealClients(t *testing.T) {
	const size = 16 << 20
	image := randomBytes(1, size)
	clear(image[1<<20 : 5<<20])
	path := filepath.Join(t.TempDir(), "image.raw")
	must.Pass(t, os.WriteFile(path, image, 0o600))

	for name, use := range map[string]func(t *testing.T, uri string, disk *memoryDisk){
		"qemu-img": func(t *testing.T, uri string, disk *memoryDisk) {
			tool(t, "qemu-img", "convert", "-n", "-W", "-f", "raw", "-O", "raw", path, uri)
			tool(t, "qemu-img", "compare", "-f", "raw", "-F", "raw", path, uri)
			if !bytes.Equal(disk.snapshot(), image) {
				t.Fatal("the disk differs from the image")
			}
		},
		"nbdcopy": func(t *testing.T, uri string, _ *memoryDisk) {
			copied := filepath.Join(t.TempDir(), "copy.raw")
			tool(t, "nbdcopy", "--flush", path, uri)
			tool(t, "nbdcopy", uri, copied)
			if got, err := os.ReadFile(copied); err != nil || !bytes.Equal(got, image) {
				t.Fatalf("the copy differs from the image (%v)", err)
			}
		},
		"nbdinfo": func(t *testing.T, uri string, disk *memoryDisk) {
			must.Pass(t, disk.WriteAt(image, 0))
			const want = "0 1048576 0 data 1048576 4194304 3 hole,zero 5242880 11534336 0 data"
			if got := strings.Join(strings.Fields(tool(t, "nbdinfo", "--map", uri)), " "); got != want {
				t.Fatalf("got map %q, want %q", got, want)
			}
			list := tool(t, "nbdinfo", "--list", uri)
			for _, line := range []string{`export="vm"`, allocationContext, "can_multi_conn: true", "block_size_maximum: 33554432"} {
				if !strings.Contains(list, line) {
					t.Errorf("the list lacks %s:\n%s", line, list)
				}
			}
		},
		"fio": func(t *testing.T, uri string, _ *memoryDisk) {
			tool(t, "fio", "--name=verify", "--ioengine=nbd", "--uri="+uri, "--rw=randwrite", "--bsrange=512-128k",
				"--iodepth=16", "--fsync=32", "--size=16m", "--verify=crc32c", "--verify_fatal=1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newMemoryDisk(size)
			disk.cold = func(off int64) bool { return off>>12%3 == 0 }
			f := serve(t, device.Config{Disk: disk})
			use(t, f.uri, disk)
			if log := f.logged(t); log != "" {
				t.Fatal(log)
			}
		})
	}
}
