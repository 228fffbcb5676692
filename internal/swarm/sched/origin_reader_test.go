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
}

func (c *originsCaller) Queue() time.Duration { return 0 }
func (c *originsCaller) Addr() string         { return c.addr }
func (c *originsCaller) Send(m *wire.Message) { c.referredTo = m.Addr }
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
