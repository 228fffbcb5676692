package store

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/image/piece"
)

// A key is 128 bits of a hash.
type key [16]byte

func keyOf(name piece.Name) key { return key(name[:]) }

func (k *key) compare(other *key) int {
	if c := cmp.Compare(binary.BigEndian.Uint64(k[:]), binary.BigEndian.Uint64(other[:])); c != 0 {
		return c
	}
	return cmp.Compare(binary.BigEndian.Uint64(k[8:]), binary.BigEndian.Uint64(other[8:]))
}

// prefix orders keys as compare does, but for ties.
func (k *key) prefix() uint32 { return binary.BigEndian.Uint32(k[:]) }

// A location is one copy of a piece.
type location struct{ pack, offset, size uint32 }

// An entry takes 32 bytes and holds no pointer.
type entry struct {
	key key
	location
	row uint32 // its place in the pack's table
}

// entries are sorted by key. A piece stored twice has two.
type entries []entry

// place is where a key would stand among some that are evenly spread. Keys are hashes, so that is nearly where it does.
func (k *key) place(among int) int {
	i, _ := bits.Mul64(binary.BigEndian.Uint64(k[:]), uint64(among))
	return int(i)
}

// sorted deals the entries into piles by their places, which leaves little to compare.
func (es entries) sorted() entries {
	const perPile = 4
	piles := len(es)/perPile + 1
	next := make([]int, piles+1) // where each pile's next entry goes
	for i := range es {
		next[es[i].key.place(piles)+1]++
	}
	for pile := range piles {
		next[pile+1] += next[pile]
	}
	dealt := make(entries, len(es))
	for i := range es {
		pile := es[i].key.place(piles)
		dealt[next[pile]] = es[i]
		next[pile]++
	}
	first := 0
	for _, end := range next[:piles] {
		slices.SortFunc(dealt[first:end], func(a, b entry) int { return a.key.compare(&b.key) })
		first = end
	}
	return dealt
}

// A few guesses touch a third of the memory that halving does. Each leaves about the square root of the last one's error.
const guesses, margin = 4, 6

// guess improves on a place for k, in entries that are not empty.
func (es entries) guess(k *key, at int) int {
	return min(max(at+k.place(len(es))-es[at].key.place(len(es)), 0), len(es)-1)
}

// settle returns the first place at which k could stand. A guess that is off by more than the margin only costs the halving.
func (es entries) settle(k *key, guess int) int {
	first, end := 0, len(es)
	if at := guess - margin; at >= 0 && es[at].key.compare(k) < 0 {
		first = at
	}
	if at := guess + margin; at < end && es[at].key.compare(k) >= 0 {
		end = at
	}
	return first + sort.Search(end-first, func(i int) bool { return es[first+i].key.compare(k) >= 0 })
}

// search returns the first place at which k could stand.
func (es entries) search(k key) int {
	at := len(es) / 2
	for range min(guesses, len(es)) {
		at = es.guess(&k, at)
	}
	return es.settle(&k, at)
}

// from returns the entries with a key, which start at first.
func (es entries) from(first int, k key) entries {
	end := first
	for end < len(es) && es[end].key == k {
		end++
	}
	return es[first:end]
}

func (es entries) find(k key) entries { return es.from(es.search(k), k) }

// findEach is find for count keys. It guesses for many in step, so that their waits for memory overlap.
func (es entries) findEach(count int, keyAt func(int) key) iter.Seq2[int, entries] {
	return func(yield func(int, entries) bool) {
		const together = 64 // their entries fit in the first cache
		var keys [together]key
		var at [together]int
		for first := 0; first < count; first += together {
			n := min(together, count-first)
			for i := range n {
				keys[i], at[i] = keyAt(first+i), len(es)/2
			}
			for range min(guesses+1, len(es)) { // the extra one fetches what settle reads
				for i := range n {
					at[i] = es.guess(&keys[i], at[i])
				}
			}
			for i := range n {
				if !yield(first+i, es.from(es.settle(&keys[i], at[i]), keys[i])) {
					return
				}
			}
		}
	}
}

// sum stands for some entries of one pack, in any order.
func (es entries) sum() (sum uint64) {
	for i := range es {
		sum += xxh3.HashSeed(es[i].key[:], uint64(es[i].offset)<<32|uint64(es[i].size)) * uint64(2*es[i].row+1)
	}
	return sum
}

// newestFirst orders the copies of one piece.
func (es entries) newestFirst() entries {
	if len(es) > 1 {
		slices.SortFunc(es, func(a, b entry) int { return cmp.Or(cmp.Compare(b.pack, a.pack), cmp.Compare(b.row, a.row)) })
	}
	return es
}
