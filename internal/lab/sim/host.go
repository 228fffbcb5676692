package sim

import (
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/sched"
	"swarmboot/internal/swarm/sendqueue"
	"swarmboot/internal/swarm/wire"
)

// syncDelay is how long a stored piece waits to be synced and advertised.
const syncDelay = 200 * time.Millisecond

// Piece makes the reference to a simulated piece. Its number should be small.
func Piece(number, size uint32) piece.Ref {
	ref := piece.Ref{Size: size}
	binary.BigEndian.PutUint64(ref.Name[:], rand.NewPCG(uint64(number), 0).Uint64())
	binary.BigEndian.PutUint32(ref.Name[8:], number)
	return ref
}

// NumberOf is the number that Piece was given.
func NumberOf(name piece.Name) int { return int(binary.BigEndian.Uint32(name[8:])) }

// host is a sched.World.
type host struct {
	machine
	sched  *sched.Scheduler // nil while killed
	killed bool
	grid   *grid.Grid
	calls  map[string]*conn
	timer  uint64 // which wish for a Tick is the latest
	guests []*guest

	held      big.Int                           // a bit for each piece number
	preloaded func(number int, key uint64) bool // what else it holds; may be nil
	images    map[int]bool                      // those that a guest has opened in this life
	unsynced  []piece.Name
	before    sched.Counts // of earlier lives
}

func (h *host) start() {
	h.server, h.queue, h.calls = h, sendqueue.Sites{}, map[string]*conn{}
	random := rand.New(rand.NewPCG(h.farm.random.Uint64(), 0))
	h.sched = sched.New(sched.Config{Self: h.addr, Site: h.site(), Origins: h.farm.originAddrs, Random: random}, h)
	h.sched.SetGrid(h.grid)
	h.killed, h.images = false, map[int]bool{}
	for _, g := range h.guests {
		g.resume()
	}
}

func (h *host) opened(sched.Client, string)        {}
func (h *host) requested(c *conn, m *wire.Message) { h.sched.Requested(c, m) }
func (h *host) closed(c sched.Client)              { h.sched.ClientGone(c) }

func (h *host) Starvation() time.Duration { return h.starvation }

func (h *host) Now() time.Duration { return h.farm.now }

func (h *host) WakeAt(at time.Duration) {
	h.timer++
	wish := h.timer
	h.farm.at(at, func() {
		h.run(func() {
			if h.timer == wish {
				h.sched.Tick()
			}
		})
	})
}

func (h *host) Dial(addr string, _ bool)          { h.calls[addr] = dial(h, h.farm.machines[addr]) }
func (h *host) Send(addr string, m *wire.Message) { h.calls[addr].request(*m) }

func (h *host) Acknowledged(addr string, _ time.Duration) bool {
	peer := h.farm.machines[addr]
	return h.canSendTo(peer) && peer.canSendTo(&h.machine)
}

func (h *host) HangUp(addr string) {
	if c := h.calls[addr]; c != nil {
		c.hangUp()
		delete(h.calls, addr)
	}
}

func (h *host) Has(name piece.Name) bool {
	return h.held.Bit(NumberOf(name)) == 1 || h.preloaded != nil && h.preloaded(NumberOf(name), name.Key())
}

func (h *host) Congested() bool { return false }

// Durable leaves out the inventory that a real host sends on a new link.
func (h *host) Durable(int) []piece.Name { return nil }

func (h *host) Keep(name piece.Name, _ []byte, _ sched.Reason, _ bool) {
	h.held.SetBit(&h.held, NumberOf(name), 1)
	h.unsynced = append(h.unsynced, name)
	if len(h.unsynced) == 1 {
		h.farm.after(syncDelay, func() { h.run(h.sync) })
	}
}

func (h *host) sync() {
	if h.sched != nil {
		h.sched.Advertise(h.unsynced)
	}
	h.unsynced = nil
}

// origin runs a sched.Origin over a store that holds everything.
type origin struct {
	machine
	logic *sched.Origin
}

func (o *origin) start() {
	o.server, o.queue, o.logic = o, sendqueue.Sites{Paced: true}, sched.NewOrigin()
}

func (o *origin) opened(c sched.Client, site string) { o.logic.Opened(c, site) }
func (o *origin) requested(c *conn, m *wire.Message) { o.logic.Received(c, m) }
func (o *origin) closed(c sched.Client)              { o.logic.Closed(c) }
