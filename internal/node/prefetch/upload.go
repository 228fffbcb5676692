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
	// It is positive if the upload is the next release of something that the host has placed.
	kinship             int
	shareRoom, restRoom int64
}

// uploads are the latest that a host has heard of.
type uploads struct {
	leaves chan Leaf

	mu     sync.Mutex
	latest []*upload
}

// Hear has the placer start on a part of a release ahead of its name. It never waits.
func (p *Placer) Hear(leaf Leaf) {
	p.mu.Lock()
	concerned := p.share.Of > 0 && (leaf.Ordered || len(p.placings) > 0)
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
	share := p.share
	p.mu.Unlock()
	refs := index.LeafRefs(stored)
	p.uploads.mu.Lock()
	wanted := u.choose(leaf, refs, share, p.Swarm.Has)
	p.uploads.mu.Unlock()
	p.Decode(likelyRead(leaf, refs, p.WasRead), piece.Bulk)
	p.Swarm.Prefetch(0, wanted, piece.Idle)
}

// choose returns what a host fetches of a leaf: its share, and of its own images' next release, all that is new.
func (u *upload) choose(leaf Leaf, refs []piece.Ref, share grid.Share, has func(piece.Name) bool) (wanted []piece.Ref) {
	for i, ref := range refs {
		switch {
		case leaf.IsNew(i) || !share.Holds(ref.Name.Key()):
		case has(ref.Name):
			u.kinship++
		default:
			u.kinship--
		}
	}
	for i, ref := range refs {
		var room *int64
		switch follows := u.kinship > 0; {
		case has(ref.Name):
		case share.Holds(ref.Name.Key()) && (follows || leaf.Ordered):
			room = &u.shareRoom
		case follows && leaf.IsNew(i):
			room = &u.restRoom
		}
		if room != nil && *room >= int64(ref.Size) {
			*room -= int64(ref.Size)
			wanted = append(wanted, ref)
		}
	}
	return wanted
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
