package store

import (
	"context"
	"sync/atomic"

	"swarmboot/internal/image/piece"
)

// A Proof reads images from the device. A piece that several share is read once.
type Proof struct {
	inspection *inspection
	sound      []atomic.Bool // parallels the inspection's entries; set on a piece's first
	bytes      atomic.Int64
}

// NewProof returns a Proof that has read nothing.
func (s *Store) NewProof() (*Proof, error) {
	t, err := s.refresh()
	if err != nil {
		return nil, err
	}
	p := &Proof{inspection: s.inspect(t), sound: make([]atomic.Bool, len(t.entries))}
	p.inspection.before = func(ctx context.Context, bytes int) error {
		p.bytes.Add(int64(bytes))
		return ctx.Err()
	}
	return p, nil
}

// Bytes is about how much it has read.
func (p *Proof) Bytes() int64 { return p.bytes.Load() }

// Damaged lists an image's pages and pieces that have no sound copy, as far as the pages present tell.
func (p *Proof) Damaged(ctx context.Context, r Record) ([]piece.Ref, error) {
	return p.damaged(ctx, r, true)
}

// DamagedOld is Damaged for only the pieces that the store had when the Proof began.
func (p *Proof) DamagedOld(ctx context.Context, r Record) ([]piece.Ref, error) {
	return p.damaged(ctx, r, false)
}

func (p *Proof) damaged(ctx context.Context, r Record, newToo bool) ([]piece.Ref, error) {
	s := p.inspection.Store
	return s.lacking(ctx, r, func(refs []piece.Ref) ([]piece.Ref, error) {
		var unread []piece.Ref
		for _, ref := range refs {
			if sound := p.flag(ref); sound == nil && newToo || sound != nil && !sound.Load() {
				unread = append(unread, ref)
			}
		}
		lacks, err := p.inspection.lacks(ctx, keysOf(unread))
		if err != nil {
			return nil, err
		}
		for i, ref := range unread {
			if !lacks[i] {
				p.flag(ref).Store(true)
			}
		}
		return s.confirmLacking(ctx, chosen(unread, lacks)) // a repair or a gc may have made another copy
	})
}

// flag is nil for a piece that the store lacked at the start.
func (p *Proof) flag(ref piece.Ref) *atomic.Bool {
	if i, present := p.inspection.table.entries.index(keyOf(ref.Name)); present {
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
