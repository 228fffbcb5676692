package source

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/test/imagetest"
	"swarmboot/test/must"
	"swarmboot/test/sandbox"
)

// From its detaching until its last close, a device gives no inode, but still has a size and a file's name.
func TestALoopDeviceThatIsBeingDetachedWritesToNoFile(t *testing.T) {
	data := imagetest.Content(1, 1<<20+9*sectorSize)
	device, unrelated := sandbox.LoopDevice(t, imagetest.WriteSparse(t, data)), imagetest.WriteSparse(t, data)
	leaving := must.Get(os.Open(sandbox.LoopDevice(t, unrelated)))
	defer leaving.Close()
	must.Pass(t, unix.IoctlSetInt(int(leaving.Fd()), unix.LOOP_CLR_FD, 0), os.Remove(unrelated))
	mustDownload(t, Request{Path: device}, data)
}
