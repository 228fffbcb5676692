// Package deflate64 decodes zip's method 9, with which Windows packs large files. No well-kept Go library does.
//
// It is the deflate of RFC 1951 with three changes: a window of 64 KiB, the distance codes 30 and 31, and 16 extra bits after the last
// length code. The format has no checksum, so the caller must check the archive's.
package deflate64

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
)

const (
	windowBytes = 64 << 10
	batchBytes  = 512 << 10 // Moving the window once for each of these costs little.

	endOfBlock    = 256
	lastLength    = 285
	distanceCodes = 32
)

var errDamaged = errors.New("deflate64: invalid data")

type reader struct {
	bitReader
	out    []byte // the window, and then the bytes that were last decoded
	unread []byte // the end of out

	last, coded        bool // of the present block
	symbols, distances code
}

// NewReader returns what a stream holds. It fails with io.ErrUnexpectedEOF if that is cut short.
func NewReader(packed io.Reader) io.Reader {
	return &reader{bitReader: bitReader{source: bufio.NewReaderSize(packed, windowBytes)}}
}

func (r *reader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		r.decodeBatch()
	}
	if len(r.unread) == 0 {
		return 0, r.err
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// decodeBatch gives nothing of a batch in which it meets damage.
func (r *reader) decodeBatch() {
	kept := min(len(r.out), windowBytes)
	r.out = append(r.out[:0], r.out[len(r.out)-kept:]...)
	for r.err == nil && len(r.out) < batchBytes {
		switch {
		case r.coded:
			r.decodeSymbol()
		case r.last:
			r.fail(io.EOF)
		default:
			r.beginBlock()
		}
	}
	if r.err == nil || errors.Is(r.err, io.EOF) {
		r.unread = r.out[kept:]
	}
}

func (r *reader) beginBlock() {
	const stored, fixed, dynamic = 0, 1, 2
	r.last = r.take(1) == 1
	switch r.take(2) {
	case stored:
		r.take(r.count % 8)
		size := r.take(16)
		if size^r.take(16) != 0xffff {
			r.fail(errDamaged)
		}
		for ; size > 0 && r.err == nil; size-- {
			r.out = append(r.out, byte(r.take(8)))
		}
	case fixed:
		r.useCodes(slices.Concat(repeat(8, 144), repeat(9, 112), repeat(7, 24), repeat(8, 8)), repeat(5, distanceCodes))
	case dynamic:
		r.readCodes()
	default:
		r.fail(errDamaged)
	}
}

func repeat(width byte, count int) []byte { return bytes.Repeat([]byte{width}, count) }

func (r *reader) useCodes(symbols, distances []byte) {
	r.coded = r.symbols.build(symbols) && r.distances.build(distances)
	if !r.coded {
		r.fail(errDamaged)
	}
}

// readCodes reads the widths of a block's two codes, which are themselves in a third. See RFC 1951, 3.2.7.
func (r *reader) readCodes() {
	order := []int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}
	symbols := endOfBlock + 1 + r.take(5)
	total := symbols + 1 + r.take(5)
	thirdWidths := make([]byte, len(order))
	for _, at := range order[:4+r.take(4)] {
		thirdWidths[at] = byte(r.take(3))
	}
	var third code
	if !third.build(thirdWidths) {
		r.fail(errDamaged)
	}
	var widths []byte
	for r.err == nil && len(widths) < total {
		switch symbol := r.decode(third); {
		case symbol <= maxWidth:
			widths = append(widths, byte(symbol))
		case symbol == 18:
			widths = append(widths, repeat(0, 11+r.take(7))...)
		case symbol == 17:
			widths = append(widths, repeat(0, 3+r.take(3))...)
		case len(widths) > 0:
			widths = append(widths, repeat(widths[len(widths)-1], 3+r.take(2))...)
		default:
			r.fail(errDamaged)
		}
	}
	if len(widths) != total {
		r.fail(errDamaged)
		return
	}
	r.useCodes(widths[:symbols], widths[symbols:])
}

func (r *reader) decodeSymbol() {
	const shortest = 3
	switch symbol := r.decode(r.symbols); {
	case symbol < endOfBlock:
		r.out = append(r.out, byte(symbol))
	case symbol == endOfBlock:
		r.coded = false
	case symbol < lastLength:
		r.copyMatch(shortest + r.number(symbol-endOfBlock-1, 4))
	case symbol == lastLength:
		r.copyMatch(shortest + r.take(16))
	default:
		r.fail(errDamaged)
	}
}

// number completes a length or a distance. After the first two groups of symbols, each group takes one more extra bit.
func (r *reader) number(symbol, group int) int {
	if symbol < 2*group {
		return symbol
	}
	extra := symbol/group - 1
	return (group+symbol%group)<<extra + r.take(extra)
}

func (r *reader) copyMatch(length int) {
	from := len(r.out) - 1 - r.number(r.decode(r.distances), 2)
	if from < 0 {
		r.fail(errDamaged)
		return
	}
	for end := len(r.out) + length; len(r.out) < end; { // A match may overlap its own copy.
		r.out = append(r.out, r.out[from:min(len(r.out), from+end-len(r.out))]...)
	}
}
