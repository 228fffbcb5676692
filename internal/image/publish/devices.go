package publish

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// guardLoopBacking guards the file behind a loop device or one of its partitions, which changes without the device's knowing.
func (in *input) guardLoopBacking(name string, info fs.FileInfo) error {
	device, err := filepath.EvalSymlinks(deviceFolder(info.Sys().(*syscall.Stat_t).Rdev))
	if err != nil {
		return fmt.Errorf("looking for a file behind %s: %w", name, err)
	}
	if attribute(device, "partition") != "" {
		device = filepath.Dir(device)
	}
	path := attribute(device, "loop/backing_file")
	if path == "" || strings.HasSuffix(path, " (deleted)") {
		return nil
	}
	backing, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return fmt.Errorf("the file behind %s must be watched for changes: %w", name, err)
	}
	in.files = append(in.files, backing)
	_, err = in.guard(backing, filepath.Base(device))
	return err
}

// refuseLoopWriters fails if a loop device other than through can write to a file. refusal is askForLease's.
func refuseLoopWriters(file *os.File, info fs.FileInfo, through string, refusal error) error {
	devices, _ := filepath.Glob("/sys/block/loop*")
	for _, device := range devices {
		name, path := filepath.Base(device), attribute(device, "loop/backing_file")
		if name == through || path == "" || attribute(device, "ro") != "0" {
			continue
		}
		backing, err := os.Stat(path)
		if err == nil && os.SameFile(backing, info) {
			return fmt.Errorf("%s can be written through /dev/%s; unmount that, and detach it with `losetup -d`", file.Name(), name)
		}
		// In a container the path may lead nowhere, and /sys has no inode's number. So a file that may have a writer is judged by its looks.
		if err == nil || refusal == nil || !info.Mode().IsRegular() || strings.HasSuffix(path, " (deleted)") {
			continue
		}
		if spans(device, info.Size()) || errors.Is(refusal, unix.EAGAIN) && filepath.Base(path) == info.Name() {
			return fmt.Errorf("%s can be written through /dev/%s, if it is the file that is %s elsewhere; unmount that, and detach it with `losetup -d`. "+
				"If it is another file, close it and publish as its owner", file.Name(), name, path)
		}
	}
	return nil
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

// sectorsChanged counts what has been written to a block device and discarded from it, through any node or partition.
func sectorsChanged(file *os.File, number uint64) (string, error) {
	if err := flush(file); err != nil { // a write counts only once it has left the page cache
		return "", err
	}
	const written, discarded = 6, 13
	counts := strings.Fields(attribute(deviceFolder(number), "stat"))
	if len(counts) <= discarded {
		return "", fmt.Errorf("%s must be watched for changes, and %s/stat does not count them", file.Name(), deviceFolder(number))
	}
	return counts[written] + " " + counts[discarded], nil
}

func deviceFolder(number uint64) string {
	return fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(number), unix.Minor(number))
}

// attribute reads a file in a device's folder under /sys. It is empty if the device has none of that name.
func attribute(device, name string) string {
	text, _ := os.ReadFile(filepath.Join(device, name))
	return strings.TrimSuffix(string(text), "\n")
}
