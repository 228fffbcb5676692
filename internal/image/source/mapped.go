package source

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// A mappedDisk is an image whose data lies uncompressed in one file, and is read there.
type mappedDisk struct {
	file *rawFile
	size int64
	runs []mappedRun // in the disk's order; the rest of the disk is zeros
}

// A mappedRun is a range of a disk, and where it starts in the file.
type mappedRun struct{ start, end, inFile int64 }

func (r mappedRun) length() int64 { return r.end - r.start }

func (m *mappedDisk) runsAfter(off int64) []mappedRun {
	return m.runs[sort.Search(len(m.runs), func(i int) bool { return m.runs[i].end > off }):]
}

func (m *mappedDisk) Read(p []byte, off int64) error {
	done, end := off, off+int64(len(p))
	for _, run := range m.runsAfter(off) {
		if run.start >= end {
			break
		}
		from, to := max(done, run.start), min(end, run.end)
		clear(p[done-off : from-off])
		if err := m.file.Read(p[from-off:to-off], run.inFile+from-run.start); err != nil {
			return err
		}
		done = to
	}
	clear(p[done-off:])
	return nil
}

func (m *mappedDisk) NextData(off int64) int64 {
	if runs := m.runsAfter(off); len(runs) > 0 {
		return max(off, runs[0].start)
	}
	return m.size
}

// fitsFile reports whether each run has a place of its own in the file. A bomb names the same bytes many times.
func (m *mappedDisk) fitsFile() bool {
	var end int64
	for _, run := range slices.SortedFunc(slices.Values(m.runs), func(a, b mappedRun) int { return cmp.Compare(a.inFile, b.inFile) }) {
		if run.inFile < end || run.inFile > m.file.size-run.length() {
			return false
		}
		end = run.inFile + run.length()
	}
	return true
}

// check says why the runs do not fit the file.
func (m *mappedDisk) check() error {
	if m.fitsFile() {
		return nil
	}
	for _, run := range m.runs {
		if err := m.file.reaches(run.inFile + run.length()); err != nil {
			return err
		}
	}
	return fmt.Errorf("%s maps the same bytes into its disk more than once, so it is damaged or a decompression bomb", m.file.name)
}
