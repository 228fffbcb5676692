package vfs

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// TryReadCached is TryReadAt for a process that mostly sleeps. Telling Go's scheduler of a system call wakes its monitor
// thread, which costs more than the read. So it asks the kernel whether all pages are in memory, and then reads without telling.
// Any other read is a plain TryReadAt, as all are before Linux 6.5.
func TryReadCached(file File, p []byte, off int64) bool {
	f, ok := file.(*osFile)
	return ok && len(p) > 0 && f.readUnannounced(p, off) || file.TryReadAt(p, off)
}

func (f *osFile) readUnannounced(p []byte, off int64) bool {
	flags, vector := unix.RWF_NOWAIT, unix.Iovec{Base: &p[0]}
	if f.inMemory {
		flags = 0
	}
	vector.SetLen(len(p))
	var n uintptr
	_ = f.control(func(fd int) error { // n shows any failure
		if isCached(fd, uint64(off), uint64(len(p))) {
			n, _, _ = unix.RawSyscall6(unix.SYS_PREADV2, uintptr(fd), uintptr(unsafe.Pointer(&vector)), 1, uintptr(off), uintptr(off>>32), uintptr(flags))
		}
		return nil
	})
	return n == uintptr(len(p))
}

func isCached(fd int, off, length uint64) bool {
	span, stat := unix.CachestatRange{Off: off, Len: length}, unix.Cachestat_t{}
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, uintptr(fd), uintptr(unsafe.Pointer(&span)), uintptr(unsafe.Pointer(&stat)), 0, 0, 0)
	page := uint64(os.Getpagesize())
	return errno == 0 && stat.Cache == (off+length-1)/page-off/page+1
}
