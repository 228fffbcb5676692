package base

import (
	"slices"
	"sync/atomic"

	"swarmboot/internal/index"
	"swarmboot/internal/piece"
)

// seenWords bounds a seen: exact for images up to 32 GiB, beyond which blocks share bits.
const seenWords = 1 << 17

// seen marks the blocks that one guest has read. A guest has a page cache of its own, so it seldom
// reads a block twice. This only steers what is kept: a wrong bit costs time.
type seen []atomic.Uint64

func newSeen(size int64) seen { return make(seen, min(size/blockSize/64+2, seenWords)) }

func (s seen) locate(e index.Entry) (low, high *atomic.Uint64, shift int64) {
	block, words := e.Offset/blockSize, int64(len(s))
	return &s[block/64%words], &s[(block/64+1)%words], block % 64
}

func (s seen) blocks(e index.Entry) blockSet {
	low, high, shift := s.locate(e)
	return blockSet(low.Load()>>shift | high.Load()<<(64-shift))
}

func (s seen) mark(e index.Entry, blocks blockSet) {
	low, high, shift := s.locate(e)
	low.Or(uint64(blocks) << shift)
	high.Or(uint64(blocks) >> (64 - shift))
}

// family is the open disks of one image. The list is replaced, never changed, under Pool.mu.
type family struct{ disks atomic.Pointer[[]*Disk] }

func (p *Pool) join(digest piece.Name, d *Disk) {
	p.mu.Lock()
	defer p.mu.Unlock()
	disks := []*Disk{d}
	if d.family = p.families[digest]; d.family != nil {
		disks = append(disks, *d.family.disks.Load()...)
	} else {
		d.family = new(family)
		p.families[digest] = d.family
	}
	d.family.disks.Store(&disks)
}

func (p *Pool) leave(digest piece.Name, d *Disk) {
	p.mu.Lock()
	defer p.mu.Unlock()
	disks := slices.DeleteFunc(slices.Clone(*d.family.disks.Load()), func(other *Disk) bool { return other == d })
	d.family.disks.Store(&disks)
	if len(disks) == 0 && p.families[digest] == d.family {
		delete(p.families, digest)
	}
}

// wantedAfter is the blocks of the part's piece that some guest will not have read once d has read the part.
func (d *Disk) wantedAfter(part *part) blockSet {
	spent := d.seen.blocks(part.Entry) | part.covered()
	for _, other := range *d.family.disks.Load() {
		if other != d {
			spent &= other.seen.blocks(part.Entry)
		}
	}
	return allBlocks(int(part.Length)) &^ spent
}
