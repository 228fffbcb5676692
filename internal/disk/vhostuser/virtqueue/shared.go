// Package virtqueue is the device's side of a split virtqueue in a guest's memory.
//
// The guest and its hypervisor can change that memory, or take it away, at any moment. So every value in it is read once and
// checked, no slice of it leaves this package, and a fault becomes an error. Nothing here is safe for concurrent use.
package virtqueue

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

var le = binary.LittleEndian

var errVanished = errors.New("shared memory was cut short, or the host has no page for it")

// endGuard turns a fault into an error. Its caller starts with: defer endGuard(debug.SetPanicOnFault(true), &err).
func endGuard(before bool, err *error) {
	debug.SetPanicOnFault(before)
	switch cause := recover().(type) {
	case nil:
	case interface{ Addr() uintptr }:
		*err = errVanished
	default:
		panic(cause)
	}
}

// mapping is part of a file that another process shares.
type mapping struct{ bytes, whole []byte }

func mapShared(fd int, offset, size uint64) (mapping, error) {
	// Go cannot stop a thread that waits for a page, so one file on a stalled disk or on FUSE would hang the whole process.
	// Only files in memory answer F_GET_SEALS.
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_GET_SEALS, 0); err != nil {
		return mapping{}, errors.New("shared memory must be a memfd, or a file on tmpfs or hugetlbfs")
	}
	var file unix.Stat_t
	if err := unix.Fstat(fd, &file); err != nil {
		return mapping{}, err
	}
	if size == 0 || offset > uint64(file.Size) || size > uint64(file.Size)-offset {
		return mapping{}, fmt.Errorf("%d bytes at %d are no part of a file of %d", size, offset, file.Size)
	}
	page := uint64(file.Blksize) // a huge one, on hugetlbfs
	lead := offset % page
	whole, err := unix.Mmap(fd, int64(offset-lead), int((lead+size+page-1)/page*page), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_NORESERVE)
	if err != nil {
		return mapping{}, fmt.Errorf("mapping shared memory: %w", err)
	}
	_ = unix.Madvise(whole, unix.MADV_DONTDUMP) // a core file is as useful without
	return mapping{whole[lead:][:size:size], whole}, nil
}

func (m mapping) unmap() { _ = unix.Munmap(m.whole) }

func aligned(b []byte, to uintptr) bool { return uintptr(unsafe.Pointer(&b[0]))%to == 0 }

// wordAround finds a 16-bit field in its 32-bit word, since Go has no atomics that are narrower.
func wordAround(field *byte) (word *uint32, shift uintptr) {
	lead := uintptr(unsafe.Pointer(field)) & 2
	return (*uint32)(unsafe.Add(unsafe.Pointer(field), -int(lead))), 8 * lead
}

// Load16 reads a field at an even address, in order with every other Load16 and Store16.
func Load16(field *byte) uint16 {
	word, shift := wordAround(field)
	return uint16(atomic.LoadUint32(word) >> shift)
}

// Store16 sets a field that nobody else writes, and leaves its neighbour alone.
func Store16(field *byte, value uint16) {
	word, shift := wordAround(field)
	atomic.AddUint32(word, (uint32(value)-uint32(Load16(field)))<<shift)
}

// Passed reports whether an index that moved from old to now went past event.
func Passed(event, old, now uint16) bool { return now-event-1 < now-old }
