package publish

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// A draft is what was learnt from a file while it was being built. It decides nothing about the image: the finished file is read
// whole, cut and proven as ever. The draft only spares that reading the strong hash, the questions and the compressing of
// those pieces that it finds unchanged.
type draft struct {
	// seed makes the sums as hard to forge as those by which source compares two readings of a file.
	seed      uint64
	described atomic.Int64 // the plain bytes behind contents
	added     atomic.Int64 // the stored bytes that the destination has taken

	mu       sync.RWMutex
	contents map[xxh3.Uint128]store.Content // by a sum of a piece's bytes and its offset
	pieces   map[[32]byte]draftedPiece      // by their contents' Hash
}

// A draftedPiece is one that the destination has.
type draftedPiece struct {
	ref   piece.Ref
	added bool // by this publish
}

func newDraft() *draft {
	return &draft{seed: rand.Uint64(), contents: map[xxh3.Uint128]store.Content{}, pieces: map[[32]byte]draftedPiece{}}
}

// describe is store.Describe for the input's bytes at an offset.
func (in *input) describe(plain []byte, offset int64) store.Content {
	d := in.draft
	if d == nil {
		return store.Describe(plain)
	}
	sum := xxh3.Hash128Seed(plain, d.seed+uint64(offset))
	d.mu.RLock()
	content, known := d.contents[sum]
	d.mu.RUnlock()
	if known {
		return content
	}
	content = store.Describe(plain)
	if in.undrafted != nil {
		in.undrafted.Add(1)
		d.described.Add(int64(len(plain)))
		d.mu.Lock()
		defer d.mu.Unlock()
		d.contents[sum] = content
	}
	return content
}

// hasAdded reports whether the destination has a content only because of this publish. The draft may be nil.
func (d *draft) hasAdded(content store.Content) bool {
	if d == nil {
		return false
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.pieces[content.Hash].added
}

// before returns a destination that is asked only what the draft cannot answer. The draft must never meet another.
func (d *draft) before(to Destination) Destination {
	if d == nil {
		return to
	}
	return draftedDestination{to, d}
}

type draftedDestination struct {
	Destination
	draft *draft
}

func (to draftedDestination) Find(contents ...store.Content) []store.Found {
	d, finds := to.draft, make([]store.Found, len(contents))
	var unknown []store.Content
	d.mu.RLock()
	for i, content := range contents {
		p, held := d.pieces[content.Hash]
		finds[i] = store.Found{Ref: p.ref, Held: held}
		if !held {
			unknown = append(unknown, content)
		}
	}
	d.mu.RUnlock()
	if len(unknown) == 0 {
		return finds
	}
	answers := to.Destination.Find(unknown...)
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range finds {
		if finds[i].Held {
			continue
		}
		finds[i], answers = answers[0], answers[1:]
		if _, known := d.pieces[contents[i].Hash]; finds[i].Held && !known {
			d.pieces[contents[i].Hash] = draftedPiece{ref: finds[i].Ref}
		}
	}
	return finds
}

func (to draftedDestination) Add(name piece.Name, stored []byte, content store.Content) error {
	if err := to.Destination.Add(name, stored, content); err != nil {
		return err
	}
	to.draft.added.Add(int64(len(stored)))
	to.draft.mu.Lock()
	defer to.draft.mu.Unlock()
	to.draft.pieces[content.Hash] = draftedPiece{piece.Ref{Name: name, Size: uint32(len(stored))}, true}
	return nil
}
