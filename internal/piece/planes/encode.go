package planes

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

// How hard the encoder looks for matches. Changing one changes the names of new pieces, and nothing else.
const (
	hashBytes  = 5
	hashBits   = 15
	candidates = 3  // earlier places that are compared with each position
	shortMatch = 12 // below this, the next position is tried too
	hurryAfter = 64 // each such number of literals in a row makes the search skip one more byte

	literalBits = 6  // what a literal is taken to cost
	stepBits    = 14 // and a step, beside its distance's length in bits
	repeatBits  = 10 // and a step that repeats the last distance
)

type encoder struct {
	text   planeBuffer
	size   int
	latest [1 << hashBits]uint16 // by hash: a position's low bits
	back   [MaxPlain]uint16      // by position: how far back the same hash came before
	planes [planeCount]planeBuffer

	literals, steps, distances int // in the planes
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// Append encodes at most MaxPlain bytes. The result depends on nothing but them.
func Append(out, plain []byte) []byte {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.size, e.literals, e.steps, e.distances = copy(e.text[:MaxPlain], plain), 0, 0, 0
	clear(e.text[e.size:][:Slack])
	e.link()
	e.parse()
	out = binary.AppendUvarint(out, uint64(len(plain)))
	for i, length := range [planeCount]int{e.literals, e.steps, e.steps, e.distances, e.distances} {
		out = appendPlane(out, e.planes[i][:length])
	}
	return out
}

// word returns the 8 bytes at at+plus.
func (e *encoder) word(at, plus int) uint64 {
	at &= MaxPlain - 1
	return binary.LittleEndian.Uint64(e.text[at+plus : at+plus+8 : at+plus+8])
}

// link chains every position to the last one that starts with the same bytes, in a pass with no branches.
func (e *encoder) link() {
	clear(e.latest[:])
	const multiplier = 0x9e3779b185ebca87 << (64 - 8*hashBytes) % (1 << 64)
	for at := range e.back[:e.size] {
		latest := &e.latest[e.word(at, 0)*multiplier>>(64-hashBits)]
		e.back[at], *latest = uint16(at)-*latest, uint16(at)
	}
}

// A match is ordered by the bits that it saves. It holds them, its length and its distance.
type match int64

func newMatch(length, distance, cost int) match {
	return match((length*literalBits-cost)<<40 | length<<16 | distance)
}

func (m match) saved() int    { return int(m >> 40) }
func (m match) length() int   { return int(m>>16) & (1<<24 - 1) }
func (m match) distance() int { return int(m & maxDistance) }

// common counts the bytes that are the same at two positions. Near the end it may count a few too many.
func (e *encoder) common(at, from int) int {
	for length := 0; at+length < e.size; length += 8 {
		if differ := e.word(at+length, 0) ^ e.word(from+length, 0); differ != 0 {
			return length + bits.TrailingZeros64(differ)/8
		}
	}
	return e.size - at
}

// best chooses among the last distance and some earlier positions with the same hash.
func (e *encoder) best(at, last, depth int) (best match) {
	first, second := e.word(at, 0), e.word(at, 8)
	if uint32(first^e.word(at-last, 0)) == 0 {
		best = newMatch(e.common(at, at-last), last, repeatBits)
	}
	from := at
	for range depth {
		from -= int(e.back[from&(MaxPlain-1)])
		distance := at - from
		if uint(distance-1) >= maxDistance {
			break
		}
		// Most matches are short, and a branch on each word would often be mispredicted.
		same := bits.TrailingZeros64(first ^ e.word(from, 0))
		same += bits.TrailingZeros64(second^e.word(from, 8)) & -(same >> 6)
		same += bits.TrailingZeros64(e.word(at, 16)^e.word(from, 16)) & -(same >> 7)
		length := same >> 3
		if length == 24 {
			length += e.common(at+24, from+24)
		}
		best = max(best, newMatch(length, distance, stepBits+bits.Len(uint(distance))))
	}
	return best
}

// parse cuts the text into steps.
func (e *encoder) parse() {
	done, last := 0, 1
	for at := 1; at < e.size-8; {
		here, back := e.word(at, 0), int(e.back[at&(MaxPlain-1)])
		if (uint32(here^e.word(at-back, 0)) != 0 || back == 0) && uint32(here^e.word(at-last, 0)) != 0 {
			at += 1 + (at-done)/hurryAfter
			continue
		}
		m := e.best(at, last, candidates)
		if m.saved() <= 0 {
			at++
			continue
		}
		for m.length() < shortMatch && at < e.size-8 {
			next := e.best(at+1, last, 1)
			if next.saved() <= m.saved()+2 {
				break
			}
			at, m = at+1, next
		}
		end, distance := min(e.size, at+m.length()), m.distance()
		for at > distance && e.text[(at-1)&(MaxPlain-1)] == e.text[(at-1-distance)&(MaxPlain-1)] && at > done {
			at--
		}
		e.add(done, at-done, end-at, distance, last)
		at, done, last = end, end, distance
	}
	if done < e.size {
		e.add(done, e.size-done, 0, last, last)
	}
}

// add notes literals and a match, in as many steps as they need.
func (e *encoder) add(from, count, length, distance, last int) {
	to, text := e.planes[literals][e.literals:], e.text[from:]
	*(*[16]byte)(to) = *(*[16]byte)(text)
	if count > 16 {
		copy(to, text[:count])
	}
	e.literals += count
	for ; count > maxLiterals; count -= maxLiterals {
		e.step(maxLiterals, 0)
	}
	isNew := 0
	if distance != last {
		isNew = 1
	}
	e.planes[distanceLows][e.distances], e.planes[distanceHighs][e.distances] = byte(distance-1), byte((distance-1)>>8)
	e.distances += isNew
	e.step(count, min(length, maxMatch)+isNew*newDistance)
	for length -= maxMatch; length > 0; length -= maxMatch {
		e.step(0, min(length, maxMatch))
	}
}

func (e *encoder) step(count, length int) {
	e.planes[literalCounts][e.steps], e.planes[matchLengths][e.steps] = byte(count), byte(length)
	e.steps++
}
