package planes

import (
	"encoding/binary"
	"slices"
)

// A coded plane deals its bytes to lanes, a turn's worth at a time, so that a processor can decode them side by side.
const (
	lanes = 8
	turn  = 5 // bytes, whose codes fit in one 64-bit load at any bit
	round = lanes * turn

	coded      = 1  // in a plane's header, below its length
	leastCoded = 64 // bytes
	leastGain  = 16 // a plane is coded if that saves one byte in this many
)

func appendPlane(out, plane []byte) []byte {
	start, header := len(out), uint64(len(plane))<<1
	if len(plane) >= leastCoded {
		lengths, total := chooseLengths(count(plane))
		out = lengths.append(binary.AppendUvarint(out, header|coded))
		if most := 3*lanes + total/8; len(out)-start+most <= len(plane)-len(plane)/leastGain {
			return appendLanes(slices.Grow(out, most+8), plane, &lengths)
		}
	}
	return append(binary.AppendUvarint(out[:start], header), plane...)
}

func count(plane []byte) *[256]uint32 {
	var counts, others [256]uint32 // a run of one byte would wait on a single counter
	for ; len(plane) >= 4; plane = plane[4:] {
		counts[plane[0]]++
		others[plane[1]]++
		counts[plane[2]]++
		others[plane[3]]++
	}
	for _, b := range plane {
		counts[b]++
	}
	for b := range counts {
		counts[b] += others[b]
	}
	return &counts
}

// appendLanes needs out to have room, and 8 bytes more.
func appendLanes(out, plane []byte, lengths *codeLengths) []byte {
	var codes [256]uint64 // each at the top of its word
	for b, code := range lengths.codes() {
		codes[b] = uint64(code) << (64 - lengths[b])
	}
	sizes := out[len(out):][:2*lanes]
	out = out[:len(out)+len(sizes)]
	for lane := range lanes {
		size := writeLane(out[len(out):cap(out)], plane[lane*turn:], &codes, lengths)
		binary.LittleEndian.PutUint16(sizes[2*lane:], uint16(size))
		out = out[:len(out)+size]
	}
	return out
}

func writeLane(out, plane []byte, codes *[256]uint64, lengths *codeLengths) (size int) {
	var word, held uint64
	put := func(b byte) {
		word |= codes[b] >> (held & 63)
		held += uint64(lengths[b])
	}
	at := 0
	for ; at+turn <= len(plane); at += round {
		own := (*[turn]byte)(plane[at : at+turn])
		put(own[0])
		put(own[1])
		put(own[2])
		put(own[3])
		put(own[4])
		binary.BigEndian.PutUint64(out[size:size+8], word)
		size, word, held = size+int(held/8), word<<(held&56), held%8
	}
	for ; at < len(plane); at++ {
		put(plane[at])
	}
	binary.BigEndian.PutUint64(out[size:], word)
	return size + int(held+7)/8
}
