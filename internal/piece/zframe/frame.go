// Package zframe compresses one piece into a standard zstd frame (RFC 8878), which any zstd decoder reads.
// A general encoder's tables are made for long streams. These fit a core's own cache.
package zframe

import (
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// MaxPlain is the most that a frame holds.
const MaxPlain = 256 << 10

const (
	// header is the magic number, and the flags for a single segment whose length takes 4 bytes.
	header   = "\x28\xb5\x2f\xfd\xa0"
	maxBlock = 128 << 10

	rawBlock, compressedBlock = 0, 2
	// These first bytes' low bits say that the literals' lengths take 3 and 5 bytes. The second kind has four streams.
	rawLiterals, huffmanLiterals = 0b1100, 0b1110
	// minHuffman is the fewest literals that might pay for a Huffman table.
	minHuffman = 64
)

type encoder struct {
	matcher
	huffman huff0.Scratch
	coder   sequenceCoder
}

var encoders = sync.Pool{New: func() any {
	// Literals that would shrink by less than a sixteenth are not worth decoding.
	return &encoder{huffman: huff0.Scratch{Reuse: huff0.ReusePolicyNone, WantLogLess: 4}}
}}

// Append compresses at most MaxPlain bytes. The result depends on nothing but them.
func Append(out, plain []byte) []byte {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	return e.appendFrame(out, plain)
}

func (e *encoder) appendFrame(out, plain []byte) []byte {
	e.load(plain)
	out = binary.LittleEndian.AppendUint32(append(out, header...), uint32(len(plain)))
	for from := 0; ; from += maxBlock {
		to := min(from+maxBlock, len(plain))
		if out = e.appendBlock(out, from, to, to == len(plain)); to == len(plain) {
			return out
		}
	}
}

func (e *encoder) appendBlock(out []byte, from, to int, last bool) []byte {
	start := len(out)
	literals, sequences := e.parse(from, to)
	out = e.coder.append(e.appendLiterals(append(out, 0, 0, 0), literals), sequences)
	kind := compressedBlock
	if len(out)-start-3 >= to-from {
		kind, out = rawBlock, append(out[:start+3], e.text[from:to]...)
	}
	head := (len(out)-start-3)<<3 | kind<<1
	if last {
		head |= 1
	}
	appendNumber(out[:start], uint64(head), 3)
	return out
}

func (e *encoder) appendLiterals(out, literals []byte) []byte {
	count := uint64(len(literals))
	if count >= minHuffman {
		if coded, _, err := huff0.Compress4X(literals, &e.huffman); err == nil { // or else they do not compress
			return append(appendNumber(out, huffmanLiterals|count<<4|uint64(len(coded))<<22, 5), coded...)
		}
	}
	return append(appendNumber(out, rawLiterals|count<<4, 3), literals...)
}

// appendNumber adds a number's low bytes, the lowest first.
func appendNumber(out []byte, number uint64, bytes int) []byte {
	for i := range bytes {
		out = append(out, byte(number>>(8*i)))
	}
	return out
}
