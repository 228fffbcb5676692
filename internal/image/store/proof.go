package store

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/longlock"
)

// proofReaders keep a device busy, and a host's read that comes between waits for no more than that many windows.
const proofReaders = 4

// A Proof reads images from the device. A piece that several share is read once. It is safe for concurrent use.
type Proof struct {
	// Yield, if it is set before the Proof's first use, is called before each read and may delay it.
	Yield func(context.Context)

	inspection *inspection
	sound      []atomic.Bool // parallels the inspection's entries; set on a piece's first
	bytes      atomic.Int64
	reading    longlock.Mutex // held while packs are read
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
	p := &Proof{inspection: s.inspect(t), sound: make([]atomic.Bool, len(t.entries))}
	p.inspection.before = func(ctx context.Context, bytes int) error {
		p.bytes.Add(int64(bytes))
		if p.Yield != nil {
			p.Yield(ctx)
		}
		return ctx.Err()
	}
	return p
}

// Bytes is about how much it has read.
func (p *Proof) Bytes() int64 { return p.bytes.Load() }

// Damaged lists an image's pages and pieces that have no sound copy, as far as the pages present tell.
func (p *Proof) Damaged(ctx context.Context, r Record) ([]piece.Ref, error) {
	return p.damaged(ctx, r, true)
}

// DamagedOld is Damaged, but does not read the pieces that have been written since the Proof began.
func (p *Proof) DamagedOld(ctx context.Context, r Record) ([]piece.Ref, error) {
	return p.damaged(ctx, r, false)
}

func (p *Proof) damaged(ctx context.Context, r Record, newToo bool) ([]piece.Ref, error) {
	s := p.inspection.Store
	err := p.readPacks(ctx, func(want func(key)) {
		_ = s.walk(ctx, r.Digest, r.Size, func(ref piece.Ref, _ bool) { want(keyOf(ref.Name)) }) // the second walk meets any failure
	})
	if err != nil {
		return nil, err
	}
	now, err := s.refresh()
	if err != nil {
		return nil, err
	}
	return s.lacking(ctx, r, func(refs []piece.Ref) ([]piece.Ref, error) {
		doubted := s.lacks(now, refs)
		for i, ref := range refs {
			sound := p.flag(keyOf(ref.Name))
			doubted[i] = doubted[i] || sound == nil && newToo || sound != nil && !sound.Load()
		}
		return s.confirmLacking(ctx, chosen(refs, doubted)) // which tries every copy, also those that a repair or a gc has made
	})
}

// readPacks reads one copy of each piece that list wants, if the store had it at the start. It goes pack by pack, since in an
// image's order it would read many windows twice.
func (p *Proof) readPacks(ctx context.Context, list func(want func(key))) error {
	p.reading.Lock()
	defer p.reading.Unlock()
	all, unread := p.inspection.table.entries, map[uint32][]int{}
	list(func(k key) {
		if i, present := all.index(k); present && !p.sound[i].Load() {
			unread[all[i].pack] = append(unread[all[i].pack], i)
		}
	})
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(proofReaders)
	for _, number := range slices.Sorted(maps.Keys(unread)) {
		readers.Go(func() error { return p.readPack(ctx, p.inspection.table.packs[number], unread[number]) })
	}
	return readers.Wait()
}

// readPack takes the places of some of a pack's entries in the table.
func (p *Proof) readPack(ctx context.Context, from *pack, places []int) error {
	slices.Sort(places)
	places = slices.Compact(places)
	copies := make(entries, len(places))
	for i, place := range places {
		copies[i] = p.inspection.table.entries[place]
	}
	sums := p.inspection.readSums(from)
	sound, err := p.inspection.checkWith(ctx, copies, func(i int, stored []byte) bool {
		return sums[sumOf(copies[i].key, checksumOf(stored))] || keyOf(piece.Sum(stored)) == copies[i].key
	})
	for i, is := range sound {
		p.sound[places[i]].CompareAndSwap(false, is)
	}
	return err
}

// flag is nil for a piece that the store lacked at the start.
func (p *Proof) flag(k key) *atomic.Bool {
	if i, present := p.inspection.table.entries.index(k); present {
		return &p.sound[i]
	}
	return nil
}

// Damaged is Missing after reading every piece of the image from the device.
func (s *Store) Damaged(ctx context.Context, r Record) ([]piece.Ref, error) {
	proof, err := s.NewProof()
	if err != nil {
		return nil, err
	}
	return proof.Damaged(ctx, r)
}
