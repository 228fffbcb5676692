package diskfile

import (
	"os"
	"sync"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
)

// refills finds the buffered writes that the kernel's cache may have missed. The kernel copies such a write into its page before it sends it.
// The end of an asynchronous direct write can drop that page in between, and a reader can then fill a new one with the old bytes.
//
// A file's lock keeps a buffered write apart from every other, and from the start of each direct write. So only a page that has been
// read since the last of those can be such a new one. See journal/how-a-file-ends.md. The zero value is empty.
type refills struct {
	mu       sync.Mutex
	exposed  roaring64.Bitmap // the pages that have had a direct write; nothing says when the kernel has finished with one
	refilled roaring64.Bitmap // those of them that have been read since the last write
}

func (s span) pages() *roaring64.Bitmap {
	size, pages := uint64(os.Getpagesize()), roaring64.New()
	pages.AddRange(s.off/size, (s.end()+size-1)/size)
	return pages
}

// noteDirectWrite takes each direct write as it arrives.
func (r *refills) noteDirectWrite(s span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.exposed.Or(s.pages())
	r.refilled.Clear()
}

// noteRead takes each read through the kernel's cache as it arrives.
func (r *refills) noteRead(s span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.exposed.IsEmpty() {
		r.refilled.Or(roaring64.And(&r.exposed, s.pages()))
	}
}

// isExposed reports whether a buffered write can lose one of its pages.
func (r *refills) isExposed(s span) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.exposed.IsEmpty() && r.exposed.Intersects(s.pages())
}

// endWrite takes each buffered write that the node has answered, and reports whether the cache may lack it.
func (r *refills) endWrite(s span) (missed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	missed = !r.refilled.IsEmpty() && r.refilled.Intersects(s.pages())
	r.refilled.Clear()
	return missed
}
