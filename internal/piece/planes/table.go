package planes

import "encoding/binary"

// A table decodes a Huffman code. For any next maxCodeBits bits, it has their first code's length and byte.
type table struct {
	entries [codeSpace * 2]byte
	bytes   [maxCodeBits + 1][256]byte // by code length
}

// read parses code lengths, and reports whether they make a complete code.
func (t *table) read(in []byte) (rest []byte, ok bool) {
	var counts [maxCodeBits + 1]int
	nibbles, length := 0, 0
	for b := 0; b < 256; nibbles++ {
		if nibbles>>1 >= len(in) {
			return nil, false
		}
		nibble := int(in[nibbles>>1] >> (nibbles & 1 * 4) & 15)
		if nibble <= maxCodeBits {
			length = nibble
			t.bytes[length][byte(counts[length])] = byte(b)
			counts[length]++
			b++
			continue
		}
		run := min(256-b, repeats[nibble&3])
		if length > 0 {
			for i := range t.bytes[length][counts[length]:][:run] {
				t.bytes[length][byte(counts[length]+i)] = byte(b + i)
			}
			counts[length] += run
		}
		b += run
	}
	free := t.entries[:]
	for length := 1; length <= maxCodeBits; length++ {
		span := 2 * codeSpace >> length
		if counts[length]*span > len(free) {
			return nil, false
		}
		fill(free, t.bytes[length][:counts[length]], length)
		free = free[counts[length]*span:]
	}
	return in[(nibbles+1)/2:], len(free) == 0
}

func fill(entries, bytes []byte, length int) {
	span := 2 * codeSpace >> length
	for _, b := range bytes {
		four := (uint64(b)<<8 | uint64(length)) * 0x0001_0001_0001_0001
		switch own := entries[:span]; span {
		case 2:
			binary.LittleEndian.PutUint16(own, uint16(four))
		case 4:
			binary.LittleEndian.PutUint32(own, uint32(four))
		case 8:
			binary.LittleEndian.PutUint64(own, four)
		default:
			for ; len(own) >= 16; own = own[16:] {
				binary.LittleEndian.PutUint64(own, four)
				binary.LittleEndian.PutUint64(own[8:], four)
			}
		}
		entries = entries[span:]
	}
}
