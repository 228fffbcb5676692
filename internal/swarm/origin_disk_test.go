package swarm_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/keys"
	"swarmboot/internal/link"
	"swarmboot/internal/piece"
	"swarmboot/internal/seed"
	"swarmboot/internal/upload"
	"swarmboot/internal/wire"
)

// The disk answers nothing until it has all the reads at once, and the ping behind them has been answered.
func TestALinkReadsTheDiskInParallelAndStillAnswersPings(t *testing.T) {
	f := newFarm(t)
	var reads atomic.Int32
	allReading, ponged, pieces := make(chan struct{}), make(chan struct{}), make(chan struct{}, upload.MaxParked)
	f.origin(func(name piece.Name) ([]byte, error) {
		if reads.Add(1) == upload.MaxParked {
			close(allReading)
		}
		select {
		case <-ponged:
		case <-t.Context().Done():
		}
		return f.honest(name)
	})
	caller := link.NewCaller()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		_ = caller.Run(t.Context(), "self", f.origins[0], f.ring, must(f.ring.Client(keys.Node, keys.Origin)), func(m *wire.Message) {
			switch m.Kind {
			case wire.Pong:
				close(ponged)
			case wire.Piece:
				pieces <- struct{}{}
			default:
			}
		})
	})
	await := func(what string, event <-chan struct{}) {
		select {
		case <-event:
		case <-time.After(30 * time.Second):
			t.Fatal("never came:", what)
		}
	}
	for _, ref := range f.refs[:upload.MaxParked] {
		caller.Send(&wire.Message{Kind: wire.Ask, Name: ref.Name})
	}
	await("all the reads at once", allReading)
	caller.Send(&wire.Message{Kind: wire.Ping})
	for range upload.MaxParked {
		await("a piece", pieces)
	}
}

// The first copy of every piece is damaged, and only Read, which hashes, finds the second.
func TestAComplaintMakesAnOriginCheckWhatItSends(t *testing.T) {
	f := newFarm(t)
	origin := f.originOf(seed.Config{Read: f.honest, Log: quiet, TryRead: func(name piece.Name, buf []byte) ([]byte, bool) {
		return append(buf[:0], f.pieces[name][1:]...), true
	}})
	f.readAll(f.hosts(1, 10*time.Second))
	if wrong := int(origin.Stats().Pieces) - len(f.refs); wrong < 1 || wrong > 5 {
		t.Errorf("%d wrong pieces were sent; want the first, and few more", wrong)
	}
}
