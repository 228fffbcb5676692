package source

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
	"swarmboot/test/sandbox"
)

// openInQEMU returns once qemu-io has the image open.
func openInQEMU(t *testing.T, args ...string) (quit func()) {
	cmd := exec.Command("qemu-io", args...)
	commands, err := cmd.StdinPipe()
	must.Pass(t, err)
	answers, err := cmd.StdoutPipe()
	must.Pass(t, err, cmd.Start())
	fmt.Fprintln(commands, "length")
	_, err = bufio.NewReader(answers).ReadString('\n')
	must.Pass(t, err)
	return func() { must.Pass(t, commands.Close(), cmd.Wait()) }
}

func TestAnImageThatQEMUIsWritingIsRefused(t *testing.T) {
	base := imagetest.WriteSparse(t, imagetest.Content(1, 1<<20))
	top := Request{Name: "a", Path: base + ".top", FollowBacking: true, Format: Qcow2}
	imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-b", base, "-F", "raw", top.Path)
	for _, args := range [][]string{{top.Path}, {"-f", "raw", base}} {
		quit := openInQEMU(t, args...)
		mustRefuse(t, top, args[len(args)-1]+" is open for writing")
		quit()
	}
	defer openInQEMU(t, "-r", top.Path)()
	mustRun(t, crashfs.New(1), top)
}

func TestQEMUCannotStartWritingDuringAPublish(t *testing.T) {
	path := imagetest.WriteSparse(t, imagetest.Content(1, 1<<20))
	imagetest.QEMU(t, "qemu-img", "info", path)
	mustRun(t, crashfs.New(1), Request{Name: "a", Path: path, Progress: func(Progress) {
		if out, _ := exec.Command("qemu-io", "-f", "raw", "-c", "write 0 4k", path).CombinedOutput(); !strings.Contains(string(out), "lock") {
			t.Errorf("qemu-io said %s", out)
		}
	}})
}

func TestADeviceInUseIsRefused(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	path := imagetest.WriteSparse(t, data)
	device := sandbox.LoopDevice(t, path)
	mustRefuse(t, Request{Path: path}, "can be written through "+device)

	mount := func() (*os.File, error) { return os.OpenFile(device, os.O_RDONLY|os.O_EXCL, 0) } // the claim that a mount makes
	mounted, err := mount()
	must.Pass(t, err)
	mustRefuse(t, Request{Path: device}, "is mounted or in use")
	must.Pass(t, mounted.Close())

	disk := crashfs.New(1)
	mustRun(t, disk, Request{Name: "a", Path: device, Progress: func(Progress) {
		if _, err := mount(); !errors.Is(err, unix.EBUSY) {
			t.Errorf("a mount during the publish got %v", err)
		}
	}})
	imagetest.MustHold(t, disk, "a", data)
}

// A child that is forked during one publish holds that one's claim until its exec.
func TestAClaimThatIsOnItsWayOutIsOutlasted(t *testing.T) {
	device := sandbox.LoopDevice(t, imagetest.WriteSparse(t, imagetest.Content(1, 1<<20)))
	file := must.Get(os.Open(device))
	defer file.Close()
	other := must.Get(os.OpenFile(device, os.O_RDONLY|os.O_EXCL, 0))
	time.AfterFunc(200*time.Millisecond, func() { other.Close() })
	in := Input{stop: func() {}}
	defer in.Close()
	must.Get(in.watch(file, must.Get(file.Stat()), time.Minute))
}

// A writable loop device keeps the kernel from vouching for its file, and the other one's path leads nowhere.
func TestALoopDeviceWhoseFileIsOutOfSightIsKnownByItsInode(t *testing.T) {
	data := imagetest.Content(1, 1<<20+7*sectorSize)
	path, unrelated := imagetest.WriteSparse(t, data), imagetest.WriteSparse(t, data)
	device := sandbox.LoopDevice(t, path)
	sandbox.LoopDevice(t, unrelated)
	must.Pass(t, os.Remove(unrelated))
	mustDownload(t, Request{Path: device}, data)

	must.Pass(t, os.Link(path, path+".link"))
	other := sandbox.LoopDevice(t, path+".link")
	must.Pass(t, os.Remove(path+".link"))
	mustFail(t, Request{Path: device}, "can be written through "+other)
}

func TestALoopDeviceWhoseFileIsDeletedNeedsAChecksum(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	path := imagetest.WriteSparse(t, data)
	device := sandbox.LoopDevice(t, path, "--read-only")
	writer := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer writer.Close()
	must.Pass(t, os.Remove(path))
	mustFail(t, Request{Path: device}, "give --sha256")
	mustDownload(t, Request{Path: device, SHA256: new(piece.Sum(data))}, data)
}

func TestAnIdleWriterIsFoundWhereNoFileLeaseShowsIt(t *testing.T) {
	t.Parallel()
	data := imagetest.Content(1, 1<<20+3*sectorSize)
	open := func(path string) func() error { return must.Get(os.OpenFile(path, os.O_WRONLY, 0)).Close }
	for name, hold := range map[string]func(path, device string) (release func() error){
		"of the file":   func(path, _ string) func() error { return open(path) },
		"of the device": func(_, device string) func() error { return open(device) },
		"of the deleted file": func(path, _ string) func() error {
			defer os.Remove(path)
			return open(path)
		},
		"with only a mapping": func(path, _ string) func() error {
			file := must.Get(os.OpenFile(path, os.O_RDWR, 0))
			defer file.Close()
			mapping := must.Get(unix.Mmap(int(file.Fd()), 0, len(data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
			return func() error { return unix.Munmap(mapping) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := imagetest.WriteSparse(t, data)
			device := sandbox.LoopDevice(t, path)
			defer must.Get(os.Open(path)).Close() // A reader bars nothing.
			release := hold(path, device)
			mustFail(t, Request{Path: device}, "is open for writing in process")
			mustDownload(t, Request{Path: device, SHA256: new(piece.Sum(data))}, data)
			must.Pass(t, release())
			mustDownload(t, Request{Path: device}, data)
		})
	}
}
