package link

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"swarmboot/internal/platform/gate"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/pace"
	"swarmboot/internal/swarm/wire"
)

// Caller is one attempt at a link to a host or an origin. It is not used again once it ends.
// It is safe for concurrent use.
type Caller struct {
	Site string // this machine's; set before Run

	out      *outbox
	courier  *Courier
	exchange atomic.Pointer[exchange] // once greeted
	socket   atomic.Pointer[socket]   // once connected
}

// NewCaller returns a caller that keeps what it is given to send until Run has connected.
func NewCaller() *Caller { return &Caller{out: newOutbox()} }

// NewCaller returns a caller whose messages the courier writes.
func (c *Courier) NewCaller(toOrigin bool) *Caller {
	caller := NewCaller()
	caller.courier = c
	if toOrigin {
		caller.out.batcher = &batcher{send: func() { caller.exchange.Load().writeNow() }} // it gathers only after an answer
	}
	return caller
}

// Round is as for a Client. Only the function that receives the link's messages may call it.
func (c *Caller) Round() *Round { return c.exchange.Load().Round() }

// Send queues a copy of a message. It never blocks.
func (c *Caller) Send(m *wire.Message) {
	if !c.out.put(m) {
		return
	}
	if m.Kind == wire.Got {
		c.out.wake()
	} else if e := c.exchange.Load(); e == nil || !c.courier.takes(e) {
		c.out.wakeWriter() // the reader may have many pieces to check first
	}
}

// Acknowledged reports that the link is connected, and that TCP is not retransmitting on it or has had data within that time.
func (c *Caller) Acknowledged(within time.Duration) bool {
	socket := c.socket.Load()
	return socket != nil && socket.acknowledged(within)
}

// Run dials addr and hands each message to receive, starting with a Hello, until the link
// breaks, ctx ends or ring stops trusting it.
// The message is reused for the next one; its slices are not.
func (c *Caller) Run(ctx context.Context, self, addr string, ring *keys.Ring, config *tls.Config, receive func(*wire.Message)) error {
	raw, err := gate.Dial(ctx, addr)
	if err != nil {
		return err
	}
	return c.RunOn(ctx, self, raw, ring, config, receive)
}

// RunOn is Run on a connection that has been made, which it closes.
func (c *Caller) RunOn(ctx context.Context, self string, raw net.Conn, ring *keys.Ring, config *tls.Config, receive func(*wire.Message)) error {
	defer raw.Close()
	socket := &socket{Conn: raw}
	c.socket.Store(socket)
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	conn, watch := clientOn(socket, config), ring.Watcher()
	hello, err := greet(conn, self, c.Site)
	if err != nil {
		return err
	}
	watch(conn)
	e, began := newExchange(conn, c.out), time.Now()
	c.exchange.Store(e)
	receive(hello)
	e.others.Deliver()
	return e.run(func(m *wire.Message) {
		c.out.received(m)
		if m.Kind == wire.Mark {
			c.Send(&wire.Message{Kind: wire.Got, Time: pace.Stamp(time.Since(began))})
		} else {
			receive(m)
		}
	})
}
