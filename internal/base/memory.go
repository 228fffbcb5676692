package base

import (
	"math/bits"
	"sync"

	"golang.org/x/sys/unix"

	"swarmboot/internal/piece"
)

const shards = 16

// memory holds single decoded blocks in an arena outside the Go heap, where they do not
// raise the collector's target. No slice of the arena leaves a shard's lock: bytes are copied
// in and out under it, so a block cannot be reused while someone reads it.
type memory struct {
	shards [shards]shard
	unmap  func()
}

type shard struct {
	mu     sync.Mutex
	arena  []byte   // nil once closed
	free   []uint32 // a stack, so that few of the arena's pages are ever touched
	pieces map[piece.Name]*decoded
	ring   decoded  // ring.next is the most recently used, ring.prev the least
	spare  *decoded // unused records, linked by next
}

// decoded is the kept blocks of one piece.
type decoded struct {
	name       piece.Name
	prev, next *decoded
	present    blockSet
	length     uint32
	reread     bool       // a guest came back to it, so having been read says nothing
	slots      [64]uint32 // where in the arena each present block is
}

func newMemory(limit int64) *memory {
	blocks := int(max(limit/shards/blockSize, 64))
	m := &memory{}
	arena, err := unix.Mmap(-1, 0, shards*blocks*blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	m.unmap = sync.OnceFunc(func() { _ = unix.Munmap(arena) })
	if err != nil {
		return m // keeps nothing, as if closed
	}
	for i := range m.shards {
		s := &m.shards[i]
		s.arena, s.pieces = arena[i*blocks*blockSize:][:blocks*blockSize], map[piece.Name]*decoded{}
		s.ring.next, s.ring.prev = &s.ring, &s.ring
		for slot := blocks - 1; slot >= 0; slot-- {
			s.free = append(s.free, uint32(slot))
		}
	}
	return m
}

func (m *memory) close() {
	for i := range m.shards {
		s := &m.shards[i]
		s.mu.Lock()
		s.arena, s.pieces = nil, nil
		s.mu.Unlock()
	}
	m.unmap()
}

func (m *memory) lock(name piece.Name) *shard {
	s := &m.shards[name[9]%shards]
	s.mu.Lock()
	return s
}

// read fills a part if all its blocks are here.
func (m *memory) read(part *part) bool {
	s := m.lock(part.Ref.Name)
	defer s.mu.Unlock()
	d := s.pieces[part.Ref.Name]
	if d == nil || d.length != part.Length || part.touches()&^d.present != 0 {
		return false
	}
	for dst, at := part.dst, part.skip; len(dst) > 0; {
		n := copy(dst, s.block(d.slots[at/blockSize])[at%blockSize:])
		dst, at = dst[n:], at+n
	}
	d.unlink()
	s.ring.insert(d)
	return true
}

// keep adds the wanted blocks of a piece.
func (m *memory) keep(name piece.Name, plain []byte, wanted blockSet, reread bool) {
	s := m.lock(name)
	defer s.mu.Unlock()
	if s.arena == nil || wanted == 0 {
		return
	}
	d := s.pieces[name]
	if d != nil {
		d.unlink()
	} else {
		if d = s.spare; d == nil {
			d = new(decoded)
		}
		s.spare = d.next
		*d = decoded{name: name, length: uint32(len(plain))}
		s.pieces[name] = d
	}
	wanted &^= d.present
	for len(s.free) < bits.OnesCount64(uint64(wanted)) {
		s.release(s.ring.prev, ^blockSet(0))
	}
	d.present, d.reread = d.present|wanted, d.reread || reread
	for ; wanted != 0; wanted &= wanted - 1 {
		i, top := bits.TrailingZeros64(uint64(wanted)), len(s.free)-1
		d.slots[i], s.free = s.free[top], s.free[:top]
		copy(s.block(d.slots[i]), plain[i*blockSize:])
	}
	s.ring.insert(d)
}

// trim frees the blocks of a piece that are no longer wanted.
func (m *memory) trim(name piece.Name, wanted blockSet) {
	s := m.lock(name)
	defer s.mu.Unlock()
	if d := s.pieces[name]; d != nil && !d.reread {
		s.release(d, ^wanted)
	}
}

func (s *shard) release(d *decoded, blocks blockSet) {
	blocks &= d.present
	d.present &^= blocks
	for ; blocks != 0; blocks &= blocks - 1 {
		s.free = append(s.free, d.slots[bits.TrailingZeros64(uint64(blocks))])
	}
	if d.present == 0 {
		d.unlink()
		delete(s.pieces, d.name)
		d.next, s.spare = s.spare, d
	}
}

func (s *shard) block(slot uint32) []byte { return s.arena[int(slot)*blockSize:][:blockSize] }

func (d *decoded) unlink() { d.prev.next, d.next.prev = d.next, d.prev }

// insert puts other just after d.
func (d *decoded) insert(other *decoded) {
	other.prev, other.next = d, d.next
	d.next.prev, d.next = other, other
}
