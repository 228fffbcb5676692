// Package checksum ends stored bytes with their CRC-32, little-endian, and checks such bytes.
package checksum

import (
	"encoding/binary"
	"hash/crc32"
)

// Size is the length of a stored checksum.
const Size = crc32.Size

// CRC is one kind of checksum.
type CRC struct {
	table *crc32.Table
	start uint32
}

// The kinds that the stored formats use.
var (
	IEEE       = CRC{table: crc32.IEEETable}
	Castagnoli = CRC{table: crc32.MakeTable(crc32.Castagnoli)}
)

// Salted returns the checksum that starts from a salt.
func (c CRC) Salted(salt uint32) CRC { return CRC{c.table, salt} }

// Sum returns the checksum of p.
func (c CRC) Sum(p []byte) uint32 { return crc32.Update(c.start, c.table, p) }

// Write has the checksum continue after p.
func (c *CRC) Write(p []byte) (int, error) {
	c.start = c.Sum(p)
	return len(p), nil
}

// Append ends buf with the checksum of buf[from:].
func (c CRC) Append(buf []byte, from int) []byte {
	return binary.LittleEndian.AppendUint32(buf, c.Sum(buf[from:]))
}

// Cut returns what precedes the checksum at the end of p, and reports whether it matches.
func (c CRC) Cut(p []byte) (body []byte, sound bool) {
	end := len(p) - Size
	if end < 0 {
		return nil, false
	}
	return p[:end], c.Sum(p[:end]) == binary.LittleEndian.Uint32(p[end:])
}
