package publish

import "sort"

// A mappedDisk is an image whose data lies uncompressed in one file, and is read there.
type mappedDisk struct {
	file *rawFile
	size int64
	runs []mappedRun // in the disk's order; the rest of the disk is zeros
}

// A mappedRun is a range of a disk, and where it starts in the file.
type mappedRun struct{ start, end, inFile int64 }

func (m *mappedDisk) runsAfter(off int64) []mappedRun {
	return m.runs[sort.Search(len(m.runs), func(i int) bool { return m.runs[i].end > off }):]
}

func (m *mappedDisk) read(p []byte, off int64) error {
	done, end := off, off+int64(len(p))
	for _, run := range m.runsAfter(off) {
		if run.start >= end {
			break
		}
		from, to := max(done, run.start), min(end, run.end)
		clear(p[done-off : from-off])
		if err := m.file.read(p[from-off:to-off], run.inFile+from-run.start); err != nil {
			return err
		}
		done = to
	}
	clear(p[done-off:])
	return nil
}

func (m *mappedDisk) nextData(off int64) int64 {
	if runs := m.runsAfter(off); len(runs) > 0 {
		return max(off, runs[0].start)
	}
	return m.size
}

// fitsFile reports whether the file is large enough to hold each run once. A bomb names the same bytes many times.
func (m *mappedDisk) fitsFile() bool {
	var total int64
	for _, run := range m.runs {
		length := run.end - run.start
		total += length
		if run.inFile < 0 || run.inFile > m.file.size-length {
			return false
		}
	}
	return total <= m.file.size
}
