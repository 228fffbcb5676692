package sched

import (
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/wire"
)

// Client is the answering end of a link that another host dialled. Its methods never block, and never call the scheduler.
type Client interface {
	// Addr is where the other host listens.
	Addr() string
	// Send does not keep m.
	Send(m *wire.Message)
	// Upload queues a piece that was asked for some time ago; nil data means the stored copy.
	// Of that time, forOrigin went on waiting for an origin.
	Upload(ref piece.Ref, urgency piece.Urgency, guest wire.Guest, data []byte, ago, forOrigin time.Duration)
}

func refuse(c Client, name piece.Name, holder string) {
	c.Send(&wire.Message{Kind: wire.Refuse, Name: name, Addr: holder})
}
