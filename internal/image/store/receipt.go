package store

import (
	"bytes"
	"encoding/binary"
	"os"
	"time"
)

const (
	// trustFor is how long a receipt counts. Two disks would have to lose the same piece within it.
	trustFor = 7 * 24 * time.Hour

	receiptMagic = "swbrcpt1"
	// The magic is followed by the pack's size and time of modification, and then the time of the check.
	receiptStampBytes  = len(receiptMagic) + 8 + 8
	receiptHeaderBytes = receiptStampBytes + 8
)

// A receipt says that a pack's pieces were seen to be sound. It is void once the pack's file changes, so only rot can
// outdate it. It is never synced: a damaged checksum matches no seal, and costs only a reading of its piece.
type receipt struct {
	checked   time.Time // zero if there is no receipt
	checksums []byte    // checksumOf each row's piece, or zeros for one that is damaged
}

// stamp tells one state of a pack's file from another.
func (s *Store) stamp(packName string) ([]byte, error) {
	info, err := s.fs.Stat(s.path(packsDir, packName))
	if err != nil {
		return nil, err
	}
	stamp := binary.BigEndian.AppendUint64([]byte(receiptMagic), uint64(info.Size()))
	return binary.BigEndian.AppendUint64(stamp, uint64(info.ModTime().UnixNano())), nil
}

// writeReceipt takes the stamp that the pack had before its check. A failure only means that the pack is read again.
func (s *Store) writeReceipt(packName string, stamp []byte, r receipt) {
	path := s.path(checkedDir, packName)
	_ = s.fs.MkdirAll(s.path(checkedDir), 0o777)
	_ = s.fs.Remove(path) // it may be a hard link
	if file, err := s.fs.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666); err == nil {
		_, _ = file.WriteAt(append(binary.BigEndian.AppendUint64(stamp, uint64(r.checked.UnixNano())), r.checksums...), 0)
		file.Close()
	}
}

// readReceipt reads up to some bytes of the checksums. It returns the zero value unless the pack has a valid receipt.
func (s *Store) readReceipt(packName string, most int64) receipt {
	file, err := s.fs.OpenFile(s.path(checkedDir, packName), os.O_RDONLY, 0)
	if err != nil {
		return receipt{}
	}
	defer file.Close()
	size, _ := file.Size()
	data := make([]byte, int64(receiptHeaderBytes)+max(0, min(most, size-int64(receiptHeaderBytes))))
	_, readErr := file.ReadAt(data, 0)
	stamp, err := s.stamp(packName)
	if readErr != nil || err != nil || !bytes.HasPrefix(data, stamp) {
		return receipt{}
	}
	checked := time.Unix(0, int64(binary.BigEndian.Uint64(data[receiptStampBytes:])))
	if checked.After(time.Now()) { // the clock was wrong, then or now
		return receipt{}
	}
	return receipt{checked, data[receiptHeaderBytes:]}
}

// checksum is that of the piece whose row is at a place in the pack.
func (r receipt) checksum(p *pack, row place) (sum key, ok bool) {
	fromEnd := (p.size - int64(footerBytes) - int64(row.offset)) / int64(row.size)
	at := int64(len(r.checksums)) - fromEnd*int64(len(sum))
	if at < 0 || fromEnd < 1 {
		return sum, false
	}
	return key(r.checksums[at:]), true
}
