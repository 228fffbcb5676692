package cache

import (
	"encoding/binary"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/checksum"
)

// docs/formats/cache.md describes these bytes.
const (
	recordVersion = 1
	recordSize    = 56
	maxRecords    = 16384 // in one segment: enough for the largest, with pieces of half the usual size
)

// record says where in its segment a piece should be. It is a hint: only the name proves the bytes.
type record struct {
	name         piece.Name
	worth        Worth
	offset, size uint32
	clock        uint64
}

func (r record) appendTo(table []byte) []byte {
	start := len(table)
	table = append(table, recordVersion, byte(r.worth), 0, 0)
	table = binary.LittleEndian.AppendUint32(table, r.offset)
	table = binary.LittleEndian.AppendUint32(table, r.size)
	table = binary.LittleEndian.AppendUint64(table, r.clock)
	table = append(table, r.name[:]...)
	return checksum.Castagnoli.Append(table, start)
}

// parseTable returns the sound records at the head of a segment, and counts the others.
// The table ends where the first piece begins.
func parseTable(head []byte, fileSize int64) (records []record, damaged int64) {
	end := min(len(head), maxRecords*recordSize)
	var unsound int64 // since the last sound record; at the end they may be pieces' bytes
	for at := 0; at+recordSize <= end; at += recordSize {
		raw := [recordSize]byte(head[at:])
		if raw == [recordSize]byte{} {
			continue
		}
		r := record{
			worth: Worth(raw[1]), offset: binary.LittleEndian.Uint32(raw[4:]), size: binary.LittleEndian.Uint32(raw[8:]),
			clock: binary.LittleEndian.Uint64(raw[12:]), name: piece.Name(raw[20:]),
		}
		if _, sound := checksum.Castagnoli.Cut(head[at : at+recordSize]); !sound || raw[0] != recordVersion ||
			r.worth > Share || r.size == 0 || r.size > piece.MaxStored || int(r.offset) < at+recordSize {
			unsound++
			continue
		}
		end = min(end, int(r.offset))
		damaged, unsound = damaged+unsound, 0
		if int64(r.offset)+int64(r.size) > fileSize {
			damaged++
			continue
		}
		records = append(records, r)
	}
	return records, damaged
}
