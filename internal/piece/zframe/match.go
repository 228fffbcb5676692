package zframe

import (
	"encoding/binary"
	"math/bits"
)

// How hard the encoder looks for matches. Changing one changes the names of new pieces, and nothing else.
const (
	hashBytes  = 6
	hashBits   = 15
	candidates = 3  // earlier places that are compared with each position
	hurryAfter = 64 // each such number of literals in a row makes the search skip one more byte

	literalBits = 6  // what a literal is taken to cost
	matchBits   = 11 // and a match, beside its distance's length in bits
	repeatBits  = 8  // and a match at the last one's distance
)

const (
	minMatch    = 4
	maxDistance = 1<<16 - 1
	slack       = 32 // lets the search and the copying of literals run past the end
	// maxSequences is the most that a block can count in two bytes.
	maxSequences = 0x7f00 - 1
)

// A sequence is some literals and then a match.
type sequence struct {
	literals, length uint32
	offset           uint32 // 1 repeats the last distance; any other is the distance plus 3
}

// A matcher cuts a text into literals and sequences.
type matcher struct {
	text      [MaxPlain + slack]byte
	latest    [1 << hashBits]uint16 // by hash: a position's low bits
	back      [MaxPlain]uint16      // by position: how far back the same hash came before
	literals  [maxBlock + slack]byte
	sequences [maxSequences]sequence
}

// word returns the 8 bytes at at+plus.
func (m *matcher) word(at, plus int) uint64 {
	at &= MaxPlain - 1
	return binary.LittleEndian.Uint64(m.text[at+plus : at+plus+8 : at+plus+8])
}

// load chains every position to the last one that starts with the same bytes, in a pass with no branches.
func (m *matcher) load(plain []byte) {
	clear(m.text[copy(m.text[:MaxPlain], plain):][:slack])
	clear(m.latest[:])
	const multiplier = 0x9e3779b185ebca87 << (64 - 8*hashBytes) % (1 << 64)
	for at := range m.back[:len(plain)] {
		latest := &m.latest[m.word(at, 0)*multiplier>>(64-hashBits)]
		m.back[at], *latest = uint16(at)-*latest, uint16(at)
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

// common counts the bytes that are the same at two positions. It may count a few past the end.
func (m *matcher) common(at, from, end int) (length int) {
	for ; at+length < end; length += 8 {
		if differ := m.word(at+length, 0) ^ m.word(from+length, 0); differ != 0 {
			return length + bits.TrailingZeros64(differ)/8
		}
	}
	return length
}

// best chooses among the last distance and some earlier positions with the same hash.
func (m *matcher) best(at, end, last int) (best match) {
	first, second := m.word(at, 0), m.word(at, 8)
	if uint32(first^m.word(at-last, 0)) == 0 {
		best = newMatch(m.common(at, at-last, end), last, repeatBits)
	}
	from := at
	for range candidates {
		from -= int(m.back[from&(MaxPlain-1)])
		distance := at - from
		if uint(distance-1) >= maxDistance {
			break
		}
		// Most matches are short, and a branch on each word would often be mispredicted.
		same := bits.TrailingZeros64(first ^ m.word(from, 0))
		same += bits.TrailingZeros64(second^m.word(from, 8)) & -(same >> 6)
		same += bits.TrailingZeros64(m.word(at, 16)^m.word(from, 16)) & -(same >> 7)
		length := same >> 3
		if length == 24 {
			length += m.common(at+24, from+24, end)
		}
		best = max(best, newMatch(length, distance, matchBits+bits.Len(uint(distance))))
	}
	return best
}

// parse cuts one block of the text. Its matches may reach into the block before.
func (m *matcher) parse(done, end int) (literals []byte, sequences []sequence) {
	literals, sequences = m.literals[:0], m.sequences[:0]
	last := 1
	for at := max(done, 1); at < end-8 && len(sequences) < maxSequences; {
		here, back := m.word(at, 0), int(m.back[at&(MaxPlain-1)])
		if (uint32(here^m.word(at-back, 0)) != 0 || back == 0) && uint32(here^m.word(at-last, 0)) != 0 {
			at += 1 + (at-done)/hurryAfter
			continue
		}
		found := m.best(at, end, last)
		if found.saved() <= 0 || found.length() < minMatch {
			at++
			continue
		}
		until, distance := min(end, at+found.length()), found.distance()
		for at > distance && m.text[(at-1)&(MaxPlain-1)] == m.text[(at-1-distance)&(MaxPlain-1)] && at > done {
			at--
		}
		count := at - done
		if room := literals[len(literals):cap(literals)]; count <= 16 {
			*(*[16]byte)(room) = *(*[16]byte)(m.text[done:])
		} else {
			copy(room, m.text[done:at])
		}
		literals = literals[:len(literals)+count]
		offset := distance + 3
		// After no literals, offset 1 means another distance. A block may follow one that was stored raw.
		if distance == last && count > 0 && len(sequences) > 0 {
			offset = 1
		}
		sequences = append(sequences, sequence{uint32(count), uint32(until - at), uint32(offset)})
		at, done, last = until, until, distance
	}
	return append(literals, m.text[done:end]...), sequences
}
