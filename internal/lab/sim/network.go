package sim

import (
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/lab/shape"
	"swarmboot/internal/swarm/sched"
	"swarmboot/internal/swarm/sendqueue"
	"swarmboot/internal/swarm/wire"
)

// Machine is what a host or an origin runs on.
type Machine struct {
	Rate float64 // bytes a second, each way
	// Distance is added to the round trip of each of its links.
	Distance time.Duration
	// The processor is one queue. A zero cost leaves it out.
	CPUPerMessage    time.Duration
	CPUPerMBSent     time.Duration
	CPUPerMBReceived time.Duration
	CPUPerMBRead     time.Duration // by a guest
}

func perMB(cost time.Duration, bytes int) time.Duration { return cost * time.Duration(bytes) / 1e6 }

// server is the program that answers a machine's links.
type server interface {
	opened(c sched.Client, site string)
	requested(c *conn, m *wire.Message)
	closed(c sched.Client)
}

type machine struct {
	Machine
	farm          *Farm
	addr          string
	place         shape.Machine
	normalRate    float64
	up, down, cpu resource
	sent          int64

	server   server // nil while killed
	queue    sendqueue.Sites
	checking bool // a look for overdue acknowledgements is scheduled
	conns    []*conn

	paused, deaf, mute, lying bool
	starvation                time.Duration     // what its program measures
	deferred                  []func()          // what came due while paused
	reaches                   map[*machine]bool // those on its own side of a cut
	severed                   map[*machine]bool // those to which it has no path
	absent                    bool              // it has not joined yet
	heard                     time.Duration     // if it is silent, since when
}

func (m *machine) site() string { return m.farm.config.Shape.Sites[m.place.Site].Name }

// run does something in the machine's program, as soon as that is not paused.
func (m *machine) run(work func()) {
	if m.paused {
		m.deferred = append(m.deferred, work)
	} else {
		work()
	}
}

