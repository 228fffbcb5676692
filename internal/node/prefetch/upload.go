package prefetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/swarm/grid"
)

const (
	// leafReaders hides the three hops that a leaf takes, and bounds what is queued ahead of the next leaf.
	leafReaders = 8
	// queuedLeaves holds a 60 GB image's, from each of two origins.
	queuedLeaves = 4096
	// A leaf that has waited for leafLife is left to the pass over the finished image, if there ever is one.
	leafLife = 30 * time.Second
	// maxUploads is how many an origin takes at once.
	maxUploads = 16
)

// Leaf is an index page of a release that is still being published.
type Leaf struct {
	Upload string
	Page   piece.Ref
	IsNew  func(i int) bool // the upload brings the page's piece number i
	AnyOld bool
	// Ordered means that every host is to take its share, whatever it holds.
	Ordered bool

	heard time.Time
}

// upload is a host's account of one. It has no name yet, so only its leaves can show whether it concerns the host.
type upload struct {
	id     string
	leaves map[uint64]bool // heard of, from any origin
	// kinship counts the older pieces in the host's share that it holds, less those that it lacks.
	kinship             int
	shareRoom, restRoom int64
}

// uploads are the latest that a host has heard of.
type uploads struct {
	leaves chan Leaf

	mu     sync.Mutex // guards latest, and each upload; never held with Placer.mu
	latest []*upload
}

// Hear has the placer start on a part of a release ahead of its name. It never waits.
func (p *Placer) Hear(leaf Leaf) {
	p.mu.Lock()
	concerned := p.share.InService() && (leaf.Ordered || len(p.placings) > 0)
	p.mu.Unlock()
	if !concerned {
		return
	}
	p.uploads.mu.Lock()
	defer p.uploads.mu.Unlock()
	u, key := p.uploadOf(leaf.Upload), leaf.Page.Name.Key()
	if u.leaves[key] || len(u.leaves) >= queuedLeaves<<4 { // the largest image has fewer
		return
	}
	u.leaves[key], leaf.heard = true, time.Now()
	select {
	case p.uploads.leaves <- leaf:
	default:
	}
}

// uploadOf needs uploads.mu.
func (p *Placer) uploadOf(id string) *upload {
	all := &p.uploads
	if i := slices.IndexFunc(all.latest, func(u *upload) bool { return u.id == id }); i >= 0 {
		return all.latest[i]
	}
	// The upload may be abandoned, and its size is unknown. A sixteenth of the default cache is twice a usual release's changes.
	u := &upload{id: id, leaves: map[uint64]bool{}, shareRoom: p.CacheLimit / 4, restRoom: p.CacheLimit / 16}
	all.latest = append(all.latest[max(0, len(all.latest)+1-maxUploads):], u)
	return u
}

func (p *Placer) followUploads(ctx context.Context) {
	for {
		select {
		case leaf := <-p.uploads.leaves:
			p.readLeaf(ctx, leaf)
		case <-ctx.Done():
			return
		}
	}
}

// readLeaf fetches the host's share of a leaf. Of its own images' next release it also fetches the new pieces
// that guests will probably read, or all of them if it holds the last release whole.
func (p *Placer) readLeaf(ctx context.Context, leaf Leaf) {
	ctx, cancel := context.WithDeadline(ctx, leaf.heard.Add(leafLife))
	defer cancel()
	p.uploads.mu.Lock()
	u := p.uploadOf(leaf.Upload)
	worthReading := leaf.Ordered || leaf.AnyOld || u.kinship > 0
	p.uploads.mu.Unlock()
	if !worthReading || p.Calm.Wait(ctx) != nil {
		return
	}
	stored, err := p.Swarm.Get(ctx, leaf.Page, piece.Need{Urgency: piece.Idle})
	if err != nil {
		return
	}
	p.mu.Lock()
	share, fills := p.share, len(p.placings) > 0 && p.placings[0].fits
	p.mu.Unlock()
	refs := index.LeafRefs(stored)
	var likely, others []piece.Ref
	follows := p.weigh(u, leaf, refs, share)
	if follows {
		likely = p.Decode(likelyRead(leaf, refs, p.WasRead), piece.Bulk)
	}
	for i, ref := range refs {
		if share.Holds(ref.Name.Key()) && (follows || leaf.Ordered) || follows && fills && leaf.IsNew(i) {
			others = append(others, ref)
		}
	}
	p.Swarm.Prefetch(0, p.afford(u, share, append(likely, others...)), piece.Idle)
}

// weigh adds a leaf's evidence, and reports whether the upload seems to be the next release of one of the host's images.
func (p *Placer) weigh(u *upload, leaf Leaf, refs []piece.Ref, share grid.Share) bool {
	p.uploads.mu.Lock()
	defer p.uploads.mu.Unlock()
	for i, ref := range refs {
		switch {
		case leaf.IsNew(i) || !share.Holds(ref.Name.Key()):
		case p.Swarm.Has(ref.Name):
			u.kinship++
		default:
			u.kinship--
		}
	}
	return u.kinship > 0
}

// afford returns the pieces that the host lacks, each once, as far as the upload's room goes.
func (p *Placer) afford(u *upload, share grid.Share, refs []piece.Ref) []piece.Ref {
	p.uploads.mu.Lock()
	defer p.uploads.mu.Unlock()
	seen := map[piece.Name]bool{}
	return slices.DeleteFunc(refs, func(ref piece.Ref) bool {
		room := &u.restRoom
		if share.Holds(ref.Name.Key()) {
			room = &u.shareRoom
		}
		if seen[ref.Name] || *room < int64(ref.Size) || p.Swarm.Has(ref.Name) {
			return true
		}
		seen[ref.Name] = true
		*room -= int64(ref.Size)
		return false
	})
}

// likelyRead guesses as the inherited plan will: a piece that guests have read brings the new ones that touch it.
// Guests that start as the publish ends then find those decoded.
func likelyRead(leaf Leaf, refs []piece.Ref, wasRead func(piece.Name) bool) (likely []piece.Ref) {
	for i, ref := range refs {
		if leaf.IsNew(i) || !wasRead(ref.Name) {
			continue
		}
		for _, step := range []int{-1, 1} {
			for at, run := i+step, 0; run < profile.GuessedRun && at >= 0 && at < len(refs) && leaf.IsNew(at); at, run = at+step, run+1 {
				likely = append(likely, refs[at])
			}
		}
	}
	return likely
}
