package deflate64

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"math/bits"
	"slices"
)

const maxWidth = 15 // of a code's words, in bits

// A code has, for each value of the next bits, the symbol whose word they start with. A width of 0 marks bits that start no word.
type code []struct{ symbol, width uint16 }

// build makes the code whose words have these widths. It reports whether there is one.
func (c *code) build(widths []byte) bool {
	widest := int(slices.Max(widths))
	table := slices.Grow((*c)[:0], 1<<widest)[:1<<widest]
	clear(table)
	*c = table
	for width, word := 1, 0; width <= widest; width, word = width+1, word*2 {
		for symbol, its := range widths {
			if int(its) != width {
				continue
			} else if word == 1<<width {
				return false
			}
			for at := int(bits.Reverse16(uint16(word)) >> (16 - width)); at < len(table); at += 1 << width {
				table[at].symbol, table[at].width = uint16(symbol), uint16(width)
			}
			word++
		}
	}
	return true
}

// A bitReader keeps its first error. What it returns after that means nothing.
type bitReader struct {
	source *bufio.Reader
	held   int // The next bit is the lowest.
	count  int
	ended  error // why the source gave no more
	err    error
}

func (b *bitReader) fail(err error) { b.err = cmp.Or(b.err, err) }

// peek pads the source's end with zeros.
func (b *bitReader) peek(count int) int {
	for b.count < count && b.ended == nil {
		var next byte
		next, b.ended = b.source.ReadByte()
		if b.ended == nil {
			b.held, b.count = b.held|int(next)<<b.count, b.count+8
		}
	}
	return b.held & (1<<count - 1)
}

func (b *bitReader) take(count int) int {
	value := b.peek(count)
	switch {
	case count <= b.count:
		b.held, b.count = b.held>>count, b.count-count
	case errors.Is(b.ended, io.EOF):
		b.fail(io.ErrUnexpectedEOF)
	default:
		b.fail(b.ended)
	}
	return value
}

func (b *bitReader) decode(c code) int {
	entry := c[b.peek(maxWidth)&(len(c)-1)]
	if entry.width == 0 {
		b.fail(errDamaged)
	}
	b.take(int(entry.width))
	return int(entry.symbol)
}
