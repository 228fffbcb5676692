package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"weak"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/recipe"
	"swarmboot/internal/platform/vfs"
)

// A new piece that shares blocks with an old one nearly always has the old one's first or last block. So each writer leaves a file in
// endsDir: endsMagic, and then for each piece its name and 32 bits of each of those blocks' hashes. The files only nominate donors for
// recipes. They are never synced, need not follow gc, and may be lost or wrong.
const (
	endsDir   = "ends"
	endsMagic = "swbends1"
	endBytes  = len(piece.Name{}) + 8

	// leastEnds are about 4 MB of a disk. Fewer are not worth a file.
	leastEnds = 64
	// maxEnds keeps the newest 120 GB or so of disks, in 80 MB. What one rebuild changes, the one before has mostly changed too.
	maxEnds = 2 << 20
)

// noteEnds leaves out what gc moves, which is not new.
func (w *Writer) noteEnds(name piece.Name, plain []byte) {
	if w.usesReserve || len(plain) == 0 || len(plain)%piece.BlockSize != 0 {
		return
	}
	first, last := xxh3.Hash(plain[:piece.BlockSize]), xxh3.Hash(plain[len(plain)-piece.BlockSize:])
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.ends) < maxEnds*endBytes {
		w.ends = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(w.ends, name[:]...), uint32(first)), uint32(last))
	}
}

// writeEnds adds a file, and deletes the oldest. Each name sorts by its time, and ends in its count of pieces.
func (s *Store) writeEnds(ends []byte) {
	if len(ends) < leastEnds*endBytes {
		return
	}
	s.writeNote(endsDir, fmt.Sprint(strings.TrimSuffix(newPackName(), packSuffix), ".ends", len(ends)/endBytes), append([]byte(endsMagic), ends...))
	_, surplus := s.listEnds()
	for _, name := range surplus {
		_ = s.fs.Remove(s.path(endsDir, name)) // or the next writer will
	}
}

// listEnds returns the files that have the newest maxEnds pieces, the newest first, and the rest.
func (s *Store) listEnds() (newest, surplus []string) {
	names, _ := s.list(endsDir) // With none, pieces are sent whole.
	slices.Sort(names)
	room := maxEnds
	for _, name := range slices.Backward(names) {
		_, suffix, _ := strings.Cut(name, ".ends")
		count, err := strconv.Atoi(suffix)
		if err != nil || count <= 0 {
			continue // not the store's own
		}
		room -= min(count, maxEnds)
		if room >= 0 {
			newest = append(newest, name)
		} else {
			surplus = append(surplus, name)
		}
	}
	return newest, surplus
}

// Donors finds stored pieces that have blocks of new ones. It is safe for concurrent use.
type Donors struct {
	store *Store

	mu     sync.RWMutex
	loaded map[string]bool // the files
	names  []piece.Name
	byEnd  map[uint32]uint32 // into names
}

// sharedDonors lets publishes that overlap share one Donors, whose memory goes when the last has let go of it.
type sharedDonors struct {
	mu      sync.Mutex
	current weak.Pointer[Donors]
}

// Donors knows the pieces that have been written so far.
func (s *Store) Donors() *Donors {
	s.donors.mu.Lock()
	d := s.donors.current.Value()
	if d == nil || d.isOvergrown() {
		d = &Donors{store: s, loaded: map[string]bool{}, byEnd: map[uint32]uint32{}}
		s.donors.current = weak.Make(d)
	}
	s.donors.mu.Unlock()
	files, _ := s.listEnds()
	for _, file := range slices.Backward(files) {
		d.load(file)
	}
	return d
}

func (d *Donors) isOvergrown() bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return len(d.names) > maxEnds+maxEnds/4
}

func (d *Donors) load(file string) {
	d.mu.RLock()
	loaded := d.loaded[file]
	d.mu.RUnlock()
	if loaded {
		return
	}
	data, _ := vfs.ReadFile(d.store.fs, d.store.path(endsDir, file))
	data, known := bytes.CutPrefix(data, []byte(endsMagic))
	d.mu.Lock()
	defer d.mu.Unlock()
	for ; known && !d.loaded[file] && len(data) >= endBytes; data = data[endBytes:] {
		at := uint32(len(d.names))
		d.names = append(d.names, piece.Name(data))
		d.byEnd[binary.BigEndian.Uint32(data[endBytes-8:])], d.byEnd[binary.BigEndian.Uint32(data[endBytes-4:])] = at, at
	}
	d.loaded[file] = true
}

// Plans has one for each piece, which is given by its recipe.Hashes. It reads the donors, and leaves out any that are gone or damaged.
func (d *Donors) Plans(pieces [][]uint64) []recipe.Plan {
	cook := recipe.Cook{Read: d.store.Read}
	defer cook.Close()
	plans, blocksOf := make([]recipe.Plan, len(pieces)), map[piece.Name][]uint64{}
	for i, hashes := range pieces {
		for _, name := range d.nominate(hashes) {
			if _, tried := blocksOf[name]; !tried && d.store.Has(name) {
				plain, _ := cook.Donor(name)
				blocksOf[name] = recipe.Hashes(plain)
			}
			plans[i].Borrow(hashes, name, blocksOf[name])
		}
	}
	return plans
}

// LacksDonors says which of some pieces a recipe could not read. The others stay. It reads as a recipe does, perhaps from the page cache,
// so it proves nothing of the device. Nor need it: what a recipe gives is checked by its own name, and written anew.
func (l *Lease) LacksDonors(names []piece.Name) []bool {
	s := l.store
	s.collecting.RLock()
	defer s.collecting.RUnlock()
	t, buf := s.recent(), piece.NewBuffer(piece.MaxStored)
	defer piece.Recycle(buf)
	keys, lacks := make([]key, len(names)), make([]bool, len(names))
	for i, name := range names {
		_, err := s.readFrom(t, name, buf)
		keys[i], lacks[i] = keyOf(name), err != nil
	}
	l.relyOn(keys)
	return lacks
}

func (d *Donors) nominate(hashes []uint64) (names []piece.Name) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, hash := range hashes {
		if at, found := d.byEnd[uint32(hash)]; found && len(names) < recipe.MaxDonors && !slices.Contains(names, d.names[at]) {
			names = append(names, d.names[at])
		}
	}
	return names
}
