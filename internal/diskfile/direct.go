package diskfile

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
)

// directWrites knows which bytes have been zeroed, or written with O_DIRECT, since the kernel last filled them. The kernel may have had their page
// during the change. If a mapping has then stored to it, its write-back has old bytes in that range, and must leave them out.
// A drop is not enough, since before Linux 6.16 a write-back outlasts its page. No kernel fills a page that is being written back.
// See journal/how-a-file-ends.md. The zero value is empty.
type directWrites struct {
	writingBack sync.RWMutex // shared by write-backs, from their look at the sectors to the node's answer

	mu       sync.Mutex
	underWay map[uint64]span // by the kernel's ID
	sectors  roaring64.Bitmap
	bytes    roaring64.Bitmap // of sectors that were zeroed in part
}

func (s span) end() uint64 { return s.off + s.length }

func (s span) overlaps(other span) bool { return s.off < other.end() && other.off < s.end() }

// wholeSectors may end before it begins.
func (s span) wholeSectors() (first, end uint64) {
	return (s.off + sector - 1) / sector, s.end() / sector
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

// end takes any request that has been answered by the node. If pagesGo, the request's pages must be dropped before it is answered.
func (d *directWrites) end(id uint64, pagesGo bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s, begun := d.underWay[id]; begun && pagesGo {
		first, end := s.wholeSectors()
		d.sectors.AddRange(first, end)
		d.bytes.AddRange(s.off, min(first*sector, s.end()))
		d.bytes.AddRange(max(end*sector, s.off), s.end())
	}
	delete(d.underWay, id)
}

// noteFill takes each read or write through the kernel's cache. A write to a part of a page leaves the rest as stale as it was.
func (d *directWrites) noteFill(s span) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sectors.RemoveRange(s.wholeSectors())
	d.bytes.RemoveRange(s.off, s.end())
}

// writeBack writes the parts of some mapped pages that are not stale.
func (d *directWrites) writeBack(pages []byte, off uint64, write func(part []byte, off uint64) error) error {
	d.writingBack.RLock()
	defer d.writingBack.RUnlock()
	whole := span{off, uint64(len(pages))}
	from := off
	for _, stale := range append(d.staleParts(whole), span{off: whole.end()}) {
		if to := min(stale.off, whole.end()); from < to {
			if err := write(pages[from-off:to-off], from); err != nil {
				return err
			}
		}
		from = max(from, stale.end())
	}
	return nil
}

// staleParts are in order. They may overlap, and lie outside s.
func (d *directWrites) staleParts(s span) []span {
	d.mu.Lock()
	defer d.mu.Unlock()
	parts := slices.Collect(maps.Values(d.underWay))
	for unit, set := range map[uint64]*roaring64.Bitmap{sector: &d.sectors, 1: &d.bytes} {
		var asked roaring64.Bitmap
		asked.AddRange(s.off/unit, (s.end()+unit-1)/unit)
		for _, n := range roaring64.And(set, &asked).ToArray() {
			parts = append(parts, span{n * unit, unit})
		}
	}
	slices.SortFunc(parts, func(a, b span) int { return cmp.Compare(a.off, b.off) })
	return parts
}
