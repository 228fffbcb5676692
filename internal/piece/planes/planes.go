// Package planes is a compression format for pieces that is as small as zstd, and quicker to write and to read.
//
// Data is cut into steps: some literal bytes, and then a match, which repeats earlier bytes. Each field of the steps is
// gathered into a plane of bytes, and each plane has a Huffman code of its own. So decoding is two plain loops.
// docs/formats/image.md describes the bytes.
package planes

import (
	"encoding/binary"
	"errors"
)

const (
	// MaxPlain is the most that can be encoded at once. It is a power of two, so that masks can stand in for bounds checks.
	MaxPlain = 256 << 10
	// Slack is the spare capacity that lets Decode write straight into its destination.
	Slack = 64
)

// The planes, in their stored order.
const (
	literals = iota
	literalCounts
	matchLengths // with newDistance
	distanceLows // of the distance less one, for the steps with newDistance
	distanceHighs
	planeCount
)

const (
	maxLiterals = 255
	maxMatch    = 127
	newDistance = 128 // without it, a step repeats the last distance
	maxDistance = 1<<16 - 1
)

// A plane's buffer has room for loops that overshoot.
type planeBuffer [MaxPlain + 2*Slack]byte

var errMalformed = errors.New("planes: malformed data")

// PlainSize returns the length that encoded bytes say they decode to.
func PlainSize(encoded []byte) (uint64, error) {
	size, width := binary.Uvarint(encoded)
	if width <= 0 {
		return 0, errMalformed
	}
	return size, nil
}
