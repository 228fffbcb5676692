package diskfile

import (
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// pin keeps a file's file system in the kernel from its first open until the server has heard of its last close.
// Otherwise an unmount could overtake the news of that close, and the server would see the same as when the file is forced from its guest.
// Where pinning fails, such an unmount counts as forced. See journal/how-a-file-ends.md.
type pin struct {
	path, device string // both "" for a file that needs no pin

	mu    sync.Mutex
	opens int64
	held  *os.File
}

func newPin(f File) *pin {
	if f.ReadOnly {
		return new(pin)
	}
	return &pin{path: f.Path, device: deviceAt(f.Path)}
}

func (p *pin) countOpens(change int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.opens += change
	if p.opens > 0 && p.held == nil && p.device != "" {
		p.held = p.take()
	} else if p.opens == 0 {
		p.release()
	}
}

// end is for a file that gets no more requests.
func (p *pin) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.device = ""
	p.release()
}

// release needs p.mu.
func (p *pin) release() {
	_ = p.held.Close() // it may be nil
	p.held = nil
}

// take sends the file no request. Root holds a private copy of the mount. Anyone else holds the mount itself, which is busy meanwhile.
func (p *pin) take() *os.File {
	flags := uint(unix.OPEN_TREE_CLOEXEC | unix.AT_SYMLINK_NOFOLLOW)
	if os.Geteuid() == 0 {
		flags |= unix.OPEN_TREE_CLONE
	}
	fd, err := unix.OpenTree(unix.AT_FDCWD, p.path, flags)
	if err != nil {
		return nil
	}
	var found unix.Statx_t
	err = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &found)
	if err != nil || fmt.Sprint(found.Dev_major, ":", found.Dev_minor) != p.device { // the path has lost the file
		_ = unix.Close(fd)
		return nil
	}
	return os.NewFile(uintptr(fd), p.path)
}
