package store

import (
	"cmp"
	"context"
	"slices"

	"swarmboot/internal/image/piece"
)

// Finder finds stored pieces by their plain bytes. Until it is closed, no process deletes a pack.
type Finder struct {
	store      *Store
	table      *table
	inspection *inspection
	proof      *Proof // knows which pieces have been read
	release    func()
}

// Pin waits for any deletion by gc to end, and keeps the next away until release.
func (s *Store) Pin(ctx context.Context) (release func(), err error) {
	return s.lock(ctx, &s.content, shared)
}

// NewFinder waits for any deletion to end, and deletes what killed writers left behind.
func (s *Store) NewFinder(ctx context.Context) (*Finder, error) {
	release, err := s.Pin(ctx)
	if err != nil {
		return nil, err
	}
	t, err := s.refresh()
	if err == nil {
		err = s.clearIncoming()
	}
	if err != nil {
		release()
		return nil, err
	}
	f := s.finderOf(t)
	f.release = release
	return f, nil
}

func (s *Store) finderOf(t *table) *Finder {
	return &Finder{store: s, table: t, inspection: s.inspect(t), proof: s.proofOf(t)}
}

// Close lets collection go on.
func (f *Finder) Close() { f.release() }

// Found is what a store has of some content.
type Found struct {
	Ref  piece.Ref // of a piece that seems to have it, or zero
	Held bool      // the piece has it, and is not known to be damaged
}

// A nominee is a row whose hint matches.
type nominee struct {
	asked int      // which content
	entry entry    // its key is the hint
	place location // of the row
	row   packRow  // zero if it is unreadable
	sum   key      // zero if the piece is to be read
}

// Find reads from the device the pieces that may have each content, until one does.
// It is safe for concurrent use, and quickest for hundreds at once.
func (f *Finder) Find(contents ...Content) []Found { return f.find(contents, false, nil) }

// find takes the word of a row's attestation if byAttestation is set, and then reads only the pieces that have no sums or are suspect.
// It notes the packs that it looks in, unless lookedIn is nil.
func (f *Finder) find(contents []Content, byAttestation bool, lookedIn map[uint32]bool) []Found {
	buf := piece.NewBuffer(piece.BufferSize)
	defer piece.Recycle(buf)
	finds, round := make([]Found, len(contents)), make([]nominee, 0, len(contents))
	nominate := func(asked int, e entry) {
		round = append(round, nominee{asked: asked, entry: e, place: f.table.packs[e.pack].rowAt(e.row)})
		if lookedIn != nil {
			lookedIn[e.pack] = true
		}
	}
	try := func() {
		f.readRows(round, buf, byAttestation)
		f.check(round, contents, finds)
	}
	// After a failed search, what is not found is only compressed again.
	_ = f.table.search(query{part: byHint, any: true}, len(contents), func(i int) key { return contents[i].Hint }, func(i int, rows entries) {
		if len(rows) > 0 {
			nominate(i, rows[0])
		}
	})
	try()
	var failed []nominee
	for _, n := range round {
		if !finds[n.asked].Held {
			failed = append(failed, n)
		}
	}
	untried := make([]entries, len(failed))
	_ = f.table.search(query{part: byHint}, len(failed), func(i int) key { return failed[i].entry.key }, func(i int, rows entries) {
		untried[i] = slices.DeleteFunc(slices.Clone(rows), func(e entry) bool { return e == failed[i].entry })
	})
	for {
		round = round[:0]
		for i, rows := range untried {
			if len(rows) > 0 && !finds[failed[i].asked].Held {
				nominate(failed[i].asked, rows[0])
				untried[i] = rows[1:]
			}
		}
		if len(round) == 0 {
			return finds
		}
		try()
	}
}

// readRows sorts the nominees by place, and reads neighbouring rows together. An image's rows are mostly near each other.
func (f *Finder) readRows(nominees []nominee, buf []byte, withSums bool) {
	const readBytes = 16 << 10 // as quick as two reads of one row
	slices.SortFunc(nominees, func(a, b nominee) int {
		return cmp.Or(cmp.Compare(a.place.pack, b.place.pack), cmp.Compare(a.place.offset, b.place.offset))
	})
	for len(nominees) > 0 {
		all, count := nominees[0].place, 0
		for _, n := range nominees {
			if n.place.pack != all.pack || n.place.offset-all.offset > readBytes {
				break
			}
			all.size, count = n.place.offset-all.offset+n.place.size, count+1
		}
		data, err := f.store.files.read(f.store.fs, f.table.packs[all.pack], all, buf)
		for i := 0; i < count && err == nil; i++ {
			n := &nominees[i]
			n.row = parseRow(data[n.place.offset-all.offset:], place{n.place.offset, n.place.size})
		}
		if withSums {
			f.readSums(nominees[:count], buf)
		}
		nominees = nominees[count:]
	}
}

// readSums takes neighbouring rows of one pack, in order.
func (f *Finder) readSums(nominees []nominee, buf []byte) {
	p := f.table.packs[nominees[0].place.pack]
	file := f.store.openSums(p)
	if file == nil {
		return
	}
	defer file.Close()
	first, last := p.sumAt(nominees[0].place.offset), p.sumAt(nominees[len(nominees)-1].place.offset)
	_, err := file.ReadAt(buf[:last-first+sumBytes], int64(first))
	for i := 0; i < len(nominees) && err == nil; i++ {
		nominees[i].sum = key(buf[p.sumAt(nominees[i].place.offset)-first:][:sumBytes])
	}
}

// check notes in finds which nominees have their content. It reads the pieces of those whose sums do not show that.
func (f *Finder) check(round []nominee, contents []Content, finds []Found) {
	var listed []*nominee
	var copies entries
	for i := range round {
		n := &round[i]
		if e := (entry{keyOf(n.row.name), location{n.place.pack, n.row.offset, n.row.size}, n.entry.row}); e.location == n.entry.location {
			attested := n.sum != key{} && n.row.attestation == attestationOf(n.row.name, sumOf(e.key, n.sum), contents[n.asked]) && f.store.seemsSound(e)
			finds[n.asked] = Found{piece.Ref{Name: n.row.name, Size: n.row.size}, attested}
			if !attested {
				listed, copies = append(listed, n), append(copies, e)
			}
		}
	}
	// After an error the rest are not held, so they are sent again.
	sound, _ := f.inspection.checkWith(context.Background(), copies, func(i int, stored []byte) bool {
		row, c, found := listed[i].row, contents[listed[i].asked], &finds[listed[i].asked]
		if row.attestation == attestationOf(row.name, checksumOf(stored), c) {
			found.Held = true
			return true
		}
		name := piece.Sum(stored)
		found.Held = name == row.name && decodesTo(stored, c)
		return keyOf(name) == copies[i].key
	})
	read := rowSet{}
	for i, is := range sound {
		if is {
			read.add(copies[i].pack, copies[i].row)
		}
	}
	f.store.rereader.change(func() { f.store.rereader.credit(f.proof, read) })
}

func decodesTo(stored []byte, c Content) bool {
	buf := piece.NewBuffer(piece.BufferSize)
	defer piece.Recycle(buf)
	plain, err := piece.Decode(buf, stored)
	return err == nil && Describe(plain) == c
}
