package source

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

// From its detaching until its last close, a device gives no inode, but still has a size and a file's name.
func TestALoopDeviceThatIsBeingDetachedWritesToNoFile(t *testing.T) {
	data := imagetest.Content(1, 1<<20+9*sectorSize)
	device, unrelated := attachLoop(t, imagetest.WriteSparse(t, data)), imagetest.WriteSparse(t, data)
	out, err := exec.Command("losetup", "--find", "--show", unrelated).Output()
	must.Pass(t, err)
	leaving := must.Get(os.Open(strings.TrimSpace(string(out))))
	defer leaving.Close()
	must.Pass(t, unix.IoctlSetInt(int(leaving.Fd()), unix.LOOP_CLR_FD, 0), os.Remove(unrelated))
	mustDownload(t, Request{Path: device}, data)
}
