package publish

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// QEMU's programs lock one byte of an image for each thing that they do to it, and another for each that they forbid.
const (
	qemuDoes, qemuForbids           = 100, 200
	qemuRead, qemuWrite, qemuResize = 0, 1, 3
)

// guard fails if a file may be in the middle of a change, and has the input fail in the end if it has changed.
// It returns what to read the file through. If that is a loop device instead, through names it.
func (in *input) guard(file *os.File, through string) (io.ReaderAt, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	refusal := askForLease(file)
	if err := in.excludeWriters(file, info); err != nil {
		return nil, err
	}
	if err := refuseLoopWriters(file, info, through, refusal); err != nil {
		return nil, err
	}
	if err := exposeMappedWrites(file, through, refusal); err != nil {
		return nil, err
	}
	if info.Mode().Type() == os.ModeDevice {
		if err := flushOverlapping(file, info); err != nil { // first, since it changes the file behind a loop device
			return nil, err
		}
		if err := in.guardLoopBacking(file.Name(), info); err != nil {
			return nil, err
		}
	}
	return in.watch(file, info, refusal != nil)
}

func changed(name string) error { return fmt.Errorf("%s changed while it was being published", name) }

// askForLease returns nil if nobody has a file open for writing, EAGAIN if somebody has, and another error if the kernel will not say.
func askForLease(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // keeping it would make writers wait
	}
	return err
}

// excludeWriters fails if QEMU or a file system may still hold some of the image's writes in memory.
// Until the input is closed, QEMU cannot open the image for writing, and a device cannot be mounted.
func (in *input) excludeWriters(file *os.File, info fs.FileInfo) error {
	if qemuIsWriting(file) {
		return fmt.Errorf("%s is open for writing in QEMU or one of its tools; wait until that process has exited", file.Name())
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
