package source

import (
	"cmp"
	"slices"

	"swarmboot/internal/image/index"
)

// SortRanges returns the union of some ranges, up to an offset, in order.
func SortRanges(list []index.Range, end int64) (sorted []index.Range) {
	for _, r := range slices.SortedFunc(slices.Values(list), func(a, b index.Range) int { return cmp.Compare(a.Offset, b.Offset) }) {
		sorted = appendRange(sorted, r.Offset, min(r.End(), end))
	}
	return sorted
}

// appendRange adds a range that starts no earlier than the last, and joins the two if they touch. It ignores an empty one.
func appendRange(list []index.Range, from, to int64) []index.Range {
	last := len(list) - 1
	switch {
	case from >= to:
	case last >= 0 && from <= list[last].End():
		list[last].Length = max(list[last].End(), to) - list[last].Offset
	default:
		list = append(list, index.Range{Offset: from, Length: to - from})
	}
	return list
}

// Resized returns what differs between two disks because of their sizes. That includes the shorter one's last byte,
// since an image's end closes its last piece.
func Resized(size, other int64) []index.Range {
	if size == other {
		return nil
	}
	return appendRange(nil, max(0, min(size, other)-1), index.MaxSize)
}
