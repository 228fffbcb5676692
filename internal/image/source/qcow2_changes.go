package source

import (
	"errors"
	"sort"

	"swarmboot/internal/image/index"
)

// ownRanges returns where an overlay does not show its backing file, in order.
func (q *qcow2Disk) ownRanges() (own []index.Range, _ error) {
	for off := int64(0); off < q.size; off += q.tableSpan() {
		extents, err := q.extents(off, q.size)
		if err != nil {
			return nil, err
		}
		for _, e := range extents {
			if e.kind != inBacking {
				own = appendRange(own, e.off, e.off+e.length)
			}
		}
	}
	return own, nil
}

// differences returns where the disks of two images with the same backing disk may differ.
// inFiles says where their files may differ, in order.
func (q *qcow2Disk) differences(other *qcow2Disk, inFiles []index.Range) (changed []index.Range, _ error) {
	if q.cluster != other.cluster || q.entryBytes != other.entryBytes || q.zstd != other.zstd {
		return nil, errors.New("the images have different layouts")
	}
	size := min(q.size, other.size)
	for off := int64(0); off < size; {
		ours, err := q.extents(off, size)
		if err != nil {
			return nil, err
		}
		theirs, err := other.extents(off, size)
		if err != nil {
			return nil, err
		}
		for len(ours) > 0 {
			a, b := ours[0], theirs[0]
			end := min(a.off+a.length, b.off+b.length)
			changed = appendDifferences(changed, a, b, off, end, inFiles)
			if end == a.off+a.length {
				ours = ours[1:]
			}
			if end == b.off+b.length {
				theirs = theirs[1:]
			}
			off = end
		}
	}
	return append(changed, Resized(q.size, other.size)...), nil
}

// appendDifferences compares a range of the disk that lies within an extent of each image.
func appendDifferences(changed []index.Range, a, b extent, from, to int64, inFiles []index.Range) []index.Range {
	shift := a.at - a.off
	switch {
	case a.kind != b.kind,
		a.kind == inFile && shift != b.at-b.off,
		a.kind == compressed && (a != b || len(overlapping(inFiles, a.at, a.at+a.packed)) > 0):
		return appendRange(changed, from, to)
	case a.kind == inFile:
		for _, r := range overlapping(inFiles, from+shift, to+shift) {
			changed = appendRange(changed, max(from, r.Offset-shift), min(to, r.End()-shift))
		}
	}
	return changed
}

// overlapping takes ranges that are in order and disjoint.
func overlapping(list []index.Range, from, to int64) []index.Range {
	list = list[sort.Search(len(list), func(i int) bool { return list[i].End() > from }):]
	return list[:sort.Search(len(list), func(i int) bool { return list[i].Offset >= to })]
}
