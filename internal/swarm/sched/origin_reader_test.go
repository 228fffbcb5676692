package sched

import (
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/wire"
)

// originsCaller notes what an origin does with its requests.
type originsCaller struct {
	addr, referredTo string
	uploads          int
	queue, told      time.Duration
}

func (c *originsCaller) Queue() time.Duration { return c.queue }
func (c *originsCaller) Addr() string         { return c.addr }
func (c *originsCaller) Send(m *wire.Message) { c.referredTo, c.told = m.Addr, m.Time }
func (c *originsCaller) Upload(piece.Ref, piece.Urgency, wire.Guest, []byte, time.Duration, time.Duration) {
	c.uploads++
}

func TestAReaderDoesNotMakeAnOriginForgetAPiecesHolder(t *testing.T) {
	origin, first, reader, second := NewOrigin(), &originsCaller{addr: "first:1"}, &originsCaller{}, &originsCaller{addr: "second:1"}
	for _, c := range []*originsCaller{first, reader, second} {
		ask := wire.Message{Kind: wire.Ask, Name: piece.Name{1}}
		if c == reader {
			ask.Mode = wire.Insist
		}
		origin.Opened(c, "")
		origin.Received(c, &ask)
	}
	if reader.uploads != 1 || second.uploads != 0 || second.referredTo != first.addr {
		t.Errorf("the reader got %+v, and the second host %+v", reader, second)
	}
}

func TestAnOriginRefersAHostOnlyToItsOwnSite(t *testing.T) {
	origin := NewOrigin()
	for _, step := range []struct{ addr, site, referredTo string }{
		{"a:1", "east", ""}, {"b:1", "west", ""}, {"c:1", "east", "a:1"}, {"d:1", "west", "b:1"},
	} {
		c := &originsCaller{addr: step.addr}
		origin.Opened(c, step.site)
		origin.Received(c, &wire.Message{Kind: wire.Ask, Name: piece.Name{1}})
		if c.referredTo != step.referredTo || (c.uploads == 1) != (step.referredTo == "") {
			t.Errorf("a host at %s got %+v", step.site, c)
		}
	}
}

// N863: only a second copy says how long its caller has waited. A request of 0.6.0 never does.
func TestAFullOriginPutsOffOnlyTheCopiesThatItsQueueExplains(t *testing.T) {
	const queue = 100 * time.Millisecond
	for waited, want := range map[time.Duration]originsCaller{
		0:         {uploads: 1},
		7 * queue: {told: queue},
		8 * queue: {uploads: 1},
	} {
		origin, c := NewOrigin(), &originsCaller{queue: queue}
		origin.Opened(c, "")
		origin.Received(c, &wire.Message{Kind: wire.Ask, Mode: wire.Insist, Time: waited})
		if c.uploads != want.uploads || c.told != want.told {
			t.Errorf("after a wait of %v, it sent %d pieces and told of a queue of %v", waited, c.uploads, c.told)
		}
		if origin.Received(c, &wire.Message{Kind: wire.Ping}); c.told != queue {
			t.Errorf("its pong told of a queue of %v", c.told)
		}
	}
}
