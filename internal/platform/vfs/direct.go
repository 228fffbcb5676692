package vfs

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/slab"
)

const (
	// directAlign is the alignment that direct reads need on any common device.
	directAlign = 4096
	// directBytes is the most that one request reads. Nearly every piece fits.
	directBytes = 128 << 10
)

// directBuffers has a buffer for each read that may be at the devices. They lie in huge pages, so the kernel pins and
// passes on one range for a request, and not one for every 4 KiB. See journal/cold-store.md.
var directBuffers = sync.OnceValue(func() chan []byte {
	buffers := make(chan []byte, aioDepth)
	go func() { // A page's first touch would otherwise hold up the thread that submits every read.
		var slabs slab.Pool
		for range aioDepth * directBytes / slab.Size {
			memory := slabs.Take()
			if memory == nil {
				memory = make([]byte, slab.Size) // Go aligns so large a slice to a page.
			}
			slab.Touch(memory)
			for buffer := range slices.Chunk(memory, directBytes) {
				buffers <- buffer
			}
		}
	}()
	return buffers
})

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
	buffer := <-directBuffers()
	defer func() { directBuffers() <- buffer }()
	for len(p) > 0 {
		skip := int(offset % directAlign)
		end := min(skip+len(p), directBytes)
		if sharedAIO().read(d.fd, buffer[:(end+directAlign-1)&^(directAlign-1)], offset-int64(skip)) < end {
			return false
		}
		n := copy(p, buffer[skip:end])
		p, offset = p[n:], offset+int64(n)
	}
	return true
}

// Close must not be called during a read.
func (d *Direct) Close() {
	_ = unix.Munmap(d.mapping)
	_ = unix.Close(d.fd)
}
