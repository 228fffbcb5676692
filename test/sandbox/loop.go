package sandbox

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/test/must"
)

// LoopDevice attaches a loop device with losetup's arguments, and returns its path. It skips a test that cannot have one.
// The device stays open until the test ends, so that its number goes to no other test even if this one detaches it.
// It also shows in a /sys/block that starts empty, as that of each of CI's lanes does.
func LoopDevice(t *testing.T, args ...string) string {
	t.Helper()
	out, err := exec.Command("losetup", append([]string{"--find", "--show"}, args...)...).Output()
	if err != nil {
		t.Skip("needs root and loop devices: ", err)
	}
	device := must.Get(os.Open(strings.TrimSpace(string(out))))
	name := filepath.Base(device.Name())
	link := filepath.Join(blockDevices, name)
	linkErr := os.Symlink("../devices/virtual/block/"+name, link)
	t.Cleanup(func() {
		if !errors.Is(linkErr, os.ErrExist) { // the kernel's own /sys/block has every device
			must.Pass(t, linkErr, os.Remove(link))
		}
		_ = exec.Command("losetup", "--detach", device.Name()).Run() // the test may have done so
		must.Pass(t, device.Close())
	})
	return device.Name()
}