func wireTime(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// pipe is one direction of a TCP connection: late perhaps, but in order and without loss.
type pipe struct {
	from, to *machine
	held     []func() // arrivals that a fault is holding up

	trunks  []*trunk
	queued  int    // bytes that wait at them
	blocked func() // the writer, while it waits for those to drain
}

func newPipe(from, to *machine) pipe {
	return pipe{from: from, to: to, trunks: from.farm.path(from.place, to.place)}
}

// send schedules arrive, and returns when the bytes will have left the sender.
func (p *pipe) send(bytes int, arrive func()) time.Duration {
	f, from, to := p.from.farm, p.from, p.to
	ready := from.cpu.use(f.now, from.CPUPerMessage+perMB(from.CPUPerMBSent, bytes))
	left := from.up.use(ready, wireTime(bytes, from.Rate))
	f.at(left+(f.config.RoundTrip+from.Distance+to.Distance)/2, func() {
		p.cross(p.trunks, bytes, func() { p.receive(bytes, arrive) })
	})
	return left
}

// receive takes a message through the receiver's link and its processor.
func (p *pipe) receive(bytes int, arrive func()) {
	f, to := p.to.farm, p.to
	f.at(to.down.use(f.now, wireTime(bytes, to.Rate)), func() {
		f.at(to.cpu.use(f.now, to.CPUPerMessage+perMB(to.CPUPerMBReceived, bytes)), func() {
			if len(p.held) == 0 && p.open() {
				arrive()
			} else {
				p.held = append(p.held, arrive)
			}
		})
	})
}

func (p *pipe) open() bool { return p.from.canSendTo(p.to) && !p.to.paused }

func (m *machine) canSendTo(to *machine) bool {
	return !m.severed[to] && (!m.mute || m.reaches[to]) && (!to.deaf || to.reaches[m])
}

func (p *pipe) flush() {
	for ; len(p.held) > 0 && p.open(); p.held = p.held[1:] {
		p.held[0]()
	}
}

// conn is a link. It stands in for both link.Caller and link.Client.
type conn struct {
	caller    *host
	out, back pipe
	queue     *sendqueue.Link // set while the server has it open
	writing   bool
	batch     int  // bytes sent since the last batch ended
	hungUp    bool // by the caller
}

func (c *conn) server() *machine { return c.out.to }

func dial(caller *host, to *machine) *conn {
	c := &conn{caller: caller, out: newPipe(&caller.machine, to), back: newPipe(to, &caller.machine)}
	caller.conns, to.conns = append(caller.conns, c), append(to.conns, c)
	c.out.send(wire.HeaderSize, func() {
		if to.server == nil {
			c.reset()
			return
		}
		c.queue = to.queue.Open(caller.site(), c.wake)
		to.server.opened(c, caller.site())
		c.Send(&wire.Message{Kind: wire.Hello, Site: to.site()})
	})
	return c
}

// reset tells the caller that the server's end is gone.
func (c *conn) reset() {
	c.back.send(wire.HeaderSize, func() {
		if !c.hungUp {
			c.hungUp = true
			c.caller.sched.LinkDown(c.server().addr)
		}
	})
}

func (c *conn) hangUp() {
	c.hungUp = true
	c.out.send(wire.HeaderSize, func() {
		if c.queue != nil {
			c.server().server.closed(c)
			c.queue.Close()
			c.queue = nil
		}
	})
}

// request carries a message from the caller.
func (c *conn) request(m wire.Message) {
	c.out.send(wire.HeaderSize, func() {
		if c.queue == nil {
			return
		}
		c.server().server.requested(c, &m)
		c.queue.Apply(&m, c.server().farm.now)
	})
}

func (c *conn) Addr() string { return c.caller.addr }

// Queue counts what link.Client's does. The machine's link stands for the card, so a piece of each caller waits in it.
func (c *conn) Queue() time.Duration {
	m, held := c.server(), 0
	wait := m.up.use(m.farm.now, 0) - m.farm.now
	for _, other := range m.conns {
		if other.queue != nil && other.back.blocked == nil {
			bytes, _ := other.queue.Demand()
			held += bytes
		}
	}
	wait += wireTime(held, m.Rate)
	if bytes, since := c.queue.Demand(); bytes > 0 {
		wait = max(wait, m.farm.now-since)
	}
	return wait
}

func (c *conn) Send(m *wire.Message) { c.answer(*m) }

func (c *conn) answer(m wire.Message) time.Duration {
	forged := m.Kind == wire.Piece && c.server().lying
	return c.back.send(wire.HeaderSize+m.TailSize(), func() {
		if c.hungUp {
			return
		}
		switch {
		case m.Kind == wire.Mark:
			c.request(wire.Message{Kind: wire.Got})
		case forged:
			c.caller.sched.Forged(c.server().addr, m.Name)
		default:
			c.caller.sched.Received(c.server().addr, &m)
		}
	})
}

func (c *conn) Upload(ref piece.Ref, urgency piece.Urgency, guest wire.Guest, _ []byte, ago, forOrigin time.Duration) {
	if !c.queue.Push(sendqueue.Item{Ref: ref, Urgency: urgency, Guest: guest, Asked: c.server().farm.now - ago, Origin: forOrigin}) {
		c.Send(&wire.Message{Kind: wire.Refuse, Name: ref.Name})
	}
	c.server().checkStalls()
}

func (c *conn) wake() {
	if !c.writing {
		c.writing = true
		c.server().farm.after(0, c.write)
	}
}

// filler stands for every piece's bytes.
var filler [piece.MaxStored]byte

// write sends one piece, and comes back when that has left the machine.
func (c *conn) write() {
	if c.back.queued >= trunkWindow {
		c.back.blocked = c.write
		return
	}
	m := c.server()
	m.run(func() {
		c.writing = false
		if c.queue == nil {
			return
		}
		item, ok := c.queue.Pop()
		if !ok {
			c.endBatch()
			return
		}
		c.writing = true
		m.sent += int64(item.Ref.Size)
		m.farm.at(c.answer(wire.Message{
			Kind: wire.Piece, Name: item.Ref.Name, Data: filler[:item.Ref.Size], Time: m.farm.now - item.Asked, Origin: item.Origin,
		}), c.write)
		c.batch += int(item.Ref.Size)
		if _, more := c.queue.Next(); !more || c.batch >= sendqueue.BatchBytes {
			c.endBatch()
		}
	})
}

func (c *conn) endBatch() {
	c.batch = 0
	if c.queue.Sent(c.server().farm.now) {
		c.Send(&wire.Message{Kind: wire.Mark})
	}
}

func (m *machine) checkStalls() {
	if !m.checking && m.queue.NeedsTick() {
		m.checking = true
		m.farm.after(sendqueue.TickInterval, func() {
			m.checking = false
			m.queue.Tick(m.farm.now)
			m.checkStalls()
		})
	}
}
