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
	// A first image brings over firstImageRatio pieces for each that the origins have. A next release brings about one for every 20.
	firstImageRatio = 9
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

// upload is a host's account of one. It has no name yet, so only its leaves can show how it concerns the host.
type upload struct {
	id     string
	leaves map[uint64]bool // heard of, from any origin
	// These count the older pieces that the host holds, less those that it lacks: in its share, and outside it.
	shareHeld, restHeld int
	shareRoom, restRoom int64
	brought, older      int // the pieces of its leaves that it brings, and the others
}

// uploads are the latest that a host has heard of.
type uploads struct {
	bulk, idle chan Leaf // each has its own readers, since idle leaves wait out a storm
	hotTag     uint64    // marks the queued pieces that guests will probably read

	mu         sync.Mutex // guards the rest, and each upload; never held with Placer.mu
	latest     []*upload
	firstTaken int64 // of first images, beyond the host's share
}

// Hear has the placer start on a part of a release ahead of its name. It never waits.
func (p *Placer) Hear(leaf Leaf) {
	queue := p.uploads.idle
	if leaf.AnyOld && p.InUse() && !p.Capped {
		queue = p.uploads.bulk
	}
	p.uploads.mu.Lock()
	defer p.uploads.mu.Unlock()
	u, key := p.uploadOf(leaf.Upload), leaf.Page.Name.Key()
	if u.leaves[key] || len(u.leaves) >= queuedLeaves<<4 { // the largest image has fewer
		return
	}
	u.leaves[key], leaf.heard = true, time.Now()
	select {
	case queue <- leaf:
	default:
	}
}

// Yield leaves only idle work queued for uploads, so that a booting guest's plan does not wait behind them.
func (p *Placer) Yield() { p.Swarm.Forget(p.uploads.hotTag) }

// uploadOf needs uploads.mu.
func (p *Placer) uploadOf(id string) *upload {
	all := &p.uploads
	if i := slices.IndexFunc(all.latest, func(u *upload) bool { return u.id == id }); i >= 0 {
		return all.latest[i]
	}
	// The upload may be abandoned, and its size is unknown. If an image fits the cache, a sixteenth is twice a usual release's changes.
	u := &upload{id: id, leaves: map[uint64]bool{}, shareRoom: p.CacheLimit / 4, restRoom: p.CacheLimit / 16}
	all.latest = append(all.latest[max(0, len(all.latest)+1-maxUploads):], u)
	return u
}

func (p *Placer) followUploads(ctx context.Context, leaves <-chan Leaf, urgency piece.Urgency) {
	for {
		select {
		case leaf := <-leaves:
			p.readLeaf(ctx, leaf, urgency)
		case <-ctx.Done():
			return
		}
	}
}

// readLeaf queues the pieces of a leaf that the host wants. Those that its guests will probably read go ahead of all idle work.
func (p *Placer) readLeaf(ctx context.Context, leaf Leaf, urgency piece.Urgency) {
	ctx, cancel := context.WithDeadline(ctx, leaf.heard.Add(leafLife))
	defer cancel()
	if p.awaitTurn(ctx, urgency) != nil {
		return
	}
	host := p.standing()
	if !host.share.InService() {
		return
	}
	stored, err := p.Swarm.Get(ctx, leaf.Page, piece.Need{Urgency: urgency})
	if err != nil || p.awaitTurn(ctx, urgency) != nil {
		return
	}
	refs := index.LeafRefs(stored)
	hot, all := p.choose(leaf, refs, p.Decode(likelyRead(leaf, refs, p.WasRead), piece.Bulk), host)
	if urgency == piece.Bulk {
		p.Swarm.Prefetch(p.uploads.hotTag, hot, urgency)
	}
	p.Swarm.Prefetch(0, all, piece.Idle)
	p.OnPlaced()
}

// awaitTurn lets the next storm's hot pieces yield only to this host's own guests. In a large farm, some other host is always busy.
func (p *Placer) awaitTurn(ctx context.Context, urgency piece.Urgency) error {
	if urgency == piece.Bulk && !p.Calm.GuestsBusy() {
		return ctx.Err()
	}
	return p.Calm.Wait(ctx)
}

// standing is what a host does with images, which decides what it wants of an upload.
type standing struct {
	share    grid.Share
	inUse    bool  // it has booted or warmed some image
	places   bool  // it keeps its share of one
	fills    bool  // it keeps one whole
	fillRoom int64 // for whole images
}

func (p *Placer) standing() standing {
	inUse, fillRoom := p.InUse(), p.fillRoom()
	p.mu.Lock()
	defer p.mu.Unlock()
	return standing{p.share, inUse, len(p.placings) > 0, slices.ContainsFunc(p.placings, func(g *placing) bool { return g.fits }), fillRoom}
}

// choose returns the pieces of a leaf to fetch, as far as the upload's room goes. They begin with hot, which are the likely ones.
//
// A host takes as much of a release as it holds of the last one: all of it, or its share. Any host takes the new pieces for which it is
// the root, so the farm fetches one copy of each upload. An unused host has missed the earlier uploads, and takes such old pieces too.
//
// A first image takes long to upload, and an unused host has nothing else to do or to keep meanwhile.
// So that host takes its share, and as much of the rest as it would fill itself with.
func (p *Placer) choose(leaf Leaf, refs, likely []piece.Ref, host standing) (hot, all []piece.Ref) {
	p.uploads.mu.Lock()
	defer p.uploads.mu.Unlock()
	u, taken := p.uploadOf(leaf.Upload), map[piece.Name]bool{}
	take := func(ref piece.Ref, list *[]piece.Ref) {
		room := &u.restRoom
		if host.share.Holds(ref.Name.Key()) {
			room = &u.shareRoom
		}
		if !taken[ref.Name] && *room >= int64(ref.Size) && !p.Swarm.Has(ref.Name) {
			taken[ref.Name], *list = true, append(*list, ref)
			*room -= int64(ref.Size)
		}
	}
	for _, ref := range likely {
		take(ref, &all)
	}
	hot = slices.Clip(all)
	p.weigh(u, leaf, refs, host.share)
	wantsShare := leaf.Ordered || host.places && u.shareHeld > 0
	wantsNew := host.fills && u.restHeld > 0
	first := !host.inUse && u.brought > firstImageRatio*u.older
	wantsShare = wantsShare || first
	for i, ref := range refs {
		key, isNew := ref.Name.Key(), leaf.IsNew(i)
		inShare := host.share.Holds(key)
		asRoot := inShare && (isNew || !host.inUse) && p.IsRoot(key)
		switch {
		case wantsNew && isNew, wantsShare && inShare, asRoot:
			take(ref, &all)
		case first && isNew && !taken[ref.Name] && p.uploads.firstTaken+int64(ref.Size) <= host.fillRoom && !p.Swarm.Has(ref.Name):
			taken[ref.Name], all = true, append(all, ref)
			p.uploads.firstTaken += int64(ref.Size)
		}
	}
	return hot, all
}

// weigh adds a leaf's evidence of how much of the last release the host holds. It needs uploads.mu.
func (p *Placer) weigh(u *upload, leaf Leaf, refs []piece.Ref, share grid.Share) {
	for i, ref := range refs {
		held := &u.restHeld
		if share.Holds(ref.Name.Key()) {
			held = &u.shareHeld
		}
		switch {
		case leaf.IsNew(i):
			u.brought++
		case p.Swarm.Has(ref.Name):
			*held++
			u.older++
		default:
			*held--
			u.older++
		}
	}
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
