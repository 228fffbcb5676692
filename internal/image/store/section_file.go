package store

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/zeebo/xxh3"

	"swarmboot/internal/platform/longlock"
	"swarmboot/internal/platform/vfs"
)

// A section's file says that its leaves and their pieces are at some rows of packs with these names and tables. That stays true wherever
// and whenever the file is read, so an old or a foreign one is only of no use. It is never synced. See docs/formats/store.md.
const (
	sectionSuffix = ".use1"
	sectionMagic  = "swbuse01"
	// sectionCacheBytes hold the sections of a few hundred large releases.
	sectionCacheBytes = 32 << 20
)

func sectionFile(k key) string { return hex.EncodeToString(k[:]) + sectionSuffix }

func sectionSum(k key, data []byte) uint64 { return xxh3.HashSeed(data, xxh3.Hash(k[:])) }

func (s *Store) saveSection(t *table, k key, rows rowSet) {
	if !s.keeps {
		return
	}
	data := []byte(sectionMagic)
	for number, bitmap := range rows.packs() {
		p := t.packs[number]
		data = binary.BigEndian.AppendUint64(append(append(data, byte(len(p.name))), p.name...), p.sum)
		encoded, _ := bitmap.ToBytes() // a buffer fails no write
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(encoded))), encoded...)
	}
	if s.hasRoomToSpare(int64(len(data))) {
		s.writeNote(usesDir, sectionFile(k), binary.BigEndian.AppendUint64(data, sectionSum(k, data)))
	}
}

// loadSection returns nil unless the section has a sound file, and the table has its packs or gc has just moved their rows.
func (s *Store) loadSection(t *table, k key) rowSet {
	data, _ := vfs.ReadFile(s.fs, s.path(usesDir, sectionFile(k)))
	end := len(data) - 8
	if end < len(sectionMagic) || !bytes.HasPrefix(data, []byte(sectionMagic)) || sectionSum(k, data[:end]) != binary.BigEndian.Uint64(data[end:]) {
		return nil
	}
	rows, anyMoved := rowSet{}, false
	for data = data[len(sectionMagic):end]; len(data) > 0; {
		name, rest, ok := cutName(data)
		if !ok || len(rest) < 12 || len(rest)-12 < int(binary.BigEndian.Uint32(rest[8:])) {
			return nil
		}
		sum, length, bitmap := binary.BigEndian.Uint64(rest), binary.BigEndian.Uint32(rest[8:]), roaring.New()
		if bitmap.UnmarshalBinary(rest[12:][:length]) != nil || bitmap.IsEmpty() {
			return nil
		}
		data = rest[12+length:]
		if p := t.named[name]; p != nil && p.sum == sum {
			rows.addAll(rowSet{p.number: bitmap})
			continue
		}
		anyMoved = true
		if !s.followMoves(movedPack{name, sum}, bitmap, rows) {
			return nil
		}
	}
	if anyMoved && rows.soundIn(t, nil) {
		rows.shrink()
		s.saveSection(t, k, rows)
	}
	return rows
}

// A movedPack is one that the running collection has deleted.
type movedPack struct {
	name string
	sum  uint64
}

// A move says where a row of such a pack has gone.
type move struct{ from, pack, row uint32 }

// followMoves adds to a set the copies that have taken the place of some rows. It spares a look-up for every piece of every section
// that had a row in the pack.
func (s *Store) followMoves(from movedPack, rows *roaring.Bitmap, to rowSet) (all bool) {
	known, _ := s.moves.Load(from)
	moves, _ := known.([]move)
	for row := range roaring.Values(rows) {
		i, found := slices.BinarySearchFunc(moves, row, func(m move, row uint32) int { return int(m.from) - int(row) })
		if !found {
			return false
		}
		to.add(moves[i].pack, moves[i].row)
	}
	return true
}

// pruneSections forgets all sections but some.
func (s *Store) pruneSections(kept map[key]bool) {
	s.sections.retain(kept)
	names, _ := s.listOwn(usesDir, ownSection()) // they only take room
	s.giveUp(usesDir, slices.DeleteFunc(names, func(name string) bool {
		k, _ := hex.DecodeString(name[:2*len(key{})])
		return kept[key(k)]
	}))
}

// sectionCache drops sections at random when it is full.
type sectionCache struct {
	mu    sync.RWMutex
	rows  map[key]rowSet
	bytes int

	turns [1024]longlock.Mutex // by key
}

// takeTurn keeps others from working out a section until done, so that images which are counted together do that once.
func (c *sectionCache) takeTurn(k key) (done func()) {
	turn := &c.turns[k.place(len(c.turns))]
	turn.Lock()
	return turn.Unlock
}

func (c *sectionCache) get(k key) rowSet {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.rows[k]
}

func (c *sectionCache) put(k key, rows rowSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(k)
	for other := range c.rows {
		if c.bytes < sectionCacheBytes {
			break
		}
		c.drop(other)
	}
	if c.rows == nil {
		c.rows = map[key]rowSet{}
	}
	c.rows[k], c.bytes = rows, c.bytes+rows.memory()
}

func (c *sectionCache) retain(kept map[key]bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for k := range c.rows {
		if !kept[k] {
			c.drop(k)
		}
	}
}

// drop needs mu.
func (c *sectionCache) drop(k key) {
	c.bytes -= c.rows[k].memory()
	delete(c.rows, k)
}
