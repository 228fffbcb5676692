package profile

import (
	"context"
	"hash/maphash"
	"math/bits"
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// outline is an image as a row of items, for comparing it with another. An item is a piece, or a whole leaf
// that the other image has too, so the cost follows what has changed. It takes 13 bytes an item.
type outline struct {
	keys   []uint64 // of the items' names. A collision would only spoil a guess.
	blocks []uint32 // where they start; index.MaxSize fits
	whole  []bool   // whether each is a leaf
}

// sharedLeaves returns the leaves that both images have, except those beside one that only one has.
// A changed run thus has pieces for neighbours, and never a leaf.
func sharedLeaves(a, b *layout) map[piece.Name]bool {
	inA, shared := make(map[piece.Name]bool, len(a.leaves)), map[piece.Name]bool{}
	for _, leaf := range a.leaves {
		inA[leaf.ref.Name] = true
	}
	for _, leaf := range b.leaves {
		if inA[leaf.ref.Name] {
			shared[leaf.ref.Name] = true
		}
	}
	var beside []page
	for _, leaves := range [][]page{a.leaves, b.leaves} {
		for i, leaf := range leaves {
			if !shared[leaf.ref.Name] {
				beside = append(beside, leaves[max(0, i-1):min(i+2, len(leaves))]...)
			}
		}
	}
	for _, leaf := range beside {
		delete(shared, leaf.ref.Name)
	}
	return shared
}

// leastEntryBytes is the least room that an entry takes in a leaf. Leaves are stored raw, so their sizes bound their entries.
const leastEntryBytes = 36

func readOutline(ctx context.Context, l *layout, shared map[piece.Name]bool) (*outline, error) {
	room := len(l.leaves)
	for _, leaf := range l.leaves {
		if !shared[leaf.ref.Name] {
			room += int(leaf.ref.Size) / leastEntryBytes
		}
	}
	o := &outline{make([]uint64, 0, room), make([]uint32, 0, room), make([]bool, 0, room)}
	for _, leaf := range l.leaves {
		if shared[leaf.ref.Name] {
			o.add(leaf.ref.Name, leaf.start, true)
			continue
		}
		entries, err := l.entries(ctx, leaf)
		if err != nil {
			return nil, err
		}
		for i := range entries {
			o.add(entries[i].Ref.Name, entries[i].Offset, false)
		}
	}
	return o, nil
}

func (o *outline) add(name piece.Name, offset int64, whole bool) {
	o.keys, o.blocks, o.whole = append(o.keys, name.Key()), append(o.blocks, uint32(offset/piece.BlockSize)), append(o.whole, whole)
}

func (o *outline) offset(item int32) int64 { return int64(o.blocks[item]) * piece.BlockSize }

// find returns the piece that starts at an offset, or the leaf in which one may. It tries the likely item first.
func (o *outline) find(offset int64, likely int32) (item int32, ok bool) {
	if int(likely) < len(o.blocks) && o.offset(likely) == offset {
		return likely, true
	}
	at, starts := slices.BinarySearch(o.blocks, uint32(offset/piece.BlockSize))
	if !starts {
		at--
	}
	return int32(at), offset < index.MaxSize && at >= 0 && (starts || o.whole[at])
}

// matches gives, for each item of a, an item of b with the same name, or -1.
// Among equal items it prefers the one that continues the last match.
func matches(a, b *outline) []int32 {
	firsts, matched := newFirsts(b.keys), make([]int32, len(a.keys))
	next := int32(0)
	for i, key := range a.keys {
		at := next
		if int(at) == len(b.keys) || b.keys[at] != key {
			at = *firsts.slot(key) - 1
		}
		matched[i] = at
		if at >= 0 {
			next = at + 1
		}
	}
	return matched
}

// firsts is a hash table of each key's first place in a list. It holds no keys, so it takes a quarter of a map's memory.
type firsts struct {
	keys  []uint64
	slots []int32 // a place plus 1, or 0; at least a third are 0
	seed  maphash.Seed
}

func newFirsts(keys []uint64) firsts {
	f := firsts{keys, make([]int32, len(keys)*3/2+1), maphash.MakeSeed()}
	for i, key := range slices.Backward(keys) {
		*f.slot(key) = int32(i + 1)
	}
	return f
}

// slot returns the key's slot, or the empty one that it would take.
func (f firsts) slot(key uint64) *int32 {
	at, _ := bits.Mul64(maphash.Comparable(f.seed, key), uint64(len(f.slots)))
	for f.slots[at] != 0 && f.keys[f.slots[at]-1] != key {
		at++
		if at == uint64(len(f.slots)) {
			at = 0
		}
	}
	return &f.slots[at]
}
