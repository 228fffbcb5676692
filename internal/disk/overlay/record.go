package overlay

import (
	"encoding/binary"

	"swarmboot/internal/platform/freelist"

	"swarmboot/internal/platform/checksum"
)

// The byte formats are in docs/formats/overlay.md.
const (
	recordMagic = "SBrc"
	headerSize  = 40
	chunkSize   = 4096 // bytes of guest data under one checksum
	sumSize     = checksum.Size
	chunkStride = chunkSize + sumSize
	maxRecord   = 1 << 20 // bytes of guest data
	maxPosition = 1 << 62 // bounds offsets and log positions, so that sums cannot overflow

	kindData = 1
	kindZero = 2
)

// recordBuffer fits any record. All overlays share them, so that a new one touches no new memory, and an idle one holds none.
type recordBuffer [headerSize + maxRecord/chunkSize*chunkStride]byte

var recordBuffers freelist.List[*recordBuffer]

func newRecordBuffer() *recordBuffer { return new(recordBuffer) }

var le = binary.LittleEndian

// salt is an overlay's random number. Checksums depend on it and on the position in the log, so
// neither misplaced bytes nor a guest's imitation of a record can pass for one.
type salt uint32

// at is the checksum for bytes at that position in the log.
func (s salt) at(pos int64) checksum.CRC {
	return checksum.Castagnoli.Salted(uint32(s) ^ uint32(pos) ^ uint32(pos>>32))
}

// header starts a record. A data record's body follows it: chunks, each with its checksum.
type header struct {
	kind        uint32
	off, length int64  // the range of the guest's disk
	durable     int64  // the log was synced up to here when the record was written
	bodySum     uint32 // the sum of the chunks' checksums, which ties the body to this header
}

func bodySize(length int64) int64 { return length + (length+chunkSize-1)/chunkSize*sumSize }

func (h header) size() int64 {
	if h.kind == kindZero {
		return headerSize
	}
	return headerSize + bodySize(h.length)
}

// extent is what the record at pos adds to the map.
func (h header) extent(pos int64) extent {
	e := extent{off: h.off, end: h.off + h.length}
	if h.kind == kindData {
		e.body, e.size = pos+headerSize, uint32(h.length)
	}
	return e
}

// encode builds the record for position pos in buf.
func (s salt) encode(buf []byte, pos int64, h header, data []byte) []byte {
	buf = append(buf[:0], make([]byte, headerSize)...)
	for len(data) > 0 {
		n := min(len(data), chunkSize)
		buf = append(buf, data[:n]...) // summing the copy keeps it valid even if data changes
		sum := s.at(pos + int64(len(buf)-n)).Sum(buf[len(buf)-n:])
		buf = le.AppendUint32(buf, sum)
		h.bodySum += sum
		data = data[n:]
	}
	copy(buf, recordMagic)
	le.PutUint32(buf[4:], h.kind)
	le.PutUint64(buf[8:], uint64(h.off))
	le.PutUint64(buf[16:], uint64(h.length))
	le.PutUint64(buf[24:], uint64(h.durable))
	le.PutUint32(buf[32:], h.bodySum)
	le.PutUint32(buf[36:], s.at(pos).Sum(buf[:36]))
	return buf
}

// parseHeader reports whether p, found at pos, starts with a sound header.
func (s salt) parseHeader(p []byte, pos int64) (header, bool) {
	if len(p) < headerSize || string(p[:4]) != recordMagic {
		return header{}, false
	}
	if _, sound := s.at(pos).Cut(p[:headerSize]); !sound {
		return header{}, false
	}
	h := header{
		kind: le.Uint32(p[4:]), off: int64(le.Uint64(p[8:])), length: int64(le.Uint64(p[16:])),
		durable: int64(le.Uint64(p[24:])), bodySum: le.Uint32(p[32:]),
	}
	return h, within(h.off, h.length, maxPosition) && h.length > 0 && h.durable <= pos &&
		(h.kind == kindZero || h.kind == kindData && h.length <= maxRecord)
}

// checkChunks checks whole chunks found at pos, and returns the sum of their checksums.
func (s salt) checkChunks(p []byte, pos int64) (total uint32, ok bool) {
	for ; len(p) > 0; pos += chunkStride {
		chunk, sound := s.at(pos).Cut(p[:min(len(p), chunkStride)])
		if !sound || len(chunk) == 0 {
			return 0, false
		}
		total += le.Uint32(p[len(chunk):])
		p = p[len(chunk)+sumSize:]
	}
	return total, true
}

// allSound reports whether p, found at pos, is a run of whole and sound records.
func (s salt) allSound(p []byte, pos int64) bool {
	for len(p) > 0 {
		h, sound := s.parseHeader(p, pos)
		if !sound || h.size() > int64(len(p)) {
			return false
		}
		if sum, sound := s.checkChunks(p[headerSize:h.size()], pos+headerSize); !sound || sum != h.bodySum {
			return false
		}
		p, pos = p[h.size():], pos+h.size()
	}
	return true
}

// within reports whether [off, off+length) lies in [0, size).
func within(off, length, size int64) bool {
	return off >= 0 && length >= 0 && off <= size && length <= size-off
}
