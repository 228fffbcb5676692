package vfs

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directAlign is the alignment that direct reads need on any common device.
const directAlign = 4096

var directBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Direct reads a file that never changes past the page cache, and holds no thread while it waits.
type Direct struct {
	fd      int
	mapping []byte // of the whole file; it is never touched, and only serves to ask what is cached
}

// OpenDirect opens a file a second time. It returns nil if the file has no device, or cannot be read in that way.
func OpenDirect(file File) *Direct {
	f, ok := file.(*osFile)
	if !ok || f.inMemory || sharedAIO() == nil {
		return nil
	}
	d := &Direct{}
	err := f.control(func(fd int) (err error) {
		d.fd, err = unix.Open(fmt.Sprint("/proc/self/fd/", fd), unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return nil
	}
	size, _ := f.Size() // a size of 0 cannot be mapped
	d.mapping, err = unix.Mmap(d.fd, 0, int(size), unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil {
		_ = unix.Close(d.fd)
		return nil
	}
	return d
}

// Uncached reports whether the page cache is known to lack a part of a range. Unlike TryReadAt, it does not have the device read that.
func (d *Direct) Uncached(offset int64, length int) bool {
	page, end := int64(os.Getpagesize()), offset+int64(length)
	if length == 0 || end > int64(len(d.mapping)) {
		return false
	}
	start := offset - offset%page
	pages := make([]byte, (end-start+page-1)/page)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&d.mapping[start])), uintptr(end-start), uintptr(unsafe.Pointer(&pages[0])))
	return errno == 0 && slices.ContainsFunc(pages, func(state byte) bool { return state&1 == 0 })
}

// ReadAt reports whether it has filled p.
func (d *Direct) ReadAt(p []byte, offset int64) bool {
	skip := int(offset % directAlign)
	length := (skip + len(p) + directAlign - 1) &^ (directAlign - 1)
	buf := directBuffers.Get().(*[]byte)
	defer directBuffers.Put(buf)
	*buf = slices.Grow((*buf)[:0], length+directAlign)[:length+directAlign]
	aligned := (*buf)[-uintptr(unsafe.Pointer(&(*buf)[0]))%directAlign:][:length]
	if len(p) == 0 || sharedAIO().read(d.fd, aligned, offset-int64(skip)) < skip+len(p) {
		return false
	}
	copy(p, aligned[skip:])
	return true
}

// Close must not be called during a read.
func (d *Direct) Close() {
	_ = unix.Munmap(d.mapping)
	_ = unix.Close(d.fd)
}
