package store

import (
	"context"
	"slices"
	"sync/atomic"

	"swarmboot/internal/image/piece"
)

// A Proof knows which copies have been read from the device since it began, and has the store's rereader read more.
// It is safe for concurrent use.
type Proof struct {
	// Yield, if it is set before the Proof's first use, is called before each read that the Proof asks for, and may delay it.
	Yield func(ctx context.Context, urgent bool)

	store *Store
	began uint64           // on the rereader's clock
	old   map[string]*pack // the packs that the store had then, by name
	bytes atomic.Int64

	// The rereader's lock guards the rest.
	sound   rowSet
	seat    Seat
	heard   map[*rowSet]bool // for each origin that is being heard, the copies of the pieces that it has read
	tellers map[*teller]bool
}

// A demand says what a Proof must establish of some copies, and how soon.
type demand struct {
	newToo bool // even those that have been written since it began are read
	urgent bool // jobs wait for it
	dealt  bool // another origin's reading will do
}

// NewProof returns a Proof that has read nothing.
func (s *Store) NewProof() (*Proof, error) {
	t, err := s.refresh()
	if err != nil {
		return nil, err
	}
	return s.proofOf(t), nil
}

func (s *Store) proofOf(t *table) *Proof {
	return &Proof{store: s, began: s.rereader.clock.Add(1), old: t.named, sound: rowSet{}, heard: map[*rowSet]bool{}, tellers: map[*teller]bool{}}
}

// Bytes is about how much has been read at its request.
func (p *Proof) Bytes() int64 { return p.bytes.Load() }

// Damaged lists an image's pages and pieces that have no sound copy, as far as the pages present tell.
func (p *Proof) Damaged(ctx context.Context, r Record) ([]piece.Ref, error) {
	return p.damaged(ctx, r, demand{newToo: true})
}

// DamagedOld is Damaged, but does not read the pieces that have been written since the Proof began.
func (p *Proof) DamagedOld(ctx context.Context, r Record) ([]piece.Ref, error) {
	return p.damaged(ctx, r, demand{})
}

// DamagedUrgently is DamagedOld for a release that jobs wait for. Other readings pause meanwhile.
func (p *Proof) DamagedUrgently(ctx context.Context, r Record) ([]piece.Ref, error) {
	return p.damaged(ctx, r, demand{urgent: true})
}

// DamagedDealt is DamagedUrgently, but does not read the pieces that another origin has, as far as Hear still says so at the end.
func (p *Proof) DamagedDealt(ctx context.Context, r Record) ([]piece.Ref, error) {
	return p.damaged(ctx, r, demand{urgent: true, dealt: true})
}

func (p *Proof) damaged(ctx context.Context, r Record, d demand) ([]piece.Ref, error) {
	s := p.store
	defer s.rereader.enrol(p)()
	losses := s.losses.Load()
	t, err := s.refresh()
	if err != nil {
		return nil, err
	}
	used, err := s.uses(ctx, t, r.Digest, r.Size)
	if err != nil {
		return nil, err
	}
	allSound, err := p.read(ctx, t, used.rows, d)
	if err != nil {
		return nil, err
	}
	t, err = s.refresh()
	if err != nil || allSound && len(used.lacking) == 0 && s.losses.Load() == losses {
		return nil, err
	}
	return p.newSurvey(ctx, t, d).lacking(ctx, r)
}

// newSurvey finds the pieces that have no sound copy, and reads those that the Proof has not.
func (p *Proof) newSurvey(ctx context.Context, t *table, d demand) *survey {
	s := p.store
	return s.newSurvey(func(refs []piece.Ref) ([]piece.Ref, error) {
		doubted := make([]bool, len(refs))
		err := t.lookUp(len(refs), func(i int) key { return keyOf(refs[i].Name) }, func(i int, copies entries) {
			doubted[i] = !slices.ContainsFunc(copies, func(e entry) bool { return s.seemsSound(e) && p.covers(t, e, d) })
		})
		if err != nil {
			return nil, err
		}
		return s.confirmLacking(ctx, chosen(refs, doubted)) // which tries every copy, also those that a repair or a gc has made
	})
}

// read returns once each of some copies meets a demand, or has been found damaged. It changes rows.
func (p *Proof) read(ctx context.Context, t *table, rows rowSet, d demand) (allSound bool, _ error) {
	for number := range rows {
		if p.hasWritten(t.packs[number], d) {
			delete(rows, number)
		}
	}
	for allSound = true; ; { // again, since an origin's word may have lapsed meanwhile
		n := p.store.rereader.ask(ctx, p, t, rows, d)
		if n == nil {
			return allSound, ctx.Err()
		} else if err := n.wait(); err != nil {
			return false, err
		}
		rows, allSound = rows.without(n.unsound), allSound && len(n.unsound) == 0
	}
}

// hasWritten reports whether a pack is so new that a demand spares it. One that was put back from a backup has an old name.
// Any demand spares a pack that a backup's remote vouches for.
func (p *Proof) hasWritten(pack *pack, d demand) bool {
	return !d.newToo && p.old[pack.name] == nil || p.store.vouched != nil && p.store.vouched(pack.name)
}

// covers reports whether a copy meets a demand.
func (p *Proof) covers(t *table, e entry, d demand) bool {
	p.store.rereader.mu.Lock()
	defer p.store.rereader.mu.Unlock()
	return p.hasWritten(t.packs[e.pack], d) || slices.ContainsFunc(p.known(d), func(rows rowSet) bool { return rows.has(e.pack, e.row) })
}

// known lists the sets of copies that need no reading for a demand. It needs the rereader's lock.
func (p *Proof) known(d demand) []rowSet {
	sets := []rowSet{p.sound}
	for rows := range p.heard {
		if d.dealt {
			sets = append(sets, *rows)
		}
	}
	return sets
}

// Damaged is Missing after reading every piece of the image from the device.
func (s *Store) Damaged(ctx context.Context, r Record) ([]piece.Ref, error) {
	proof, err := s.NewProof()
	if err != nil {
		return nil, err
	}
	return proof.Damaged(ctx, r)
}
