package overlay

import (
	"errors"
	"fmt"
	"io"
	"sort"
	"sync"
	"sync/atomic"

	"swarmboot/internal/vfs"
)

const segmentName = "%016x.log"

// segment is one file of the log. It holds whole records, from log position start.
type segment struct {
	file    vfs.File
	start   int64
	end     int64       // where its records end; grows only in the last segment, under both of Disk's locks
	dropped atomic.Bool // compaction has moved its data and closed the file
}

func (s *segment) name() string { return fmt.Sprintf(segmentName, s.start) }

// segments are in log order. A Disk's list is replaced, never changed in place.
type segments []*segment

// holding returns the last segment that starts at or before pos, which must exist.
func (list segments) holding(pos int64) *segment {
	return list[sort.Search(len(list), func(i int) bool { return list[i].start > pos })-1]
}

// readAt fills p from log position pos. A file that is too short gives ErrDamaged.
func (s *segment) readAt(p []byte, pos int64) error {
	_, err := s.file.ReadAt(p, pos-s.start)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s is cut short", ErrDamaged, s.name())
	}
	return err
}

var errWouldWait = errors.New("the data is not in memory")

var chunkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// readExtent fills p with e's data, after checking every chunk that it touches.
func (s *segment) readExtent(p []byte, e extent, salt salt, wait bool) error {
	first, skip := int64(e.skip/chunkSize), int(e.skip%chunkSize)
	chunks := int64(skip+len(p)+chunkSize-1) / chunkSize
	pos := e.body + first*chunkStride
	size := min(chunks*chunkStride, e.body+bodySize(int64(e.size))-pos)

	buf := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(buf)
	if int64(cap(*buf)) < size {
		*buf = make([]byte, size)
	}
	stored := (*buf)[:size]
	if wait {
		if err := s.readAt(stored, pos); err != nil {
			return err
		}
	} else if !s.file.TryReadAt(stored, pos-s.start) {
		return errWouldWait
	}
	if _, ok := salt.checkChunks(stored, pos); !ok {
		return fmt.Errorf("%w: wrong checksum in %s, for disk offset %d", ErrDamaged, s.name(), e.off)
	}
	for at := 0; len(p) > 0; at, skip = at+chunkStride, 0 {
		p = p[copy(p, stored[at+skip:min(at+chunkSize, len(stored))]):]
	}
	return nil
}
