package overlay

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// extent is a range of the guest's disk, [off, end), that the overlay covers.
type extent struct {
	off, end int64
	body     int64  // the log position of its record's body; 0 for a zeroed range
	skip     uint32 // bytes of the record's data that come before off
	size     uint32 // bytes of data in the whole record
}

func (e extent) zero() bool    { return e.body == 0 }
func (e extent) length() int64 { return e.end - e.off }

// clip returns the part of e within [off, end), which must overlap it.
func (e extent) clip(off, end int64) extent {
	if off > e.off {
		if !e.zero() {
			e.skip += uint32(off - e.off)
		}
		e.off = off
	}
	e.end = min(e.end, end)
	return e
}

// cost is the room that e needs in the log as a record of its own.
func (e extent) cost() int64 {
	if e.zero() {
		return 0
	}
	return headerSize + bodySize(e.length())
}

// extentSize is the length of an extent in a checkpoint or a spilled page, and in memory.
const extentSize = 32

func (e extent) appendTo(p []byte) []byte {
	p = le.AppendUint64(le.AppendUint64(p, uint64(e.off)), uint64(e.end))
	return le.AppendUint32(le.AppendUint32(le.AppendUint64(p, uint64(e.body)), e.skip), e.size)
}

func parseExtent(p []byte) extent {
	return extent{
		off: int64(le.Uint64(p)), end: int64(le.Uint64(p[8:])),
		body: int64(le.Uint64(p[16:])), skip: le.Uint32(p[24:]), size: le.Uint32(p[28:]),
	}
}

// overlapping returns the bounds of those sorted extents that overlap [off, end).
func overlapping(extents []extent, off, end int64) (from, to int) {
	from = sort.Search(len(extents), func(i int) bool { return extents[i].end > off })
	for to = from; to < len(extents) && extents[to].off < end; {
		to++
	}
	return from, to
}

// appendWithin appends the parts of sorted extents that lie within [off, end).
func appendWithin(dst, extents []extent, off, end int64) []extent {
	from, to := overlapping(extents, off, end)
	for _, e := range extents[from:to] {
		dst = append(dst, e.clip(off, end))
	}
	return dst
}

const (
	pageSlots   = 256 // 8 KiB, since a write to a map that has spilled reads one page and writes another
	pageSize    = pageSlots * extentSize
	pageExtents = pageSlots - 2 // a write can add two before the page is split
)

var pageBuffers = sync.Pool{New: func() any { return new([pageSlots]extent) }}

func newPageBuffer() []extent            { return pageBuffers.Get().(*[pageSlots]extent)[:0] }
func recyclePageBuffer(extents []extent) { pageBuffers.Put((*[pageSlots]extent)(extents[:pageSlots])) }

// page holds the extents of one stretch of the disk, in order, in memory or in the spill file.
type page struct {
	extents []extent // nil while spilled
	count   int
	live    int64  // the sum of the extents' costs
	slot    int    // its place in the spill file, from 1; 0 if it has never been spilled
	sum     uint32 // of the spilled bytes
	version uint32 // grows before the spilled bytes may change
}

// extentMap says where the newest bytes of each range are. Its extents never overlap.
// It does no I/O: spill.go moves pages in and out of memory.
type extentMap struct {
	starts    []int64 // pages[i] covers the disk from starts[i] to the next start
	pages     []*page
	resident  []*page // in the order in which they came into memory
	freeSlots []int   // of discarded pages
	capacity  int     // extents in a page
	count     int
	live      int64
	hostPages *atomic.Int64 // counts this map's pages too
}

func newExtentMap(capacity int, hostPages *atomic.Int64) extentMap {
	m := extentMap{capacity: capacity, hostPages: hostPages}
	m.addPage(0, 0)
	return m
}

// pageAt returns the index of the page that covers off.
func (m *extentMap) pageAt(off int64) int {
	i, exact := slices.BinarySearch(m.starts, off)
	if exact {
		return i
	}
	return i - 1
}

// pagesToChange returns the first and the last page that putting [off, end) changes.
// A range that continues a page joins it, so that overwriting and zeroing merge pages.
func (m *extentMap) pagesToChange(off, end int64) (first, last int) {
	return m.pageAt(max(0, off-1)), m.pageAt(end - 1)
}

// put lays e over whatever was there. Both pagesToChange must be in memory.
func (m *extentMap) put(e extent) {
	first, last := m.pagesToChange(e.off, e.end)
	if last > first {
		m.cut(m.pages[last], e.off, e.end)
		m.starts[last] = e.end
		if m.pages[last].count == 0 {
			last++
		}
		m.discard(first+1, last)
	}
	p := m.pages[first]
	from := m.cut(p, e.off, e.end)
	to := from
	if e.zero() { // zeroed ranges that touch become one
		if from > 0 && p.extents[from-1].zero() && p.extents[from-1].end == e.off {
			from--
			e.off = p.extents[from].off
		}
		if to < p.count && p.extents[to].zero() && p.extents[to].off == e.end {
			e.end = p.extents[to].end
			to++
		}
	}
	m.replace(p, from, to, e)
	if p.count > m.capacity {
		upper := p.extents[p.count/2:]
		m.replace(m.addPage(first+1, upper[0].off), 0, 0, upper...)
		m.replace(p, p.count/2, p.count)
	}
}

// push adds an extent that lies after all others, and reports whether it started a page.
// The last page must be in memory.
func (m *extentMap) push(e extent) (started bool) {
	p := m.pages[len(m.pages)-1]
	started = p.count >= m.capacity*7/8
	if started {
		p = m.addPage(len(m.pages), e.off)
	}
	m.replace(p, p.count, p.count, e)
	return started
}

// cut takes [off, end) out of p, and returns the index of the gap.
func (m *extentMap) cut(p *page, off, end int64) (gap int) {
	from, to := overlapping(p.extents, off, end)
	if from == to {
		return from
	}
	gap = from
	rest := make([]extent, 0, 2)
	if left := p.extents[from]; left.off < off {
		rest, gap = append(rest, left.clip(left.off, off)), from+1
	}
	if right := p.extents[to-1]; right.end > end {
		rest = append(rest, right.clip(end, right.end))
	}
	m.replace(p, from, to, rest...)
	return gap
}

func (m *extentMap) replace(p *page, from, to int, with ...extent) {
	var gain int64
	for _, e := range with {
		gain += e.cost()
	}
	for _, e := range p.extents[from:to] {
		gain -= e.cost()
	}
	p.extents = slices.Replace(p.extents, from, to, with...)
	m.count, m.live = m.count+len(p.extents)-p.count, m.live+gain
	p.count, p.live = len(p.extents), p.live+gain
}

func (m *extentMap) addPage(index int, start int64) *page {
	p := &page{extents: newPageBuffer()}
	m.starts, m.pages = slices.Insert(m.starts, index, start), slices.Insert(m.pages, index, p)
	m.resident = append(m.resident, p)
	m.hostPages.Add(1)
	return p
}

// discard removes pages[from:to].
func (m *extentMap) discard(from, to int) {
	if from == to {
		return
	}
	for _, p := range m.pages[from:to] {
		m.count, m.live = m.count-p.count, m.live-p.live
		p.extents = nil
		p.version++
		if p.slot > 0 {
			m.freeSlots = append(m.freeSlots, p.slot)
		}
	}
	m.starts, m.pages = slices.Delete(m.starts, from, to), slices.Delete(m.pages, from, to)
	m.resident = slices.DeleteFunc(m.resident, func(p *page) bool { return p.extents == nil })
	m.hostPages.Add(int64(from - to))
}
