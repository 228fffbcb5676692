package source

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// deviceFolder finds a block device under /sys.
func deviceFolder(info fs.FileInfo) (string, error) {
	return folderOfNumber(deviceNumber(info))
}

func deviceNumber(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Rdev }

func folderOfNumber(number uint64) (string, error) {
	return filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(number), unix.Minor(number)))
}

// watchBehind watches the file behind a loop device or one of its partitions, which changes without the device's knowing.
func (in *Input) watchBehind(w *watch) error {
	name := w.file.Name()
	device, err := deviceFolder(w.info)
	if err != nil {
		return fmt.Errorf("looking for a file behind %s: %w", name, err)
	}
	if attribute(device, "partition") != "" {
		device = filepath.Dir(device)
	}
	path := attribute(device, "loop/backing_file")
	if path == "" {
		return nil
	} else if strings.HasSuffix(path, " (deleted)") { // Only another loop device can be seen to have it.
		for other, its := range loopWriters(device) {
			if its == path {
				return writableThrough(name, other)
			}
		}
		if attribute(device, "ro") != "1" { // It is itself a writer, so a file lease would show no other even if the file were in sight.
			w.deleted, err = unix.IoctlLoopGetStatus64(int(w.file.Fd()))
			return err
		}
		return fmt.Errorf("the file behind %s has been deleted, so it cannot be watched for writers; give --sha256", name)
	}
	backing, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return fmt.Errorf("without --sha256, the file behind %s must be watched for changes: %w", name, err)
	}
	in.files = append(in.files, backing)
	info, err := backing.Stat()
	if err != nil {
		return err
	}
	w.behind = &watch{file: backing, info: info, grace: w.grace, pinnable: w.pinnable, through: device}
	return in.startWatch(w.behind)
}

// loopWriters yields the folder and the file's path of each loop device that can write, except the one with a given folder.
func loopWriters(except string) iter.Seq2[string, string] {
	return func(yield func(device, path string) bool) {
		devices, _ := filepath.Glob("/sys/block/loop*")
		for _, device := range devices {
			path := attribute(device, "loop/backing_file")
			if filepath.Base(device) != filepath.Base(except) && path != "" && attribute(device, "ro") == "0" && !yield(device, path) {
				return
			}
		}
	}
}

func writableThrough(name, device string) error {
	return fmt.Errorf("%s can be written through /dev/%s; unmount that, and detach it with `losetup -d`", name, filepath.Base(device))
}

// overlap reports whether two files are one, or are a block device and itself or one of its partitions.
func overlap(a, b fs.FileInfo) bool {
	if a.Mode().Type() != os.ModeDevice || b.Mode().Type() != os.ModeDevice || os.SameFile(a, b) {
		return os.SameFile(a, b)
	}
	return devicesOverlap(deviceNumber(a), deviceNumber(b))
}

func devicesOverlap(a, b uint64) bool {
	one, err := folderOfNumber(a)
	other, otherErr := folderOfNumber(b)
	return err == nil && otherErr == nil && (one == other || one == filepath.Dir(other) || other == filepath.Dir(one))
}

// refuseLoopWriters fails if a loop device, other than the one that is being published, can write to the file.
func (w *watch) refuseLoopWriters() error {
	for device, path := range loopWriters(w.through) {
		backing, err := os.Stat(path)
		if err == nil && overlap(backing, w.info) {
			return writableThrough(w.file.Name(), device)
		}
		// In a container, or once one link is deleted, the path leads nowhere, and another clue must do.
		if err != nil && !w.noWriter && !w.isDevice() && mayHave(device, w.info) {
			return fmt.Errorf("%s can be written through /dev/%s, if it is the file that is %s elsewhere; unmount that, and detach it with `losetup -d`. "+
				"If it is another file, give --sha256", w.file.Name(), filepath.Base(device), path)
		}
	}
	return nil
}

// mayHave reports whether a loop device may have a file. Only those who can open the device learn the file's inode.
func mayHave(device string, file fs.FileInfo) bool {
	node, err := openNode(device)
	if err == nil {
		defer node.Close()
		var status *unix.LoopInfo64
		status, err = unix.IoctlLoopGetStatus64(int(node.Fd()))
		if err == nil {
			stat := file.Sys().(*syscall.Stat_t)
			return status.Device == stat.Dev && status.Inode == stat.Ino
		}
	}
	return !errors.Is(err, unix.ENXIO) && spans(device, file.Size()) // One that is being detached still has its size, but takes no writes.
}

// spans reports whether a loop device has the size that a file of some length would give it.
func spans(device string, length int64) bool {
	number := func(name string) int64 {
		n, _ := strconv.ParseInt(attribute(device, name), 10, 64) // a device that has just gone spans nothing
		return n
	}
	const sectorBytes = 512
	length -= number("loop/offset")
	if limit := number("loop/sizelimit"); limit > 0 {
		length = min(length, limit)
	}
	return length >= sectorBytes && length/sectorBytes == number("size")
}

// flushOverlapping writes out what is cached for a block device, and for its partitions or its whole disk. Each has a cache of its own.
func flushOverlapping(file *os.File, info fs.FileInfo) error {
	device, err := deviceFolder(info)
	if err != nil {
		return err
	}
	others, _ := filepath.Glob(filepath.Join(device, "*", "partition"))
	if attribute(device, "partition") != "" {
		others = []string{device}
	}
	for _, inside := range others {
		if !flushNode(filepath.Dir(inside)) {
			unix.Sync() // this needs no node, but waits for every other disk too
			break
		}
	}
	return flush(file)
}

// flushNode reports whether it has synced the device with a folder under /sys.
func flushNode(device string) bool {
	node, err := openNode(device)
	if err != nil {
		return false
	}
	defer node.Close()
	return flush(node) == nil
}

// openNode opens the device with a folder under /sys. A container's node of that name may be another device.
func openNode(device string) (*os.File, error) {
	path := filepath.Join("/dev", filepath.Base(device))
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if actual, _ := deviceFolder(info); filepath.Base(actual) != filepath.Base(device) {
		return nil, fs.ErrNotExist
	}
	return os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
}

func flush(file *os.File) error {
	if err := file.Sync(); err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EROFS) { // A read-only device gives these.
		return err
	}
	return nil
}

// sizeOf measures a file or a block device.
func sizeOf(file *os.File) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	} else if info.Mode().IsRegular() {
		return info.Size(), nil
	}
	size, err := unix.IoctlGetInt(int(file.Fd()), unix.BLKGETSIZE64)
	if err != nil {
		return 0, fmt.Errorf("measuring %s: %w", file.Name(), err)
	}
	return int64(size), nil
}

// attribute reads a file in a device's folder under /sys. It is empty if the device has none of that name.
func attribute(device, name string) string {
	text, _ := os.ReadFile(filepath.Join(device, name))
	return strings.TrimSuffix(string(text), "\n")
}
