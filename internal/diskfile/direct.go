package diskfile

import (
	"bytes"
	"slices"
	"sync"
)

// directWrites are the writes with O_DIRECT that the node may have made, and whose pages the kernel has yet to drop.
// Such a page may have been read before the write. If a mapping then stores to it, its write-back would bring the old bytes back.
// The zero value is empty.
type directWrites struct {
	mu    sync.Mutex
	begun uint64
	all   []directWrite // in the order of number
}

type directWrite struct {
	number, id, off uint64
	data            []byte
}

// begin comes before the node gets the write, and borrows the data until keep or end.
func (d *directWrites) begin(id, off uint64, data []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.begun++
	d.all = append(d.all, directWrite{d.begun, id, off, data})
}

// keep gives the caller its data back.
func (d *directWrites) keep(id uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, w := range d.all {
		if w.id == id {
			d.all[i].data = bytes.Clone(w.data)
		}
	}
}

func (d *directWrites) end(id uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all = slices.DeleteFunc(d.all, func(w directWrite) bool { return w.id == id })
}

// writeBack sends mapped pages with the bytes of every direct write that overlaps them. If another begins meanwhile, it sends them again.
// That write cannot end first, since its drop waits for the write-back.
func (d *directWrites) writeBack(off uint64, pages []byte, send func() error) error {
	for seen, first := uint64(0), true; d.patch(off, pages, &seen) || first; first = false {
		if err := send(); err != nil {
			return err
		}
	}
	return nil
}

// patch copies in the writes that have begun since seen, and advances that.
func (d *directWrites) patch(off uint64, pages []byte, seen *uint64) (changed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, w := range d.all {
		from, to := max(off, w.off), min(off+uint64(len(pages)), w.off+uint64(len(w.data)))
		if w.number > *seen && from < to {
			copy(pages[from-off:to-off], w.data[from-w.off:])
			changed = true
		}
	}
	*seen = d.begun
	return changed
}
