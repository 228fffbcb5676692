package swarm_test

import (
	"encoding/binary"
	"sync"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/pieceserver"
	"swarmboot/internal/swarm/wire"
)

// The host's socket is full of demand, which needs no ack, before the window lets its prefetch through.
// It is about the kernel's sockets, so it runs on the real clock.
func TestAHostThatStopsReadingLeavesTheWindowToOthers(t *testing.T) {
	const size, demand, prefetch = 32 << 10, 1024, 32 // the prefetch is the whole window
	f, data := newFarm(t), make([]byte, size)
	heard := make(chan struct{})
	hear := sync.OnceFunc(func() { close(heard) })
	f.originOf(pieceserver.Config{
		Log:     quiet,
		TryRead: func(piece.Name, []byte) ([]byte, bool) { return data, true },
		Read:    func(piece.Name) ([]byte, error) { hear(); return data, nil },
	})
	var asked uint64
	ask := func(urgency piece.Urgency) *wire.Message {
		asked++
		m := &wire.Message{Kind: wire.Ask, Size: size, Urgency: urgency}
		binary.BigEndian.PutUint64(m.Name[:], asked)
		return m
	}
	stalled := f.call(func(m *wire.Message) {
		if m.Kind == wire.Piece {
			<-t.Context().Done()
		}
	})
	for range demand {
		stalled.Send(ask(piece.Demand))
	}
	for range prefetch {
		stalled.Send(ask(piece.Bulk))
	}
	stalled.Send(&wire.Message{Kind: wire.Complain}) // which shows that the origin has taken all that came before
	f.await("the stalled host's last message", heard)

	answered := make(chan struct{}, 1)
	f.call(func(m *wire.Message) {
		if m.Kind == wire.Piece || m.Kind == wire.Refuse {
			answered <- struct{}{}
		}
	}).Send(ask(piece.Soon))
	f.await("the other host's prefetch", answered)
}
