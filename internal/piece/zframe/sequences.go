package zframe

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A lengthCode splits a length into a symbol and some extra bits.
type lengthCode struct {
	short []split // by length
	above uint32  // the symbol of a longer one, less the number of its extra bits
}

type split struct{ symbol, extraBits uint8 }

// newLengthCode takes the number of symbols that have no extra bits, and the extra bits of the next ones.
// From there on each symbol has a power of two to itself, and in all cases the extra bits are the length's lowest.
func newLengthCode(exact int, extraBits ...uint8) (c lengthCode) {
	for symbol, extra := range append(make([]uint8, exact), extraBits...) {
		c.short = append(c.short, slices.Repeat([]split{{uint8(symbol), extra}}, 1<<extra)...)
	}
	c.above = uint32(exact + len(extraBits) - bits.TrailingZeros(uint(len(c.short))))
	return c
}

var (
	literalCode = newLengthCode(16, 1, 1, 1, 1, 2, 2, 3, 3, 4)
	matchCode   = newLengthCode(32, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5) // of the length less 3
)

func (c *lengthCode) split(length uint32) split {
	if int(length) < len(c.short) {
		return c.short[length]
	}
	extra := uint32(bits.Len32(length) - 1)
	return split{uint8(c.above + extra), uint8(extra)}
}

// A coded sequence has three symbols, and its extra bits in the stream's order.
type coded struct {
	extra                   uint64
	extraBits               uint8
	literals, offset, match uint8
}

type sequenceCoder struct {
	coded                   [maxSequences]coded
	literals, offset, match table
	stream                  [maxSequences*10 + 8]byte // a sequence has under 80 bits
}

// append adds a block's sequences section.
func (c *sequenceCoder) append(out []byte, sequences []sequence) []byte {
	switch n := len(sequences); {
	case n == 0:
		return append(out, 0)
	case n < 0x80:
		out = append(out, byte(n))
	default:
		out = binary.BigEndian.AppendUint16(out, uint16(0x8000|n))
	}
	all := c.split(sequences)
	const ownTables = 0b10_10_10_00
	out = append(out, ownTables)
	out = c.literals.build(out, len(all), 9)
	out = c.offset.build(out, len(all), 8)
	out = c.match.build(out, len(all), 9)
	return append(out, c.write(all)...)
}

// split also counts the symbols.
func (c *sequenceCoder) split(sequences []sequence) []coded {
	c.literals.counts, c.offset.counts, c.match.counts = [symbols]int32{}, [symbols]int32{}, [symbols]int32{}
	all := c.coded[:len(sequences)]
	for i, s := range sequences {
		literals, match, offset := literalCode.split(s.literals), matchCode.split(s.length-3), uint8(bits.Len32(s.offset)-1)
		extra := low(s.offset, offset)<<(match.extraBits&63) | low(s.length-3, match.extraBits)
		extra = extra<<(literals.extraBits&63) | low(s.literals, literals.extraBits)
		all[i] = coded{extra, literals.extraBits + match.extraBits + offset, literals.symbol, offset, match.symbol}
		c.literals.counts[literals.symbol%symbols]++
		c.offset.counts[offset%symbols]++
		c.match.counts[match.symbol%symbols]++
	}
	return all
}

func low(value uint32, bits uint8) uint64 { return uint64(value) & (1<<(bits&63) - 1) }

// write starts from the last sequence, since a decoder reads the stream backwards.
func (c *sequenceCoder) write(all []coded) []byte {
	last := all[len(all)-1]
	literals, offset, match := c.literals.start(last.literals), c.offset.start(last.offset), c.match.start(last.match)
	w := bitWriter{}.add(last.extra, last.extraBits).flush(c.stream[:])
	for i := len(all) - 2; i >= 0; i-- {
		s := &all[i]
		n := c.offset.cost(offset, s.offset)
		w, offset = w.add(low(offset, n), n), c.offset.next(offset, s.offset, n)
		n = c.match.cost(match, s.match)
		w, match = w.add(low(match, n), n), c.match.next(match, s.match, n)
		n = c.literals.cost(literals, s.literals)
		w, literals = w.add(low(literals, n), n), c.literals.next(literals, s.literals, n)
		if w.count+s.extraBits > 63 {
			w = w.flush(c.stream[:])
		}
		w = w.add(s.extra, s.extraBits).flush(c.stream[:])
	}
	w = w.add(low(match, c.match.log), c.match.log).add(low(offset, c.offset.log), c.offset.log)
	return w.add(low(literals, c.literals.log), c.literals.log).add(1, 1).end(c.stream[:])
}

// A bitWriter fills a buffer, lowest bits first. It is passed by value, so that it stays in registers.
type bitWriter struct {
	pending uint64
	count   uint8 // of pending bits; at most 63
	written int
}

func (w bitWriter) add(value uint64, bits uint8) bitWriter {
	return bitWriter{w.pending | value<<(w.count&63), w.count + bits, w.written}
}

// flush leaves at most 7 bits pending.
func (w bitWriter) flush(buf []byte) bitWriter {
	binary.LittleEndian.PutUint64(buf[w.written:], w.pending)
	return bitWriter{w.pending >> (w.count & 56), w.count & 7, w.written + int(w.count>>3)}
}

func (w bitWriter) end(buf []byte) []byte {
	w.flush(buf)
	return buf[:w.written+int(w.count+7)/8]
}
