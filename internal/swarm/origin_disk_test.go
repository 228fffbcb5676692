package swarm_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/pieceserver"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/sendqueue"
	"swarmboot/internal/swarm/wire"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// call links to the first origin.
func (f *farm) call(receive func(*wire.Message)) *link.Caller {
	caller := link.NewCaller()
	var running sync.WaitGroup
	f.t.Cleanup(running.Wait)
	running.Go(func() {
		_ = caller.Run(f.t.Context(), "self", f.origins[0], f.ring, must.Get(f.ring.Client(keys.Node, keys.Origin)), receive)
	})
	return caller
}

func (f *farm) await(what string, event <-chan struct{}) {
	select {
	case <-event:
	case <-time.After(30 * time.Second):
		f.t.Fatal("never came:", what)
	}
}

// The caller takes nothing until it has asked for far more than a socket holds. Each complaint shows that the origin still listens.
// It is about the kernel's sockets, so it runs on the real clock.
func TestAFullSocketStopsNoRequestAndLosesNoByte(t *testing.T) {
	f := newFarm(t)
	heard, allAsked, pieces := make(chan struct{}, 1), make(chan struct{}), make(chan struct{}, len(f.refs))
	f.originOf(pieceserver.Config{
		Log:     quiet,
		TryRead: func(name piece.Name, _ []byte) ([]byte, bool) { return f.pieces[name], true },
		Read: func(name piece.Name) ([]byte, error) {
			heard <- struct{}{}
			return f.honest(name)
		},
	})
	caller := f.call(func(m *wire.Message) {
		if m.Kind == wire.Piece && piece.Sum(m.Data) == m.Name {
			select {
			case <-allAsked:
				pieces <- struct{}{}
			case <-t.Context().Done():
			}
		}
	})
	for _, ref := range f.refs {
		caller.Send(&wire.Message{Kind: wire.Ask, Name: ref.Name})
		caller.Send(&wire.Message{Kind: wire.Complain, Name: ref.Name})
		f.await("a look at the piece", heard)
	}
	close(allAsked)
	for range f.refs {
		f.await("a piece", pieces)
	}
}

// The disk answers nothing until it has all the reads at once, and the ping behind them has been answered.
func TestALinkReadsTheDiskInParallelAndStillAnswersPings(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		var reads atomic.Int32
		allReading, ponged, pieces := make(chan struct{}), make(chan struct{}), make(chan struct{}, sendqueue.MaxParked)
		f.origin(func(name piece.Name) ([]byte, error) {
			if reads.Add(1) == sendqueue.MaxParked {
				close(allReading)
			}
			select {
			case <-ponged:
			case <-t.Context().Done():
			}
			return f.honest(name)
		})
		caller := f.call(func(m *wire.Message) {
			switch m.Kind {
			case wire.Pong:
				close(ponged)
			case wire.Piece:
				pieces <- struct{}{}
			default:
			}
		})
		for _, ref := range f.refs[:sendqueue.MaxParked] {
			caller.Send(&wire.Message{Kind: wire.Ask, Name: ref.Name})
		}
		f.await("all the reads at once", allReading)
		caller.Send(&wire.Message{Kind: wire.Ping})
		for range sendqueue.MaxParked {
			f.await("a piece", pieces)
		}
	})
}

// The first copy of every piece is damaged, and only Read, which hashes, finds the second.
func TestAComplaintMakesAnOriginCheckWhatItSends(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		origin := f.originOf(pieceserver.Config{Read: f.honest, Log: quiet, TryRead: func(name piece.Name, buf []byte) ([]byte, bool) {
			return append(buf[:0], f.pieces[name][1:]...), true
		}})
		f.readAll(f.hosts(1, 10*time.Second))
		if wrong := int(origin.Stats().Pieces) - len(f.refs); wrong < 1 || wrong > 5 {
			t.Errorf("%d wrong pieces were sent; want the first, and few more", wrong)
		}
	})
}
