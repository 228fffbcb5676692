package planes

import "slices"

const (
	maxCodeBits = 11
	codeSpace   = 1 << maxCodeBits
)

// codeLengths gives each byte's length in a Huffman code, or 0 for a byte that does not occur.
// Codes are assigned in order of length, and then of byte.
type codeLengths [256]uint8

// chooseLengths returns a complete code, and the bits that it takes for these counts.
func chooseLengths(counts *[256]uint32) (lengths codeLengths, total int) {
	rarestFirst := make([]uint32, 0, 256) // a count, and then its byte
	for b, count := range counts {
		if count > 0 {
			rarestFirst = append(rarestFirst, count<<8|uint32(b))
		}
	}
	if len(rarestFirst) == 1 {
		rarestFirst = append(rarestFirst, ^rarestFirst[0]&255)
	}
	slices.Sort(rarestFirst)
	perLength, length := treeDepths(rarestFirst), maxCodeBits
	for _, key := range rarestFirst {
		for perLength[length] == 0 {
			length--
		}
		perLength[length]--
		lengths[byte(key)] = uint8(length)
		total += length * int(key>>8)
	}
	return lengths, total
}

// treeDepths counts the leaves at each depth of a Huffman tree that is pruned to maxCodeBits.
func treeDepths(rarestFirst []uint32) (perDepth [maxCodeBits + 1]int) {
	var weight [512]uint32 // the leaves, and then the inner nodes as they are made
	var parent, depth [512]uint16
	leaves := len(rarestFirst)
	for i, key := range rarestFirst {
		weight[i] = key >> 8
	}
	for leaf, inner, next := 0, leaves, leaves; next < 2*leaves-1; next++ {
		for range 2 {
			child := inner
			if leaf < leaves && (inner == next || weight[leaf] <= weight[inner]) {
				child, leaf = leaf, leaf+1
			} else {
				inner++
			}
			weight[next] += weight[child]
			parent[child] = uint16(next)
		}
	}
	excess := -codeSpace
	for node := 2*leaves - 3; node >= 0; node-- {
		if depth[node] = depth[parent[node]] + 1; node < leaves {
			perDepth[min(depth[node], maxCodeBits)]++
			excess += codeSpace >> min(depth[node], maxCodeBits)
		}
	}
	for ; excess > 0; excess-- { // a leaf goes one deeper, and one of the deepest moves in beside it
		above := maxCodeBits - 1
		for perDepth[above] == 0 {
			above--
		}
		perDepth[above]--
		perDepth[above+1] += 2
		perDepth[maxCodeBits]--
	}
	return perDepth
}

func (lengths *codeLengths) codes() (codes [256]uint16) {
	var next [maxCodeBits + 2]uint16 // by length, in codeSpace
	for _, length := range lengths {
		next[length+1] += codeSpace >> length
	}
	next[1] = 0
	for length := 2; length <= maxCodeBits; length++ {
		next[length] += next[length-1]
	}
	for b, length := range lengths {
		codes[b] = next[length] >> (maxCodeBits - length)
		next[length] += codeSpace >> length
	}
	return codes
}

// repeats says how many more bytes have the last length, for the four values of a nibble that are not lengths.
var repeats = [4]int{2, 4, 8, 32}

func (lengths *codeLengths) append(out []byte) []byte {
	nibbles := make([]byte, 0, 257)
	for b, last := 0, uint8(0); b < 256; {
		run, choice := 0, len(repeats)-1
		for b+run < 256 && run < repeats[choice] && lengths[b+run] == last {
			run++
		}
		for choice >= 0 && repeats[choice] > run {
			choice--
		}
		if choice >= 0 {
			nibbles, b = append(nibbles, byte(maxCodeBits+1+choice)), b+repeats[choice]
		} else {
			nibbles, last, b = append(nibbles, lengths[b]), lengths[b], b+1
		}
	}
	for nibbles = append(nibbles, 0); len(nibbles) >= 2; nibbles = nibbles[2:] {
		out = append(out, nibbles[0]|nibbles[1]<<4)
	}
	return out
}
