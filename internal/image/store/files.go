package store

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"swarmboot/internal/platform/vfs"
)

// A pack is one file in the packs folder.
type pack struct {
	number     uint32
	name, path string
	layout
	modified time.Time     // under Store.refreshing: the file's, just before its table was last read
	stamp    atomic.Uint64 // see stampOf
	rowsAt   sync.Map      // for some damaged locations, the numbers of their rows

	mu      sync.RWMutex // read-locked while file is in use; TryRead does not wait for it
	file    vfs.File     // nil while closed
	direct  *vfs.Direct  // the same file; nil also if it cannot be read in that way
	serving atomic.Bool  // TryRead has used file
}

// openFor is how long a pack stays open, so that descriptors follow the load and not the store's size.
const openFor = 10 * time.Second

func openFileLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for an unknown resource
	return int(max(leastOpenFiles, min(maxOpenFiles, limit.Cur/16)))
}

// openFiles keeps the most recently opened packs open.
type openFiles struct {
	limit int

	mu    sync.Mutex // guards queue
	queue []*pack    // includes every open pack, oldest first
}

func (o *openFiles) read(disk vfs.FS, p *pack, at location, buf []byte) ([]byte, error) {
	buf = slices.Grow(buf[:0], int(at.size))[:at.size]
	p.mu.RLock()
	if p.file != nil {
		defer p.mu.RUnlock()
		_, err := p.file.ReadAt(buf, int64(at.offset))
		return buf, err
	}
	p.mu.RUnlock()

	file, err := disk.OpenFile(p.path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	_, err = file.ReadAt(buf, int64(at.offset))
	p.swap(file)
	p.closeLater(file)
	oldest := o.admit(p)
	if oldest != nil {
		oldest.swap(nil)
	}
	return buf, err
}

// admit queues a pack that was just opened, and returns one to close if there are too many.
func (o *openFiles) admit(p *pack) (oldest *pack) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !slices.Contains(o.queue, p) {
		o.queue = append(o.queue, p)
	}
	if len(o.queue) > o.limit {
		oldest, o.queue = o.queue[0], o.queue[1:]
	}
	return oldest
}

func (o *openFiles) closeAll() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range o.queue {
		p.swap(nil)
	}
	o.queue = nil
}

// swap replaces the pack's open file.
func (p *pack) swap(file vfs.File) {
	direct := vfs.OpenDirect(file)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.close()
	p.file, p.direct = file, direct
	p.serving.Store(false)
}

// close needs mu.
func (p *pack) close() {
	if p.file != nil {
		p.file.Close() // read only
	}
	if p.direct != nil {
		p.direct.Close()
	}
	p.file, p.direct = nil, nil
}

// closeLater closes file after openFor, at a moment when no read would have to wait for that.
func (p *pack) closeLater(file vfs.File) {
	time.AfterFunc(openFor, func() {
		if !p.mu.TryLock() {
			p.closeLater(file)
			return
		}
		defer p.mu.Unlock()
		if p.file == file {
			p.close()
		}
	})
}
