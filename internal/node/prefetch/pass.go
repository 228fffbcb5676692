package prefetch

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/swarm/grid"
)

// ErrNoRoom means that a host's share of an image is larger than its cache can spare.
var ErrNoRoom = errors.New("the host's share of the image does not fit in a quarter of its cache, or on its disk: raise --cache-size, free some space, or give its rack more hosts. A share of very many pieces needs more --memory")

// pass goes through a host's images once, the latest first. A piece that they have in common counts once.
type pass struct {
	*PlacerConfig
	shareRoom int64               // what is left for indexes and shares
	fillRoom  int64               // what is left for whole images; negative once one has not fitted
	rackFull  bool                // an image's part for the rack has not fitted, so the earlier images get none either
	counted   map[uint64]struct{} // the pieces that have room
	partial   []Release           // those that do not fit
	batches   *atomic.Int64

	// The two rooms in pieces, so that a pass remembers about as many as the cache could list, however large the images.
	sharePieces, fillPieces int
}

func newPass(c *PlacerConfig, batches *atomic.Int64) *pass {
	room, pieces := c.Swarm.CacheRoom(), cmp.Or(c.MaxPieces, math.MaxInt)
	return &pass{
		PlacerConfig: c, counted: map[uint64]struct{}{}, batches: batches,
		// The cache evicts up to a sixteenth at a time, and its files have tables, so it never holds all that there is room for.
		shareRoom:   min(c.CacheLimit/4, room*7/8),
		fillRoom:    c.fillRoom(),
		sharePieces: pieces / 8 * 7, fillPieces: pieces / 4 * 3,
	}
}

// fillRoom leaves the cache's last quarter for the next release's changes, and for what guests read of other images.
func (c *PlacerConfig) fillRoom() int64 { return min(c.Swarm.CacheRoom()*3/4, c.FillLimit) }

// survey is what a walk of an image has found.
type survey struct {
	lackedShare int64 // stored bytes, with the index
	lackedRest  int64
	fits        bool // the whole image, beside the later ones
}

// placeShare returns an image's index and the host's share, once they are on the disk.
func (p *pass) placeShare(ctx context.Context, r Release, share grid.Share) (found survey, wanted []piece.Ref, err error) {
	var noRoom error
	count := func(ref piece.Ref, inShare bool) {
		_, again := p.counted[ref.Name.Key()]
		size := int64(ref.Size)
		if !again {
			p.fillRoom, p.fillPieces = p.fillRoom-size, p.fillPieces-1
		}
		if p.fillPieces < 0 {
			p.fillRoom = -1
		}
		if inShare && !again {
			p.shareRoom, p.sharePieces = p.shareRoom-size, p.sharePieces-1
			if p.shareRoom < 0 || p.sharePieces < 0 {
				inShare, noRoom = false, ErrNoRoom
			}
		}
		if inShare {
			wanted = append(wanted, ref)
		}
		holds := p.Swarm.Has
		if inShare || p.fillRoom >= 0 { // what does not fit must age, so that it is what the cache evicts
			holds, p.counted[ref.Name.Key()] = p.Swarm.Renew, struct{}{}
		}
		switch {
		case holds(ref.Name):
		case inShare:
			found.lackedShare += size
		default:
			found.lackedRest += size
		}
	}
	x := index.New(p.Swarm, r.Digest, r.Size)
	err = x.Walk(ctx, piece.Idle, func(page piece.Ref, _, _ int64) error {
		count(page, true)
		return noRoom
	}, nil)
	if err == nil {
		err = getAll(ctx, p.Swarm, wanted, piece.Idle)
	}
	if err == nil {
		// What only the rack's own copy needs gets the room that is left. Otherwise every full host would lack the image's end.
		var forRack []piece.Ref
		var rackSize int64
		var rackPieces int
		err = p.walk(ctx, x, func(ref piece.Ref) error {
			key := ref.Name.Key()
			forRow := share.HoldsForRow(key)
			onlyForRack := !forRow && share.Holds(key)
			if onlyForRack {
				if _, again := p.counted[key]; !again {
					rackSize, rackPieces = rackSize+int64(ref.Size), rackPieces+1
				}
				p.rackFull = p.rackFull || rackSize > p.shareRoom || rackPieces > p.sharePieces
				if !p.rackFull {
					forRack = append(forRack, ref)
				}
			}
			count(ref, noRoom == nil && forRow)
			if onlyForRack && !p.rackFull {
				p.counted[key] = struct{}{}
			}
			return nil
		})
		if p.rackFull || rackSize > max(0, p.shareRoom) || rackPieces > max(0, p.sharePieces) {
			p.rackFull, noRoom, forRack, rackSize, rackPieces = true, ErrNoRoom, nil, 0, 0
		}
		p.shareRoom, p.sharePieces = p.shareRoom-rackSize, p.sharePieces-rackPieces
		for _, ref := range forRack {
			if !p.Swarm.Has(ref.Name) {
				found.lackedRest -= int64(ref.Size)
			}
			count(ref, true)
		}
		found.fits = p.fillRoom >= 0
	}
	if err != nil && !errors.Is(err, ErrNoRoom) {
		return found, nil, err
	}
	if !found.fits {
		p.partial = append(p.partial, r)
	}
	// A real guest is slow to begin, so placement often runs for a moment before a storm. So little is not worth the storm's stripes.
	for _, part := range [][]piece.Ref{wanted[:len(wanted)/4], wanted[len(wanted)/4:]} {
		err = p.pour(ctx, func(add func(piece.Ref) error) error { return each(part, add) })
		if err != nil {
			break
		}
		p.OnPlaced()
	}
	if err == nil {
		err = keep(ctx, p.Swarm, wanted, piece.Idle)
	}
	return found, wanted, cmp.Or(err, noRoom)
}

