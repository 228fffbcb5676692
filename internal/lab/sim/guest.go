package sim

import (
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/sched"
)

// Boot is one guest's work.
type Boot struct {
	Host int
	// VM, unless 0, is shared by boots on one host that stand for one guest's reads in flight.
	VM    uint32
	Start time.Duration
	// Image, unless 0, is shared by boots with the same Plan and Idle, which a host then asks for once.
	Image int
	// Plan is prefetched from the start.
	Plan []piece.Ref
	// Idle is fetched when links are idle.
	Idle []piece.Ref
	// Depth is how many reads it may have in flight; 0 means 1.
	Depth int
	// Next returns the guest's next read. The read's slices stay valid until the next call.
	Next func() (Read, bool)
}

// Read is one read by a guest.
type Read struct {
	Think  time.Duration // before it
	Bytes  int
	Pages  []piece.Ref // of the index: fetched one after another, before the pieces
	Pieces []piece.Ref
	Ahead  []piece.Ref // what steering asks for on seeing it
	Later  []piece.Ref // the same, with less urgency
}

// Outcome is how a boot went.
type Outcome struct {
	Host        int
	Finished    bool
	Took        time.Duration
	SlowestRead time.Duration
}

type guest struct {
	Boot
	Outcome
	id       uint32
	host     *host
	started  bool
	thinking bool // about its next read, or it has no more
	ended    bool // Next has no more reads
	flying   []*reading
}

// reading is a read in flight.
type reading struct {
	Read
	guest   *guest
	asked   time.Duration
	missing int // pieces
}

func (g *guest) begin() {
	g.started = true
	g.resume()
	g.think()
}

// resume tells a node that has just started what the guest is waiting for.
func (g *guest) resume() {
	if !g.started || g.Finished || g.host.sched == nil {
		return
	}
	for _, r := range g.flying {
		if r.missing > 0 {
			r.ask()
		}
	}
	if g.host.images[g.Image] {
		return
	}
	g.host.images[g.Image] = g.Image != 0
	g.host.sched.Prefetch(0, g.Plan, piece.Bulk)
	if len(g.Idle) > 0 {
		g.host.sched.Prefetch(0, g.Idle, piece.Idle)
	}
}

// think goes on to the next read if there is room for one, and ends the boot after the last.
func (g *guest) think() {
	f := g.host.farm
	if !g.thinking && len(g.flying) < max(g.Depth, 1) {
		read, ok := g.Next()
		g.thinking, g.ended = true, !ok
		if ok {
			f.after(read.Think, func() { g.issue(read) })
		}
	}
	if g.ended && len(g.flying) == 0 {
		g.Finished, g.Took = true, f.now-g.Start
		delete(f.booting, g)
	}
}

func (g *guest) issue(read Read) {
	if g.Depth > 1 { // Next is called again before this read ends
		read.Pieces, read.Ahead, read.Later = slices.Clone(read.Pieces), slices.Clone(read.Ahead), slices.Clone(read.Later)
	}
	r := &reading{Read: read, guest: g, asked: g.host.farm.now}
	g.flying, g.thinking = append(g.flying, r), false
	g.host.run(r.ask)
	g.think()
}

func (r *reading) ask() {
	h := r.guest.host
	r.missing = 1
	if h.sched == nil {
		return
	}
	need := sched.Need{Urgency: piece.Demand, Guest: r.guest.id, Since: r.asked}
	for ; len(r.Pages) > 0; r.Pages = r.Pages[1:] {
		if page := r.Pages[0]; !h.Has(page.Name) {
			h.sched.Want(page, need, r)
			return
		}
	}
	for _, ref := range r.Pieces {
		if !h.Has(ref.Name) {
			r.missing++
			h.sched.Want(ref, need, r)
		}
	}
	if len(r.Ahead) > 0 {
		h.sched.Prefetch(piece.Speculative, r.Ahead, piece.Soon)
	}
	if len(r.Later) > 0 {
		h.sched.Prefetch(piece.Speculative, r.Later, piece.Bulk)
	}
	r.Deliver(nil, 0)
}

// Fail is never called: a simulated read never times out.
func (r *reading) Fail() {}

// Deliver counts off one piece.
func (r *reading) Deliver([]byte, time.Duration) {
	r.missing--
	if r.missing > 0 {
		return
	}
	g, h := r.guest, r.guest.host
	if len(r.Pages) > 0 {
		r.Pages = r.Pages[1:]
		h.farm.after(0, func() { h.run(r.ask) })
		return
	}
	h.farm.at(h.cpu.use(h.farm.now, h.CPUPerMessage+perMB(h.CPUPerMBRead, r.Bytes)), func() {
		g.SlowestRead = max(g.SlowestRead, h.farm.now-r.asked)
		g.flying = slices.DeleteFunc(g.flying, func(other *reading) bool { return other == r })
		g.think()
	})
}
