package piece

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/pierrec/lz4/v4"
)

// lz4Depth is how many earlier matches the encoder tries. More gains under 1%.
const lz4Depth = 16

var lz4Encoders = sync.Pool{New: func() any { return &lz4.CompressorHC{Level: lz4Depth} }}

func appendLZ4(stored, plain []byte) []byte {
	encoder := lz4Encoders.Get().(*lz4.CompressorHC)
	defer lz4Encoders.Put(encoder)
	room := lz4.CompressBlockBound(len(plain))
	stored = slices.Grow(binary.LittleEndian.AppendUint32(stored, uint32(len(plain))), room)
	n, _ := encoder.CompressBlock(plain, stored[len(stored):][:room]) // with this much room it cannot fail
	return stored[:len(stored)+n]
}

var errLZ4 = errors.New("piece: malformed LZ4 block")

func lz4Size(body []byte) (uint64, error) {
	if len(body) < 4 {
		return 0, errLZ4
	}
	return uint64(binary.LittleEndian.Uint32(body)), nil
}

func decodeLZ4(plain, body []byte) error {
	if n, err := lz4.UncompressBlock(body[4:], plain); err != nil || n != len(plain) {
		return errLZ4
	}
	return nil
}
