package overlay

import "github.com/tidwall/btree"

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

// extentMap says where the newest bytes of each range are. Its extents never overlap.
type extentMap struct {
	byEnd *btree.Map[int64, extent]
	live  int64 // the sum of the extents' costs
}

func newExtentMap() extentMap { return extentMap{byEnd: new(btree.Map[int64, extent])} }

func (m *extentMap) count() int { return m.byEnd.Len() }

// snapshot returns a copy at no cost. It counts as a change of m.
func (m *extentMap) snapshot() extentMap { return extentMap{m.byEnd.Copy(), m.live} }

func (m *extentMap) all(yield func(extent) bool) {
	m.byEnd.Scan(func(_ int64, e extent) bool { return yield(e) })
}

// find appends the parts of extents within [off, end), until dst holds limit of them.
func (m *extentMap) find(dst []extent, off, end int64, limit int) []extent {
	m.byEnd.Ascend(off+1, func(_ int64, e extent) bool {
		if e.off >= end || off == end {
			return false
		}
		dst = append(dst, e.clip(off, end))
		return len(dst) < limit
	})
	return dst
}

// after returns the first extent that ends after off.
func (m *extentMap) after(off int64) (first extent, found bool) {
	m.byEnd.Ascend(off+1, func(_ int64, e extent) bool {
		first, found = e, true
		return false
	})
	return first, found
}

// put lays e over whatever was there. Zeroed ranges that touch become one.
func (m *extentMap) put(e extent) {
	if e.zero() {
		if left, ok := m.after(e.off - 1); ok && left.zero() {
			e.off = min(e.off, left.off)
		}
		if right, ok := m.after(e.end); ok && right.zero() && right.off <= e.end {
			e.end = right.end
		}
	}
	for old, ok := m.after(e.off); ok && old.off < e.end; old, ok = m.after(e.off) {
		m.byEnd.Delete(old.end)
		m.live -= old.cost()
		if old.off < e.off {
			m.insert(old.clip(old.off, e.off))
		}
		if old.end > e.end {
			m.insert(old.clip(e.end, old.end))
		}
	}
	m.insert(e)
}

func (m *extentMap) insert(e extent) {
	m.byEnd.Set(e.end, e)
	m.live += e.cost()
}
