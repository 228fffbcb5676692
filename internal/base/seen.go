package base

import (
	"slices"
	"sync"
	"sync/atomic"

	"swarmboot/internal/index"
	"swarmboot/internal/piece"
)

// seenWords bounds a seen: exact for images up to 32 GiB, beyond which blocks share bits.
const seenWords = 1 << 17

// seen marks the blocks that one guest has read. A guest has a page cache of its own, so it seldom
// reads a block twice. This only steers what is kept: a wrong bit costs time.
type seen struct{ words []atomic.Uint64 }

func newSeen(size int64) *seen {
	return &seen{make([]atomic.Uint64, min(size/blockSize/64+2, seenWords))}
}

func (s *seen) locate(e index.Entry) (low, high *atomic.Uint64, shift int64) {
	block, words := e.Offset/blockSize, int64(len(s.words))
	return &s.words[block/64%words], &s.words[(block/64+1)%words], block % 64
}

func (s *seen) blocks(e index.Entry) blockSet {
	low, high, shift := s.locate(e)
	return blockSet(low.Load()>>shift | high.Load()<<(64-shift))
}

func (s *seen) mark(e index.Entry, blocks blockSet) {
	low, high, shift := s.locate(e)
	low.Or(uint64(blocks) << shift)
	high.Or(uint64(blocks) >> (64 - shift))
}

// family is the guests of one image. The list is replaced, never changed, under Pool.mu.
type family struct{ guests atomic.Pointer[[]*seen] }

// join adds a guest to its image's family. leave may be called more than once.
func (p *Pool) join(digest piece.Name, guest *seen) (f *family, leave func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	guests := []*seen{guest}
	if f = p.families[digest]; f != nil {
		guests = append(guests, *f.guests.Load()...)
	} else {
		f = new(family)
		p.families[digest] = f
	}
	f.guests.Store(&guests)
	return f, sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		rest := slices.DeleteFunc(slices.Clone(*f.guests.Load()), func(other *seen) bool { return other == guest })
		if f.guests.Store(&rest); len(rest) == 0 {
			delete(p.families, digest)
		}
	})
}

// wantedAfter returns the blocks of the part's piece that some guest will not have read once d
// has read the part, and how many other guests have read none of it.
func (d *Disk) wantedAfter(part *part) (wanted blockSet, yetToCome int) {
	all := allBlocks(int(part.Length))
	spent := d.seen.blocks(part.Entry) | part.covered()
	for _, other := range *d.family.guests.Load() {
		if other != d.seen {
			blocks := other.blocks(part.Entry)
			if spent &= blocks; blocks&all == 0 {
				yetToCome++
			}
		}
	}
	return all &^ spent, yetToCome
}
