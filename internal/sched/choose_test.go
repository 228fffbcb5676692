package sched

import (
	"math/rand/v2"
	"testing"
	"time"

	"swarmboot/internal/piece"
	"swarmboot/internal/wire"
)

// muteHolder is a World whose origin names a holder that answers only pings. It is also the Reader.
type muteHolder struct {
	now, originDelay time.Duration
	due              map[time.Duration][]func()
	sched            *Scheduler
	delivered        bool
}

func (w *muteHolder) Now() time.Duration                    { return w.now }
func (w *muteHolder) WakeAt(time.Duration)                  {}
func (w *muteHolder) Dial(addr string, _ bool)              { w.answer(addr, wire.Message{Kind: wire.Hello}) }
func (w *muteHolder) HangUp(string)                         {}
func (w *muteHolder) Has(piece.Name) bool                   { return false }
func (w *muteHolder) Keep(piece.Name, []byte, Reason, bool) {}
func (w *muteHolder) Congested() bool                       { return false }
func (w *muteHolder) Durable(int) []piece.Name              { return nil }
func (w *muteHolder) Fail()                                 {}
func (w *muteHolder) Deliver([]byte, bool)                  { w.delivered = true }

func (w *muteHolder) Send(addr string, m *wire.Message) {
	switch {
	case m.Kind == wire.Ping:
		w.answer(addr, wire.Message{Kind: wire.Pong})
	case m.Kind != wire.Ask || addr == "holder":
	case m.Mode == wire.Insist:
		w.answer(addr, wire.Message{Kind: wire.Piece, Name: m.Name})
	default:
		w.answer(addr, wire.Message{Kind: wire.Refuse, Name: m.Name, Addr: "holder"})
	}
}

func (w *muteHolder) answer(addr string, m wire.Message) {
	at := w.now + time.Millisecond
	if addr == "origin" {
		at = w.now + w.originDelay
	}
	w.due[at] = append(w.due[at], func() { w.sched.Received(addr, &m) })
}

func (w *muteHolder) run(span time.Duration) {
	for end := w.now + span; w.now < end; w.now += time.Millisecond {
		for _, event := range w.due[w.now] {
			event()
		}
		if w.now%TickInterval == 0 {
			w.sched.Tick()
		}
	}
}

func TestANamedHolderIsNotWaitedForWithoutEnd(t *testing.T) {
	for _, c := range []struct {
		urgency            piece.Urgency
		originDelay, limit time.Duration
	}{
		{piece.Demand, time.Millisecond, 300 * time.Millisecond},
		{piece.Demand, 50 * time.Millisecond, time.Second},
		{piece.Bulk, 50 * time.Millisecond, 4 * time.Second},
	} {
		w := &muteHolder{originDelay: c.originDelay, due: map[time.Duration][]func(){}}
		w.sched = New(Config{Self: "self", Origins: []string{"origin"}, Random: rand.New(rand.NewPCG(1, 1))}, w)
		w.run(keepAlive + time.Second) // so that the origin's delay has been measured
		w.sched.Want(piece.Ref{}, Need{Urgency: c.urgency, Since: w.now}, w)
		if w.run(c.limit); !w.delivered {
			t.Errorf("urgency %d, origin %v away: nothing came within %v", c.urgency, c.originDelay, c.limit)
		}
	}
}
