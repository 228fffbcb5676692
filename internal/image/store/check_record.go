package store

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"time"

	"swarmboot/internal/platform/vfs"
)

const (
	checkRecordMagic = "swbrcpt2"
	// The magic is followed by the pack's size and time of modification, and then the time of the check.
	checkRecordStampBytes  = len(checkRecordMagic) + 8 + 8
	checkRecordHeaderBytes = checkRecordStampBytes + 8
	checkRecordRowBytes    = 4 + 4
)

// A check record says when a pack was last read through, and which of its copies are damaged. It vouches for nothing,
// so it is never synced: a wrong one costs only a reading.
type checkRecord struct {
	checked time.Time // zero if there is no check record, or the pack's file has changed since
	damaged []location
}

// stamp tells one state of a pack's file from another.
func (s *Store) stamp(packName string) ([]byte, error) {
	info, err := s.fs.Stat(s.path(packsDir, packName))
	if err != nil {
		return nil, err
	}
	stamp := binary.BigEndian.AppendUint64([]byte(checkRecordMagic), uint64(info.Size()))
	return binary.BigEndian.AppendUint64(stamp, uint64(info.ModTime().UnixNano())), nil
}

// writeCheckRecord takes the stamp that the pack had before its check. A failure only means that the pack is read again.
func (s *Store) writeCheckRecord(p *pack, stamp []byte, checked time.Time) {
	s.recordingCheck.Lock()
	defer s.recordingCheck.Unlock()
	data := binary.BigEndian.AppendUint64(stamp, uint64(checked.UnixNano()))
	for bad := range s.bad.Range {
		if at := bad.(location); at.pack == p.number {
			data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, at.offset), at.size)
		}
	}
	s.writeNote(checkedDir, p.name, data)
}

// writeNote tries to write a pack's file in one of the noteDirs.
func (s *Store) writeNote(folder, packName string, data []byte) {
	path := s.path(folder, packName)
	_ = s.fs.MkdirAll(s.path(folder), 0o777)
	_ = s.fs.Remove(path) // it may be a hard link
	if file, err := s.fs.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666); err == nil {
		_, _ = file.WriteAt(data, 0)
		file.Close()
	}
}

// amendCheckRecord keeps a restart from forgetting a pack's damage, and makes the pack due for a scrub.
func (s *Store) amendCheckRecord(p *pack) {
	if stamp, err := s.stamp(p.name); err == nil {
		s.writeCheckRecord(p, stamp, time.Unix(0, 0))
	}
}

func (s *Store) readCheckRecord(p *pack) (r checkRecord) {
	data, err := vfs.ReadFile(s.fs, s.path(checkedDir, p.name))
	if err != nil || len(data) < checkRecordHeaderBytes || !bytes.HasPrefix(data, []byte(checkRecordMagic)) {
		return r
	}
	for row := range slices.Chunk(data[checkRecordHeaderBytes:], checkRecordRowBytes) {
		if len(row) == checkRecordRowBytes {
			r.damaged = append(r.damaged, location{p.number, binary.BigEndian.Uint32(row), binary.BigEndian.Uint32(row[4:])})
		}
	}
	checked := time.Unix(0, int64(binary.BigEndian.Uint64(data[checkRecordStampBytes:])))
	if stamp, err := s.stamp(p.name); err == nil && bytes.HasPrefix(data, stamp) && !checked.After(time.Now()) { // or the clock was wrong
		r.checked = checked
	}
	return r
}
