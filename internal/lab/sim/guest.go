package sim

import (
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
	id      uint32
	host    *host
	started bool
	read    Read
	asked   time.Duration
	missing int // pieces of the read in hand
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
	if g.missing > 0 {
		g.ask()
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

func (g *guest) think() {
	f := g.host.farm
	read, ok := g.Next()
	g.read = read
	if !ok {
		g.Finished, g.Took = true, f.now-g.Start
		delete(f.booting, g)
		return
	}
	f.after(read.Think, func() {
		g.asked = f.now
		g.host.run(g.ask)
	})
}

func (g *guest) ask() {
	h := g.host
	g.missing = 1
	if h.sched == nil {
		return
	}
	need := sched.Need{Urgency: piece.Demand, Guest: g.id, Since: g.asked}
	for ; len(g.read.Pages) > 0; g.read.Pages = g.read.Pages[1:] {
		if page := g.read.Pages[0]; !h.Has(page.Name) {
			h.sched.Want(page, need, g)
			return
		}
	}
	for _, ref := range g.read.Pieces {
		if !h.Has(ref.Name) {
			g.missing++
			h.sched.Want(ref, need, g)
		}
	}
	if len(g.read.Ahead) > 0 {
		h.sched.Prefetch(piece.Speculative, g.read.Ahead, piece.Soon)
	}
	if len(g.read.Later) > 0 {
		h.sched.Prefetch(piece.Speculative, g.read.Later, piece.Bulk)
	}
	g.Deliver(nil, 0)
}

// Fail is never called: a simulated read never times out.
func (g *guest) Fail() {}

// Deliver counts off one piece of the read in hand.
func (g *guest) Deliver([]byte, time.Duration) {
	g.missing--
	if g.missing > 0 {
		return
	}
	h := g.host
	if len(g.read.Pages) > 0 {
		g.read.Pages = g.read.Pages[1:]
		h.farm.after(0, func() { h.run(g.ask) })
		return
	}
	h.farm.at(h.cpu.use(h.farm.now, h.CPUPerMessage+perMB(h.CPUPerMBRead, g.read.Bytes)), func() {
		g.SlowestRead = max(g.SlowestRead, h.farm.now-g.asked)
		g.think()
	})
}
