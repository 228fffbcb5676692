package prefetch

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
)

// busyBatch is how many of a guest's new pieces OnRead hears of at once, which spares most reads a lock of the whole host.
const busyBatch = 16

// bootTime is how long after its attach a guest that crawls on a starved host is taken to be booting.
// After that it is a job that keeps its host's processors busy, which must not stop placement for good.
const bootTime = time.Minute

// Guest watches one guest's reads, records them, and prefetches what it will read next.
type Guest struct {
	image    *Image
	tag      uint64
	id       uint64 // in reports
	attached time.Time
	loading  atomic.Bool // see loadIndex

	// mu guards the rest. Each of the guest's reads takes it, so nothing waits for I/O under it.
	// It comes before Image.bulkMu, and both before the locks of the swarm and of whatever Config calls.
	mu      sync.Mutex
	closed  bool
	seen    pieceSet    // those read; emptied when it reaches MaxBootPieces
	offsets []int64     // the first MaxBootPieces of them, in order
	refs    []piece.Ref // the pieces at offsets
	pieces  int         // how many offsets there would be, had none been forgotten
	paid    int         // how many pieces Trails has been asked to pay for
	read    int64       // stored bytes of the pieces read
	lastNew time.Time
	steer   steering // its guide is nil until the plan arrives
	track   tracking
	ahead   readAhead
	batch   []piece.Ref   // scratch
	entries []index.Entry // scratch
}

// Guest starts following a new guest.
func (m *Image) Guest() *Guest {
	now := time.Now()
	g := &Guest{image: m, tag: tags.Add(1) | piece.Speculative, id: rand.Uint64(), attached: now, lastNew: now}
	raise(m.inUse)
	raise(m.attached)
	return g
}

// Touched reports that the guest is about to read a piece. It does no I/O, and may be called concurrently.
func (g *Guest) Touched(e index.Entry) {
	if g.touch(e) {
		g.image.Trails.extend(g)
	}
}

// touch reports whether the guest's trail has outgrown what is paid for.
func (g *Guest) touch(e index.Entry) (outgrown bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.seen.has(e.Offset) || g.closed {
		return false
	}
	g.record(e)
	planned := g.followPlan(e)
	g.ahead.note(planned)
	if !planned && !g.followFarm(e) {
		near, far, sure, indexed := g.ahead.next(e, g.lastNew, g.image)
		g.loadIndex(indexed)
		g.speculate(g.piecesOf(g.batch[:0], near), piece.Soon)
		g.speculate(g.piecesOf(g.batch[:0], far), piece.Bulk)
		if batch := g.piecesOf(g.batch[:0], sure); len(batch) > 0 {
			g.image.Decode(batch, piece.Soon)
		}
	}
	if g.seen.count <= g.paid {
		return false
	}
	g.paid += trailStep
	return true
}

// forget gives up the guest's trail. The rest of a boot is no profile, so its order is not recorded again.
func (g *Guest) forget() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.closed {
		g.seen, g.offsets, g.refs, g.paid = pieceSet{}, nil, nil, 0
	}
}

// prepare has pieces fetched and decoded that the guest is about to read.
func (g *Guest) prepare(batch []piece.Ref) {
	g.batch = within(batch, g.image.lead())
	if len(g.batch) == 0 {
		return
	}
	missing := g.image.Decode(g.batch, piece.Soon)
	if len(missing) > 0 {
		g.image.Swarm.Prefetch(g.tag, missing, piece.Soon)
	}
}

// speculate fetches pieces without decoding them, since many will not be read.
func (g *Guest) speculate(batch []piece.Ref, u piece.Urgency) {
	g.batch = within(batch, g.image.lead())
	if len(g.batch) > 0 {
		g.image.Swarm.Prefetch(g.tag, g.batch, u)
	}
}

func (g *Guest) record(e index.Entry) {
	if g.seen.count == profile.MaxBootPieces {
		g.seen = pieceSet{}
	}
	g.seen.add(e.Offset)
	if g.pieces < profile.MaxBootPieces {
		if len(g.offsets) == g.pieces {
			g.offsets, g.refs = append(g.offsets, e.Offset), append(g.refs, e.Ref)
		}
		g.pieces++
	}
	g.read += int64(e.Ref.Size)
	g.lastNew = time.Now()
	if m := g.image; m.OnRead != nil {
		starved := g.lastNew.Sub(g.attached) < bootTime && m.Starved()
		if starved || g.seen.count%busyBatch == 0 {
			m.OnRead(busyBatch, starved)
		}
	}
}

// followPlan reports whether the plan knows e.
func (g *Guest) followPlan(e index.Entry) bool {
	guide := g.image.guide.Load()
	if guide == nil {
		return false
	}
	if g.steer.guide == nil {
		g.steer = steering{guide: guide, windows: make(windows, len(guide.order))}
	}
	if g.read >= g.image.bulkDue.Load() {
		g.image.releaseBulk(guide, g.read)
	}
	place, planned := g.steer.placeOf(e.Ref.Name)
	if planned {
		g.prepare(g.steer.follow(g.batch[:0], place, g.lastNew))
	}
	return planned
}

// followFarm has a read outside the plan reported, and reports whether the live profile knows what follows it.
func (g *Guest) followFarm(e index.Entry) bool {
	if g.pieces < profile.MaxBootPieces {
		g.image.unreported.add(g.id, e.Offset)
	}
	runs := g.image.runs.Load()
	if runs == nil {
		return false
	}
	if g.track.runs != runs {
		g.track = tracking{runs: runs}
	}
	batch, known := g.track.follow(g.batch[:0], e.Ref.Name)
	g.prepare(batch)
	if known {
		g.ahead.detour = detourPieces
	}
	return known
}

// piecesOf appends the pieces that start in x, unless their index page is not in memory.
func (g *Guest) piecesOf(batch []piece.Ref, x extent) []piece.Ref {
	if x.start >= x.end {
		return batch
	}
	g.entries, _ = g.image.Index.TryLookup(g.entries[:0], x.start, x.end-x.start)
	for _, e := range g.entries {
		if e.Offset >= x.start {
			batch = append(batch, g.image.Striped(e.Ref))
		}
	}
	return batch
}

// Boot returns the guest's first reads so far, or none if Trails has had them forgotten.
func (g *Guest) Boot() profile.Boot {
	g.mu.Lock()
	defer g.mu.Unlock()
	return profile.Boot{Offsets: slices.Clone(g.offsets)}
}

// Pieces counts the guest's first reads, forgotten or not.
func (g *Guest) Pieces() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.pieces
}

// LastNewPiece is when the guest last read a piece for the first time, or else when it attached.
func (g *Guest) LastNewPiece() time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.lastNew
}

// Close drops what is queued for this guest, and has what it read made ready for the next. Boot still works afterwards.
func (g *Guest) Close() {
	defer g.image.Trails.release(g)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.image.Decode(g.refs, piece.Bulk)
	g.closed, g.seen, g.refs = true, pieceSet{}, nil
	g.image.Swarm.Forget(g.tag)
}
