package base

import (
	"swarmboot/internal/index"
	"swarmboot/internal/piece"
)

const blockSize = piece.BlockSize

// blockSet has a bit for each block of one piece.
type blockSet uint64

var _ [64*blockSize - piece.MaxPlain]struct{} // the largest piece must fit

// blockRange is the blocks from first up to end.
func blockRange(first, end int) blockSet { return (blockSet(1)<<end - 1) &^ (blockSet(1)<<first - 1) }

func blocksIn(length int) int       { return (length + blockSize - 1) / blockSize }
func allBlocks(length int) blockSet { return blockRange(0, blocksIn(length)) }

// part is the share of one read that one piece supplies: dst gets its bytes from skip on.
type part struct {
	index.Entry
	dst  []byte
	skip int
}

// touches is the blocks that the part needs, and covered those that it reads whole.
func (p *part) touches() blockSet { return blockRange(p.skip/blockSize, blocksIn(p.skip+len(p.dst))) }
func (p *part) covered() blockSet {
	return blockRange(blocksIn(p.skip), (p.skip+len(p.dst))/blockSize)
}

// split appends the parts of a read of p at off, and zeroes the holes between them.
func split(parts []part, entries []index.Entry, p []byte, off int64) []part {
	filled := 0
	for _, e := range entries {
		start, end := int(max(e.Offset-off, 0)), int(min(e.Offset+int64(e.Length)-off, int64(len(p))))
		clear(p[filled:start])
		parts = append(parts, part{Entry: e, dst: p[start:end], skip: int(max(off-e.Offset, 0))})
		filled = end
	}
	clear(p[filled:])
	return parts
}