// walk visits an image's pieces. Reading the index takes a processor, so it too waits while guests are busy.
func (p *pass) walk(ctx context.Context, x *index.Index, visit func(piece.Ref) error) error {
	return x.Walk(ctx, piece.Idle,
		func(piece.Ref, int64, int64) error { return p.Calm.Wait(ctx) },
		func(e index.Entry) error { return visit(e.Ref) })
}

// known returns the pieces that earlier boots of an image read.
func (p *pass) known(ctx context.Context, r Release) ([]piece.Ref, error) {
	ref := p.Plan(ctx, r)
	if ref == (piece.Ref{}) {
		return nil, nil
	}
	head, err := profile.FetchHead(ctx, idly{p.Swarm}, ref)
	if err != nil {
		return nil, err
	}
	plan, err := head.FetchPlan(ctx, idly{p.Swarm})
	if err != nil {
		return nil, err
	}
	known := make([]piece.Ref, len(plan.Pieces))
	for i, planned := range plan.Pieces {
		known[i] = planned.Ref
	}
	return known, nil
}

// fetchKnown fetches what earlier boots read beyond the hot set, up to an eighth of the cache, and has it decoded if there is room.
func (p *pass) fetchKnown(ctx context.Context, r Release) error {
	known, err := p.known(ctx, r)
	if err != nil {
		return err
	}
	lacked := within(p.Decode(known, piece.Bulk), p.Swarm.CacheRoom()/8)
	return p.pourAfterShares(ctx, func(add func(piece.Ref) error) error { return each(lacked, add) })
}

// spareKnown keeps a fill from evicting what boots read of the images that do not fit.
func (p *pass) spareKnown(ctx context.Context) {
	for _, r := range p.partial {
		known, _ := p.known(ctx, r) // without a plan, a later boot fetches them again
		for _, ref := range known {
			p.Swarm.Renew(ref.Name)
		}
	}
	p.partial = nil
}

// fill fetches the rest of an image. A full cache evicts some of it meanwhile, so it goes round again while that helps.
func (p *pass) fill(ctx context.Context, r Release) error {
	p.spareKnown(ctx)
	x := index.New(p.Swarm, r.Digest, r.Size)
	for try := 0; ; try++ {
		var last piece.Name // of those that the host lacked
		err := p.pourAfterShares(ctx, func(add func(piece.Ref) error) error {
			return p.walk(ctx, x, func(ref piece.Ref) error {
				if p.Swarm.Has(ref.Name) {
					return nil
				}
				if try == keepTries {
					return ErrNotKept
				}
				last = ref.Name
				return add(ref)
			})
		})
		if err != nil || last == (piece.Name{}) {
			return err
		}
		if err := awaitDisk(ctx, p.Swarm, last); err != nil { // the cache evicts only as it writes
			return err
		}
	}
}

// idly makes every request idle work.
type idly struct{ piece.Source }

func (s idly) Get(ctx context.Context, ref piece.Ref, _ piece.Need) ([]byte, error) {
	return s.Source.Get(ctx, ref, piece.Need{Urgency: piece.Idle})
}

func each(refs []piece.Ref, visit func(piece.Ref) error) error {
	for _, ref := range refs {
		if err := visit(ref); err != nil {
			return err
		}
	}
	return nil
}

// Batch is how many pieces are queued at once, and make one step of progress. It is about 15 MB,
// so every host of a row has several requests in each.
const Batch = 512

// pour fetches the pieces that list adds, as idle work. It queues one batch while it waits for the one before,
// so that links never run dry, and few pieces need a goroutine to wait for them.
func (p *pass) pour(ctx context.Context, list func(add func(piece.Ref) error) error) error {
	tag := tags.Add(1)
	defer p.Swarm.Forget(tag)
	var queued, next []piece.Ref
	advance := func() error {
		p.Swarm.Prefetch(tag, next, piece.Idle)
		if len(queued) > 0 { // a delegate's queue is in order, so after this piece most of the others have come too
			if err := getAll(ctx, p.Swarm, queued[len(queued)-1:], piece.Idle); err != nil {
				return err
			}
		}
		err := getAll(ctx, p.Swarm, queued, piece.Idle)
		if err == nil && len(queued) > 0 {
			p.batches.Add(1)
		}
		queued, next = next, queued[:0]
		return err
	}
	err := list(func(ref piece.Ref) error {
		if !p.Swarm.Has(ref.Name) {
			next = append(next, ref)
		}
		if len(next) < Batch {
			return nil
		}
		return advance()
	})
	for err == nil && len(queued)+len(next) > 0 {
		err = advance()
	}
	return err
}

// pourAfterShares is pour, but stops adding pieces whenever other hosts are placing their shares.
func (p *pass) pourAfterShares(ctx context.Context, list func(add func(piece.Ref) error) error) error {
	return p.pour(ctx, func(add func(piece.Ref) error) error {
		return list(func(ref piece.Ref) error {
			if err := p.Calm.AwaitShares(ctx); err != nil {
				return err
			}
			return add(ref)
		})
	})
}
