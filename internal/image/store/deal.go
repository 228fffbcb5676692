package store

import (
	"context"
	"errors"
	"io"
	"slices"
)

// This file deals a release's rereading among the origins. Nobody assigns the parts. Each origin begins at its own end of the packs,
// tells the others which pieces it has found sound, and leaves out those that it hears of. So they meet where their speeds
// put them, and an origin that hears nothing reads everything. Their packs need not be alike: that only keeps the parts in long runs.

// tellKeys is the most pieces that are told, or heard, at once.
const tellKeys = 8192

// A Seat is one origin's place among those that reread a release. The zero Seat is the only one.
type Seat struct{ Number, Among int }

// arrange takes packs from the oldest to the newest. Seats come in pairs, which begin at the two ends of their
// part and go toward each other, and then on around the ring.
func (s Seat) arrange(packs []uint32) (_ []uint32, backward bool) {
	start := len(packs) * (s.Number + s.Number%2) / max(1, s.Among)
	packs, backward = slices.Concat(packs[start:], packs[:start]), s.Number%2 == 1
	if backward {
		slices.Reverse(packs)
	}
	return packs, backward
}

// Deal makes the Proof that of a release, whose rereading this origin shares with others.
func (p *Proof) Deal(seat Seat) {
	seat.Among = max(seat.Among, 1)
	p.store.rereader.change(func() { p.seat = seat })
}

// headStart is the demand for reading that is done before anybody asks for a verdict.
func (p *Proof) headStart() demand {
	p.store.rereader.mu.Lock()
	defer p.store.rereader.mu.Unlock()
	return demand{urgent: p.seat != Seat{}, dealt: p.seat != Seat{}}
}

// A teller has the copies that a call of Tell has yet to pass on. The rereader's lock guards it.
type teller struct {
	untold rowSet
	news   chan struct{} // has a token if there are some
}

func (t *teller) note(rows rowSet) {
	t.untold.addAll(rows)
	if len(t.news) == 0 {
		t.news <- struct{}{}
	}
}

// Tell passes send the pieces that the Proof has found sound, and those that it finds later, until send fails or ctx ends.
// Each is the first 16 bytes of its name.
func (p *Proof) Tell(ctx context.Context, send func([]byte) error) error {
	s, t := p.store, &teller{untold: rowSet{}, news: make(chan struct{}, 1)}
	s.rereader.change(func() { p.tellers[t] = true; t.note(p.sound) })
	defer s.rereader.change(func() { delete(p.tellers, t) })
	for {
		select {
		case <-t.news:
		case <-ctx.Done():
			return ctx.Err()
		}
		var rows rowSet
		s.rereader.change(func() { rows, t.untold = t.untold, rowSet{} })
		if err := s.tell(rows, send); err != nil {
			return err
		}
	}
}

// tell leaves out the copies that have been lost since they were read.
func (s *Store) tell(rows rowSet, send func([]byte) error) error {
	t := s.recent()
	for number, own := range rows.packs() {
		if t.packs[number] == nil {
			continue
		}
		copies, err := s.entriesAt(t, t.packs[number], own)
		if err != nil {
			return err
		}
		for some := range slices.Chunk(copies, tellKeys) {
			keys := make([]byte, 0, len(some)*len(key{}))
			for _, e := range some {
				if s.seemsSound(e) {
					keys = append(keys, e.key[:]...)
				}
			}
			if err := send(keys); err != nil {
				return err
			}
		}
	}
	return nil
}

// Hear takes what another origin's Proof of the same publish tells. That counts only until the stream ends,
// since from then on the other origin may be dead, or may have freed the pieces.
func (p *Proof) Hear(stream io.Reader) error {
	const keyBytes = len(key{})
	s, heard := p.store, &rowSet{}
	s.rereader.change(func() { p.heard[heard] = true })
	defer s.rereader.change(func() { delete(p.heard, heard) })
	for buf, have := make([]byte, tellKeys*keyBytes), 0; ; {
		n, err := io.ReadAtLeast(stream, buf[have:], keyBytes-have)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		have += n
		rows := rowSet{}
		err = s.recent().lookUp(have/keyBytes, func(i int) key { return key(buf[i*keyBytes:]) }, func(_ int, copies entries) {
			for _, e := range copies { // an image may use any of them
				rows.add(e.pack, e.row)
			}
		})
		if err != nil {
			return err
		}
		have = copy(buf, buf[have/keyBytes*keyBytes:have])
		s.rereader.change(func() {
			heard.addAll(rows)
			for _, n := range s.rereader.needs {
				if n.proof == p && n.dealt {
					n.left.remove(rows)
				}
			}
		})
	}
}
