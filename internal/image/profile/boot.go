// Package profile records which pieces boots read, and compiles those records into
// the plans that drive prefetch. docs/formats/profile.md gives the byte formats.
package profile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"swarmboot/internal/image/piece"
)

const (
	// MaxBootPieces bounds a boot: about 5 GB of first reads.
	MaxBootPieces = 1 << 16

	bootMagic = "SBB\x01"
	maxBlock  = math.MaxInt64 / piece.BlockSize
)

// Boot is what one guest read from an image.
type Boot struct {
	// Offsets are where the pieces start, in the order in which each was first read.
	// There are at most MaxBootPieces, each a multiple of piece.BlockSize.
	Offsets []int64
}

// MarshalBinary encodes the boot in about two bytes a piece.
func (b Boot) MarshalBinary() ([]byte, error) {
	if len(b.Offsets) > MaxBootPieces {
		return nil, fmt.Errorf("a boot lists at most %d pieces, not %d", MaxBootPieces, len(b.Offsets))
	}
	data := binary.AppendUvarint(append(make([]byte, 0, 8+2*len(b.Offsets)), bootMagic...), uint64(len(b.Offsets)))
	var previous int64
	for _, offset := range b.Offsets {
		if offset < 0 || offset%piece.BlockSize != 0 {
			return nil, fmt.Errorf("a boot lists offset %d, where no piece can start", offset)
		}
		data = binary.AppendVarint(data, (offset-previous)/piece.BlockSize)
		previous = offset
	}
	return data, nil
}

// UnmarshalBinary decodes what MarshalBinary wrote.
func (b *Boot) UnmarshalBinary(data []byte) error {
	data, ok := bytes.CutPrefix(data, []byte(bootMagic))
	if !ok {
		return errors.New("not a boot record of version 1")
	}
	count, n := binary.Uvarint(data)
	if n <= 0 || count > MaxBootPieces || count > uint64(len(data)) {
		return errors.New("boot record: the number of pieces is out of range")
	}
	data = data[n:]
	offsets := make([]int64, count)
	var block int64
	for i := range offsets {
		step, n := binary.Varint(data)
		if n <= 0 || step < -block || step > maxBlock-block {
			return errors.New("boot record: an offset is missing or out of range")
		}
		data, block = data[n:], block+step
		offsets[i] = block * piece.BlockSize
	}
	if len(data) > 0 {
		return errors.New("boot record: bytes follow the last offset")
	}
	b.Offsets = offsets
	return nil
}
