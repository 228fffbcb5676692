package diskfile

import (
	"os"
	"sync"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
)

// directWrites knows which sectors have been written with O_DIRECT since the kernel last filled their page. The kernel may have read that page
// during the write. If a mapping has then stored to it, its write-back has old bytes in those sectors, and must leave them out.
// A drop is not enough, since before Linux 6.16 a write-back outlasts its page. No kernel fills a page that is being written back.
// See journal/how-a-file-ends.md. The zero value is empty.
type directWrites struct {
	writingBack sync.RWMutex // shared by write-backs, from their look at the sectors to the node's answer

	mu       sync.Mutex
	underWay map[uint64]span // by the kernel's ID
	made     roaring64.Bitmap
}

func (s span) sectors() (first, end uint64) {
	return s.off / sector, (s.off + s.length + sector - 1) / sector
}

// begin comes before the node gets a write, and can be repeated. If it reports false, awaitWriteBacks must follow.
func (d *directWrites) begin(id uint64, s span) (ready bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.underWay == nil {
		d.underWay = map[uint64]span{}
	}
	d.underWay[id] = s
	ready = d.writingBack.TryLock()
	if ready {
		d.writingBack.Unlock()
	}
	return ready
}

// awaitWriteBacks returns once no write-back that knows nothing of the begun writes can overtake them.
func (d *directWrites) awaitWriteBacks() {
	d.writingBack.Lock()
	defer d.writingBack.Unlock()
}

// end takes any request that has been answered by the node. If the file has pages, those of a direct write must be dropped after this.
func (d *directWrites) end(id uint64, pagesExist bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s, begun := d.underWay[id]; begun && pagesExist {
		d.made.AddRange(s.sectors())
	}
	delete(d.underWay, id)
}

// noteFill takes each read or write through the kernel's cache, after which a mapping can store to those pages.
func (d *directWrites) noteFill(s span) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if page := uint64(os.Getpagesize()); !d.made.IsEmpty() {
		d.made.RemoveRange(s.off/page*page/sector, (s.off+s.length+page-1)/page*page/sector)
	}
}

// writeBack writes the parts of some mapped pages that are not stale.
func (d *directWrites) writeBack(pages []byte, off uint64, write func(part []byte, off uint64) error) error {
	d.writingBack.RLock()
	defer d.writingBack.RUnlock()
	whole := span{off, uint64(len(pages))}
	_, end := whole.sectors()
	from := off
	for _, stale := range append(d.staleSectors(whole), end) {
		if to := min(stale*sector, off+whole.length); from < to {
			if err := write(pages[from-off:to-off], from); err != nil {
				return err
			}
		}
		from = (stale + 1) * sector
	}
	return nil
}

func (d *directWrites) staleSectors(s span) []uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	var stale, asked roaring64.Bitmap
	asked.AddRange(s.sectors())
	for _, write := range d.underWay {
		stale.AddRange(write.sectors())
	}
	stale.Or(roaring64.And(&d.made, &asked))
	stale.And(&asked)
	return stale.ToArray()
}
