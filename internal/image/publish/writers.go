package publish

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// QEMU's programs lock one byte of an image for each thing that they do to it, and another for each that they forbid.
const (
	qemuDoes, qemuForbids           = 100, 200
	qemuRead, qemuWrite, qemuResize = 0, 1, 3
)

// excludeWriters fails if QEMU or a file system may still hold some of the image's writes in memory.
// Until the input is closed, QEMU cannot open the image for writing, and a device cannot be mounted.
func (in *input) excludeWriters(file *os.File, info fs.FileInfo) error {
	if qemuIsWriting(file) {
		return fmt.Errorf("%s is open for writing in QEMU or one of its tools; wait until that process has exited", file.Name())
	}
	if device := writableLoopDevice(info); device != "" {
		return fmt.Errorf("%s can be written through /dev/%s; unmount that, and detach it with `losetup -d`", file.Name(), device)
	}
	if info.Mode().Type() != os.ModeDevice {
		return nil
	}
	claim, err := os.OpenFile(file.Name(), os.O_RDONLY|os.O_EXCL, 0)
	if errors.Is(err, unix.EBUSY) {
		return fmt.Errorf("%s or one of its partitions is mounted or in use; unmount it, or publish a snapshot", file.Name())
	} else if err == nil {
		in.files = append(in.files, claim)
	}
	return err
}

// qemuIsWriting takes a reader's locks, and looks for a writer's. On a file system without locks it finds none.
func qemuIsWriting(file *os.File) bool {
	for _, at := range []int64{qemuDoes + qemuRead, qemuForbids + qemuWrite, qemuForbids + qemuResize} {
		_ = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: at, Len: 1})
	}
	for _, at := range []int64{qemuForbids + qemuRead, qemuDoes + qemuWrite, qemuDoes + qemuResize} {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1}
		if unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK {
			return true
		}
	}
	return false
}

func writableLoopDevice(info fs.FileInfo) string {
	devices, _ := filepath.Glob("/sys/block/loop*")
	for _, device := range devices {
		attribute := func(name string) string {
			text, _ := os.ReadFile(filepath.Join(device, name)) // a free device has no backing file
			return strings.TrimSuffix(string(text), "\n")
		}
		if backing, err := os.Stat(attribute("loop/backing_file")); err == nil && os.SameFile(backing, info) && attribute("ro") == "0" {
			return filepath.Base(device)
		}
	}
	return ""
}
