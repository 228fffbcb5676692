package pieceserver

import (
	"context"
	"crypto/tls"
	"io/fs"
	"log/slog"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/wire"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

var held = piece.Name{0xff}

// hungPublisher is a host's link to an origin that holds one piece, and whose publisher never answers for the others.
type hungPublisher struct {
	*link.Caller
	pulled, abandoned, arrived chan piece.Name
}

func linkPastHungPublisher(t *testing.T) hungPublisher {
	h := hungPublisher{link.NewCaller(), make(chan piece.Name, 1000), make(chan piece.Name, 1000), make(chan piece.Name, 1000)}
	server := New(Config{
		Log: slog.New(slog.DiscardHandler),
		Read: func(name piece.Name) ([]byte, error) {
			if name != held {
				return nil, fs.ErrNotExist
			}
			return []byte("held"), nil
		},
		Pull: func(ctx context.Context, name piece.Name, _ piece.Urgency) []byte {
			h.pulled <- name
			<-ctx.Done()
			h.abandoned <- name
			return nil
		},
	})
	farm := must.Get(keys.Generate())
	serverTLS := must.Get(farm.Server(keys.Origin))
	serverTLS.NextProtos = []string{link.Protocol}
	listener := link.Listen(must.Get(network.Listen("tcp", "127.0.0.1:0")), farm, serverTLS)
	t.Cleanup(func() { listener.Close(); server.Close() })
	go func() {
		if conn, err := listener.Accept(); err == nil {
			server.ServeConn(conn.(*tls.Conn))
		}
	}()
	go func() {
		_ = h.Run(t.Context(), "", listener.Addr().String(), farm, must.Get(farm.Client(keys.Node, keys.Origin)), func(m *wire.Message) {
			if m.Kind == wire.Piece {
				h.arrived <- m.Name
			}
		})
	}()
	return h
}

func (h hungPublisher) ask(name piece.Name, urgency piece.Urgency) {
	h.Send(&wire.Message{Kind: wire.Ask, Name: name, Size: 64 << 10, Urgency: urgency})
}

func expect(t *testing.T, names chan piece.Name, want piece.Name, what string) {
	t.Helper()
	for limit := time.After(20 * time.Second); ; {
		select {
		case name := <-names:
			if name == want {
				return
			}
		case <-limit:
			t.Fatal("waited in vain until", what)
		}
	}
}

func TestPiecesThatWaitForAPublisherHoldUpNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, urgency := range []piece.Urgency{piece.Demand, piece.Bulk} {
			h := linkPastHungPublisher(t)
			for i := range byte(200) {
				h.ask(piece.Name{1, i}, urgency)
			}
			h.ask(held, urgency)
			expect(t, h.arrived, held, "the piece that the origin holds arrives")
		}
	})
}

func TestAWaitingPullCanBePromotedAndCancelled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, last := linkPastHungPublisher(t), piece.Name{2}
		for i := range byte(200) {
			h.ask(piece.Name{1, i}, piece.Bulk)
		}
		h.ask(last, piece.Bulk)
		h.ask(held, piece.Bulk)
		expect(t, h.arrived, held, "the origin has taken every request")
		h.Send(&wire.Message{Kind: wire.Promote, Name: last, Urgency: piece.Demand})
		expect(t, h.pulled, last, "the promoted piece passes the prefetch")
		h.Send(&wire.Message{Kind: wire.Cancel, Name: last})
		expect(t, h.abandoned, last, "its pull ends")
	})
}
