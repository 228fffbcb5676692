package records

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const watermarkSize = 8

// WatermarkPrefix begins the path of each watermark of a data folder, in a folder such as SharedMemory.
func WatermarkPrefix(folder, data string) string {
	return filepath.Join(folder, fmt.Sprintf("swarmboot-v1-%.8x-", sha256.Sum256([]byte(data))))
}

// Watermark is a number that lies in a file in memory. It outlasts the node, and does not go back with the data folder.
type Watermark struct {
	Position *atomic.Int64 // valid until Close
	mapped   []byte
}

// OpenWatermark finds a watermark, or makes one at 0. Other users can write to its folder, so the owner counts.
func OpenWatermark(path string) (Watermark, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return Watermark{}, err
	}
	defer file.Close()
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil || int(stat.Uid) != os.Geteuid() || stat.Nlink != 1 {
		return Watermark{}, errors.Join(fmt.Errorf("%s is not the node's own", path), err)
	}
	if stat.Size < watermarkSize { // a store into a page that was never written would crash the node if the folder were full
		if _, err := file.Write(make([]byte, watermarkSize)); err != nil {
			return Watermark{}, err
		}
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, watermarkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return Watermark{}, os.NewSyscallError("mmap", err)
	}
	return Watermark{(*atomic.Int64)(unsafe.Pointer(&mapped[0])), mapped}, nil
}

// Close leaves the file. It can be repeated, and called on the zero value.
func (w *Watermark) Close() {
	if w.mapped != nil {
		_ = unix.Munmap(w.mapped) // it fails only for what is not mapped
		w.mapped = nil
	}
}
