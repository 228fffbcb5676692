package publish

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/image/piece"
)

// A cutting numbers the rules by which an image is cut. Any change to the rules needs a new number, and the old ones stay:
// a repeat must cut as its image was cut, and a delta as its base was.
type cutting = int

const (
	byContent        cutting = 1
	directoriesApart cutting = 2
	newestCutting            = directoriesApart
)

func isKnown(c cutting) bool { return byContent <= c && c <= newestCutting }

// Piece sizes, in blocks. Changing one changes the digests of images published afterwards,
// which then share little with earlier ones.
const (
	minBlocks  = 48 << 10 / piece.BlockSize
	cutEvery   = 4 // one block in this many may end a piece, so pieces average 60 KiB
	maxBlocks  = piece.MaxPlain / piece.BlockSize
	holeBlocks = 16 << 10 / piece.BlockSize // shorter runs of zeros stay inside a piece
)

// A mark is all that cutting needs to know about a block.
type mark uint8

const (
	zeroBlock mark = iota
	dataBlock
	edgeBlock      // data that may end a piece
	directoryBlock // data that shares a piece only with its like
)

var zeros [piece.BlockSize]byte

// appendMarks marks each block of data. The last may be short.
func appendMarks(marks []mark, data []byte, rules cutting) []mark {
	for block := range slices.Chunk(data, piece.BlockSize) {
		switch {
		case bytes.Equal(block, zeros[:len(block)]):
			marks = append(marks, zeroBlock)
		case rules >= directoriesApart && isDirectory(block):
			marks = append(marks, directoryBlock)
		case xxh3.Hash(block)%cutEvery == 0:
			marks = append(marks, edgeBlock)
		default:
			marks = append(marks, dataBlock)
		}
	}
	return marks
}

// A span is a piece's blocks. It neither starts nor ends with zeros.
type span struct{ first, end int }

// bytes places the span in data of some size, whose last block may be short.
func (s span) bytes(size int) (from, to int) {
	return s.first * piece.BlockSize, min(s.end*piece.BlockSize, size)
}

// cut divides blocks into pieces and holes. Unless they are the image's last, the blocks from
// rest on, fewer than maxBlocks, must be cut again together with those that follow.
func cut(marks []mark, last bool) (pieces []span, rest int) {
	var open span // empty between pieces
	for i, m := range marks {
		if open.first != open.end && m != zeroBlock && (m == directoryBlock) != (marks[open.first] == directoryBlock) {
			pieces, open = append(pieces, open), span{}
		}
		if open.first == open.end {
			if m == zeroBlock {
				continue
			}
			open.first = i
		}
		if m != zeroBlock {
			open.end = i + 1
		}
		length := i + 1 - open.first
		if m == edgeBlock && length >= minBlocks || length == maxBlocks || i+1-open.end == holeBlocks {
			pieces, open = append(pieces, open), span{}
		}
	}
	switch {
	case open.first == open.end:
		return pieces, len(marks)
	case last:
		return append(pieces, open), len(marks)
	}
	return pieces, open.first
}
