package planes

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

// laneReach is how far past its start a lane can be read, whatever it holds.
func laneReach(planeLength int) int { return (planeLength/round+1)*turn*maxCodeBits/8 + 16 }

// A decoder's buffers are so large that no input can take a loop outside them.
type decoder struct {
	planes [planeCount]planeBuffer
	input  [2 * MaxPlain]byte
	table  table
	loops
}

// loops are the two that take the time.
type loops struct {
	// lanes decodes whole rounds into out, until it has length bytes. starts counts bits.
	lanes func(out *planeBuffer, length int, in []byte, entries *[2 * codeSpace]byte, starts *[lanes]uint64)
	// steps fills plain, and may overwrite Slack more. It stops at a step that would leave plain,
	// and returns how many steps, literals, distances and plain bytes it got through.
	steps func(plain []byte, planes *[planeCount]planeBuffer, count int) (steps, literals, distances, size int)
}

var portable = loops{decodeLanes, runSteps}

var decoders = sync.Pool{New: func() any { return &decoder{loops: fastest()} }}

// Decode fills plain, which must be PlainSize long. It may overwrite Slack bytes of plain's spare capacity.
func Decode(plain, encoded []byte) error {
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	return d.decode(plain, encoded)
}

func (d *decoder) decode(plain, encoded []byte) error {
	size, width := binary.Uvarint(encoded)
	if width <= 0 || size != uint64(len(plain)) || size > MaxPlain || len(encoded) > len(d.input)-laneReach(MaxPlain) {
		return errMalformed
	}
	in := d.input[:copy(d.input[:], encoded[width:])]
	var lengths [planeCount]int
	for i := range lengths {
		var ok bool
		if lengths[i], in, ok = d.readPlane(&d.planes[i], in); !ok {
			return errMalformed
		}
	}
	roomy := plain
	if cap(plain)-len(plain) < Slack {
		roomy = d.input[:len(plain)]
		defer copy(plain, roomy)
	}
	steps, literals, distances, filled := d.steps(roomy, &d.planes, lengths[literalCounts])
	if len(in) > 0 || filled != len(plain) || lengths != [planeCount]int{literals, steps, steps, distances, distances} {
		return errMalformed
	}
	return nil
}

func (d *decoder) readPlane(out *planeBuffer, in []byte) (length int, rest []byte, ok bool) {
	header, width := binary.Uvarint(in)
	if width <= 0 || header>>1 > MaxPlain {
		return 0, nil, false
	}
	length, in = int(header>>1), in[width:]
	if header&coded == 0 {
		copied := copy(out[:length], in)
		return length, in[copied:], copied == length
	}
	if in, ok = d.table.read(in); !ok || len(in) < 2*lanes {
		return 0, nil, false
	}
	var starts [lanes]uint64
	end := 2 * lanes
	for lane := range starts {
		starts[lane] = uint64(end) * 8
		end += int(binary.LittleEndian.Uint16(in[2*lane:]))
	}
	if end > len(in) {
		return 0, nil, false
	}
	reachable := in[:max(len(in), end+laneReach(length))]
	clear(reachable[len(in):]) // so that a lane that is too short cannot show an earlier piece
	d.lanes(out, length, reachable, &d.table.entries, &starts)
	return length, in[end:], true
}

func decodeLanes(out *planeBuffer, length int, in []byte, entries *[2 * codeSpace]byte, starts *[lanes]uint64) {
	next := func(word uint64) (uint64, byte) {
		entry := word >> (64 - maxCodeBits) * 2
		return word << (entries[entry] & 63), entries[entry+1]
	}
	for at := 0; at < length; at += turn {
		start, own := &starts[uint(at)/turn%lanes], (*[turn]byte)(out[at:at+turn])
		word := binary.BigEndian.Uint64(in[*start/8:])<<(*start%8) | 1 // the low bit marks how far it has been shifted
		word, own[0] = next(word)
		word, own[1] = next(word)
		word, own[2] = next(word)
		word, own[3] = next(word)
		word, own[4] = next(word)
		*start += uint64(bits.TrailingZeros64(word))
	}
}

func runSteps(plain []byte, planes *[planeCount]planeBuffer, count int) (steps, used, distances, size int) {
	roomy := plain[:len(plain)+Slack]
	for distance := 1; steps < count; steps++ {
		literalCount, length := int(planes[literalCounts][steps]), int(planes[matchLengths][steps])
		if length >= newDistance {
			distance = 1 + int(planes[distanceLows][distances]) + int(planes[distanceHighs][distances])<<8
			distances, length = distances+1, length-newDistance
		}
		at := size + literalCount
		if at+length > len(plain) || distance > at {
			break
		}
		overcopy(roomy[size:], planes[literals][used:], literalCount)
		if distance >= 16 {
			overcopy(roomy[at:], roomy[at-distance:], length)
		} else {
			for end := at; end < at+length; {
				end += copy(roomy[end:at+length], roomy[at-distance:end])
			}
		}
		used, size = used+literalCount, at+length
	}
	return steps, used, distances, size
}

// overcopy copies at least length bytes, 16 at a time.
func overcopy(to, from []byte, length int) {
	for i := 0; i < length; i += 16 {
		first, second := binary.LittleEndian.Uint64(from[i:i+16]), binary.LittleEndian.Uint64(from[i+8:i+16])
		binary.LittleEndian.PutUint64(to[i:i+16], first)
		binary.LittleEndian.PutUint64(to[i+8:i+16], second)
	}
}
