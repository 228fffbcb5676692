package sharefs

import (
	"errors"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Mount is the descriptors that keep a share alive. They are plain numbers, since an os.File would change whether they block.
type Mount struct {
	Device int // of /dev/fuse
	Table  int // of the memory that its servers hand down
}

// Close gives up this process's hold.
func (m Mount) Close() { _, _ = unix.Close(m.Device), unix.Close(m.Table) } // the descriptors go even with an error

// IsOpen reports whether any process had a file open or mapped, when a server last ran. Each kill of one can leave the count off by one.
func (m Mount) IsOpen() bool {
	var opens int64
	_, err := unix.Pread(m.Table, bytesOf(&opens), int64(unsafe.Offsetof(table{}.opens)))
	return err != nil || opens > 0
}

const (
	tableVersion = 1
	// A slot holds any request that is not refused for its opcode alone. The longest is the lookup of a name.
	slotSize, slots = 512, 1024
	sealed          = unix.F_SEAL_SHRINK | unix.F_SEAL_GROW | unix.F_SEAL_SEAL
)

// table is what docs/formats/share.md describes.
type table struct {
	version   uint64
	namespace uint64 // of the PIDs in requests
	opens     atomic.Int64
	_         [slotSize - 24]byte
	requests  [slots][slotSize]byte // a free one has the ID 0
}

const tableSize = int(unsafe.Sizeof(table{}))

// NewTable makes the table for a mount that a process of that PID namespace has made.
func NewTable(namespace uint64) (int, error) {
	fd, err := unix.MemfdCreate("share", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return 0, os.NewSyscallError("memfd_create", err)
	}
	_, err = unix.Pwrite(fd, bytesOf(&[2]uint64{tableVersion, namespace}), 0)
	err = errors.Join(err, unix.Ftruncate(fd, int64(tableSize)))
	_, unsealed := unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, sealed)
	if err := errors.Join(err, unsealed); err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

var errNoMount = errors.New("the descriptors are not those of a share that this release can serve")

func isDevice(fd int) bool {
	var info unix.Stat_t
	return unix.Fstat(fd, &info) == nil && info.Mode&unix.S_IFMT == unix.S_IFCHR && info.Rdev == unix.Mkdev(10, 229)
}

// isTable wants seals, since a table that shrank would crash the process that maps it.
func isTable(fd int) bool {
	var info unix.Stat_t
	seals, err := unix.FcntlInt(uintptr(fd), unix.F_GET_SEALS, 0)
	return err == nil && seals&sealed == sealed && unix.Fstat(fd, &info) == nil && info.Size == int64(tableSize)
}

// Find picks a mount from descriptors in any order. It has -1 for one that is missing.
func Find(fds []int) (m Mount, others []int) {
	m = Mount{-1, -1}
	for _, fd := range fds {
		switch {
		case m.Device < 0 && isDevice(fd):
			m.Device = fd
		case m.Table < 0 && isTable(fd):
			m.Table = fd
		default:
			others = append(others, fd)
		}
	}
	return m, others
}

// mapTable trusts nothing about descriptors that another user has sent.
func (m Mount) mapTable() (_ *table, unmap func(), _ error) {
	if !isDevice(m.Device) || !isTable(m.Table) {
		return nil, nil, errNoMount
	}
	mapped, err := unix.Mmap(m.Table, 0, tableSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, os.NewSyscallError("mmap", err)
	}
	unmap = func() { _ = unix.Munmap(mapped) } // it is mapped
	t := (*table)(unsafe.Pointer(&mapped[0]))
	if t.version != tableVersion {
		unmap()
		return nil, nil, errNoMount
	}
	return t, unmap, nil
}

func bytesOf[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
