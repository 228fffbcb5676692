package records

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"swarmboot/internal/node/mounts"
	"swarmboot/internal/platform/process"
)

const watermarkSize = 8

// WatermarkPrefix begins the path of each watermark of a data folder, in a folder such as SharedMemory.
func WatermarkPrefix(folder, data string) string {
	return filepath.Join(folder, fmt.Sprintf("swarmboot-v1-%.8x-", sha256.Sum256([]byte(data))))
}

// Watermark is a number that lies in a file in memory. It outlasts the node, and does not go back with the data folder.
type Watermark struct {
	Position *atomic.Int64 // valid until Close
	Found    Guests        // as they were noted before it was opened

	path   string
	mu     sync.Mutex
	mapped []byte
}

// Guests follow the number in a watermark's file. They say who counts on it, since the clients' markers go back with their folder.
type Guests struct {
	Socket  string         `json:"socket"` // as in the record; "" if the disk has not been served with this watermark
	Clients []process.ID   `json:"clients,omitempty"`
	Fence   process.Moment `json:"fence,omitzero"` // as in the stamp
	// Lapse is when the disk was last opened with writes missing, or as a copy for which the number could not vouch.
	Lapse process.Moment `json:"lapse,omitzero"`
	// Mounts repeats those that are noted in the folder.
	Mounts []mounts.Mount `json:"mounts,omitempty"`
}

// openOwn opens a file in a folder to which other users can write, so its owner counts.
func openOwn(path string, flag int) (_ *os.File, size int64, _ error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW|flag, 0o600)
	if err != nil {
		return nil, 0, err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil || int(stat.Uid) != os.Geteuid() || stat.Nlink != 1 {
		return nil, 0, errors.Join(fmt.Errorf("%s is not the node's own", path), err, file.Close())
	}
	return file, stat.Size, nil
}

// OpenWatermark finds a watermark, or makes one at 0.
func OpenWatermark(path string) (*Watermark, error) {
	file, size, err := openOwn(path, os.O_CREATE)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if size < watermarkSize { // a store into a page that was never written would crash the node if the folder were full
		if _, err := file.Write(make([]byte, watermarkSize)); err != nil {
			return nil, err
		}
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, watermarkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	w := &Watermark{Position: (*atomic.Int64)(unsafe.Pointer(&mapped[0])), path: path, mapped: mapped}
	_ = json.NewDecoder(io.NewSectionReader(file, watermarkSize, size)).Decode(&w.Found) // a new file has none
	return w, nil
}

// Note replaces the guests. It asks for them under a lock, so the latest are written last. It does nothing unless the watermark is open.
func (w *Watermark) Note(guests func() Guests) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mapped == nil {
		return nil
	}
	text, err := json.Marshal(guests())
	if err != nil {
		return err
	}
	file, _, err := openOwn(w.path, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(text, watermarkSize) // what is left of a longer text is never read
	return errors.Join(err, file.Close())
}

// Close leaves the file. It can be repeated, and called on the zero value.
func (w *Watermark) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mapped != nil {
		_ = unix.Munmap(w.mapped) // it fails only for what is not mapped
		w.mapped = nil
	}
}
