package overlay

import (
	"fmt"
	"sort"
	"sync"
	"sync/atomic"

	"swarmboot/internal/platform/vfs"
)

const segmentName = "%016x.log"

// segment is one file of the log. It holds whole records, from log position start.
type segment struct {
	file       atomic.Pointer[vfs.File] // nil while closed; set under openFiles.mu
	start      int64
	end        int64       // where its records end; grows only in the last segment, under Disk.appending and Disk.mu
	dropped    atomic.Bool // compaction has moved its data, and is removing the file
	unreadable bool        // compaction has logged that it cannot move all of its data; changed under Disk.maintaining
}

func (s *segment) name() string { return fmt.Sprintf(segmentName, s.start) }

// unsynced returns the file of a segment that openFiles must keep open.
func (s *segment) unsynced() vfs.File { return *s.file.Load() }

// segments are in log order. A Disk's list is replaced, never changed in place.
type segments []*segment

// holding returns the last segment that starts at or before pos, which must exist.
func (list segments) holding(pos int64) *segment {
	return list[sort.Search(len(list), func(i int) bool { return list[i].start > pos })-1]
}

// readRecord reads and checks the header at pos in s, whose file it is given, and the body too if it is to be whole.
func (d *Disk) readRecord(buf *recordBuffer, s *segment, file vfs.File, pos int64, whole bool) (header, error) {
	if _, err := file.ReadAt(buf[:headerSize], pos-s.start); err != nil {
		return header{}, s.damagedIfShort(err)
	}
	h, sound := d.salt.parseHeader(buf[:headerSize], pos)
	if sound && whole {
		body := buf[headerSize:h.size()]
		if _, err := file.ReadAt(body, pos+headerSize-s.start); err != nil {
			return h, s.damagedIfShort(err)
		}
		sum, ok := d.salt.checkChunks(body, pos+headerSize)
		sound = ok && sum == h.bodySum
	}
	if !sound {
		return h, fmt.Errorf("%w: the record at byte %d of %s is not sound", ErrDamaged, pos-s.start, s.name())
	}
	return h, nil
}

var chunkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// readExtent fills p with e's data, after checking every chunk that it touches.
func (d *Disk) readExtent(s *segment, p []byte, e extent, wait bool) error {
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
	if err := d.readLog(s, stored, pos, wait); err != nil {
		return err
	}
	if _, ok := d.salt.checkChunks(stored, pos); !ok {
		return fmt.Errorf("%w: wrong checksum in %s, for disk offset %d", ErrDamaged, s.name(), e.off)
	}
	for at := 0; len(p) > 0; at, skip = at+chunkStride, 0 {
		p = p[copy(p, stored[at+skip:min(at+chunkSize, len(stored))]):]
	}
	return nil
}
