// Package wire defines what hosts and origins say to each other, and its bytes.
//
// A link has a caller, which dialled it and asks, and a server, which answers.
// A piece's name identifies a request: a link has at most one open for each name.
package wire

import (
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
)

// Version is the protocol's version. Both ends of a link must have the same.
const Version = 2

// Kind says what a message means, and which of its fields are set.
type Kind uint8

// Messages from the caller, then from the server.
const (
	Hello     Kind = iota + 1 // Size (the version), Site, Addr (the caller's); the server answers in kind, with any host ID as Addr
	Ask                       // Name, Size, Stripe, Urgency, Guest, Mode, Rank, Time (waited so far, if this asks an origin for a second copy)
	Promote                   // Name, Urgency, Guest: an open request became more urgent
	Cancel                    // Name
	Complain                  // Name: the bytes sent for it were wrong
	Got                       // Time (by the caller's clock, or 0): the oldest Mark that is not yet answered has arrived
	Ping                      // Rank (the caller's hops to an origin, or 255); answered by Pong
	Subscribe                 // send Have from now on

	Piece  // Name, Data, Time (since the request arrived), Origin; from a caller, it is filler
	Refuse // Name, Addr (a host that may hold it, if any), Time (an origin's queue, if it puts a second copy off)
	Pong   // Size: how many of the link's requests wait for its own sources; Time: an origin's queue, or the age of a host's way, which has Rank hops
	Have   // Keys: verified and synced here
	stripe // from a caller, Guest is the Stripe of the Ask that follows; 0.6.0 ignores it, and so routes that piece by its name
	Mark   // ends a batch of pieces, and is answered by Got
)

// Mode says how far a server should go for a piece.
type Mode uint8

// The modes.
const (
	// Routed asks a host to fetch the piece if need be. An origin that has sent the piece
	// before refuses, and names the host that got it.
	Routed Mode = iota
	// Held asks a host for what it holds or is getting straight from an origin.
	Held
	// Insist asks an origin to send the piece whoever else has it. It asks a host to fetch the piece from an origin
	// for a caller that is cut off, and Rank is then the caller's hops.
	Insist
)

// Guest labels demand with the VM that waits for it, so that servers can take VMs in turn.
// Two VMs that draw one label only share a turn.
type Guest uint32

// Limits on a message's parts.
const (
	MaxKeys = 4096
	MaxAddr = 300
)

// Message is one frame.
type Message struct {
	Kind    Kind
	Urgency piece.Urgency
	Mode    Mode
	Rank    grid.Rank
	Guest   Guest
	Size    uint32
	Stripe  uint32
	Time    time.Duration
	Origin  time.Duration // the part of Time that went on waiting for an origin
	Name    piece.Name
	Site    string // travels in the place of Name
	Addr    string
	Keys    []uint64
	Data    []byte
}

// Ref is the piece that the message is about.
func (m *Message) Ref() piece.Ref { return piece.Ref{Name: m.Name, Size: m.Size, Stripe: m.Stripe} }
