package faults

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/poll"
)

// hangableCache is ext4 on a device that a process serves. After hang, nothing of it is in the page cache,
// and its reads and writes all wait until the test ends.
func (f *farm) hangableCache(m *rig.Machine) (hang func()) {
	rigtest.NeedRoot(f.t)
	backing, folder := filepath.Join(f.Dir, m.Name+".ext4"), filepath.Join(f.Dir, m.Name+".fuse")
	device := filepath.Join(folder, "nbd")
	f.must(system("mkfs.ext4", "-q", "-b", "4096", backing, "256M"))
	f.must(os.Mkdir(folder, 0o700))
	server := exec.Command("nbdfuse", folder, "--socket-activation", "qemu-nbd", "-f", "raw", backing)
	f.must(server.Start())
	f.t.Cleanup(func() {
		f.must(syscall.Unmount(folder, syscall.MNT_DETACH))
		go func() { _ = server.Wait() }() // it ends once the node has let go of its cache
	})
	poll.Wait{Limit: timeout, Every: 10 * time.Millisecond}.Until(f.t, "the device is served", func() bool { _, err := os.Stat(device); return err == nil })
	disk := f.mountCache(m, "-o", "loop", device)
	f.t.Cleanup(func() { f.must(server.Process.Signal(syscall.SIGCONT)) })
	return func() {
		f.must(disk.freeze())
		f.must(disk.thaw()) // every page is clean, so it can be dropped
		f.must(system("find", string(disk), device, "-type", "f", "-exec", "dd", "if={}", "iflag=nocache", "count=0", ";"))
		f.must(server.Process.Signal(syscall.SIGSTOP))
	}
}
