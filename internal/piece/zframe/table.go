package zframe

import "math/bits"

const (
	symbols   = 64 // more than any of the three codes has
	maxStates = 1 << 9
	minLog    = 5
)

// A table is a finite-state entropy code for one field of a block's sequences. Its states are numbered
// from 1<<log, so that shifting out a state's low bits leaves a number from a symbol's share to twice that.
type table struct {
	counts [symbols]int32 // first of the block's symbols, and then of their states
	log    uint8
	rules  [symbols]rule
	states [maxStates]uint16 // each symbol's in turn
}

type rule struct {
	costBias  uint32 // added to a state, it has the number of bits to shift out in its high half
	stateBias uint32 // added to what is left of the state, it gives a place in states
}

func (t *table) cost(state uint32, symbol uint8) uint8 {
	return uint8((state + t.rules[symbol%symbols].costBias) >> 16)
}

func (t *table) next(state uint32, symbol, cost uint8) uint32 {
	return uint32(t.states[(state>>(cost&31)+t.rules[symbol%symbols].stateBias)%maxStates])
}

// start returns one of a symbol's states.
func (t *table) start(symbol uint8) uint32 { return t.next(uint32(t.counts[symbol]), symbol, 0) }

// build makes the code from counts, which add up to total, and appends its description.
func (t *table) build(out []byte, total int, maxLog int) []byte {
	t.share(total, maxLog)
	size := uint32(1) << t.log
	var owners [maxStates]uint8
	var places [symbols]uint32
	var at, place uint32
	for symbol, count := range t.counts {
		for range count {
			owners[at], at = uint8(symbol), (at+size/2+size/8+3)&(size-1)
		}
		most := uint32(t.log) + 1 - uint32(bits.Len32(uint32(count)))
		t.rules[symbol] = rule{most<<16 - uint32(count)<<most, place - uint32(count)}
		places[symbol], place = place, place+uint32(count)
	}
	for state, symbol := range owners[:size] {
		t.states[places[symbol]] = uint16(size) + uint16(state)
		places[symbol]++
	}
	return t.describe(out)
}

// share divides the states among the symbols, in proportion to their counts.
func (t *table) share(total, maxLog int) {
	used := 0
	for _, count := range t.counts {
		used += int(min(count, 1))
	}
	if used == 1 { // a description needs two symbols
		t.counts[min(t.counts[0], 1)]++
	}
	t.log = uint8(min(maxLog, max(minLog, bits.Len(uint(used))+1, bits.Len(uint(total))-2)))
	spare := int32(1) << t.log
	for symbol, count := range t.counts {
		if count > 0 {
			t.counts[symbol] = max(1, (count<<t.log+int32(total)/2)/int32(total))
			spare -= t.counts[symbol]
		}
	}
	for spare != 0 { // the commonest symbols feel a change least
		commonest := &t.counts[0]
		for symbol := range t.counts {
			if t.counts[symbol] > *commonest {
				commonest = &t.counts[symbol]
			}
		}
		change := max(spare, -max(1, *commonest/8))
		*commonest, spare = *commonest+change, spare-change
	}
}

// describe appends each symbol's share, in as few bits as the states that are left allow.
func (t *table) describe(out []byte) []byte {
	var buf [2*symbols + 8]byte
	w := bitWriter{}.add(uint64(t.log-minLog), 4)
	for symbol, left := 0, int32(1)<<t.log; left > 0; {
		count := t.counts[symbol]
		value, width := count+1, uint8(bits.Len32(uint32(left+1)))
		switch unused := 1<<width - 1 - (left + 1); {
		case value < unused:
			width--
		case value >= 1<<(width-1):
			value += unused
		}
		w, left, symbol = w.add(uint64(value), width), left-count, symbol+1
		for more := count == 0; more; {
			var zeros uint64
			for ; zeros < 3 && t.counts[symbol] == 0; zeros++ {
				symbol++
			}
			w, more = w.add(zeros, 2), zeros == 3
		}
		w = w.flush(buf[:])
	}
	return append(out, w.end(buf[:])...)
}
