package swarm

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/wire"
)

// acceptPause is the wait after a failed Accept, as when descriptors have run out. Without it, the loop would spin.
const acceptPause = 50 * time.Millisecond

func (s *Swarm) accept(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			s.config.Log.Warn("cannot accept a peer", "err", err)
			time.Sleep(acceptPause)
		default:
			s.tasks.Go(func() { s.serveLink(conn.(*tls.Conn)) })
		}
	}
}

// serveLink refuses a key that has a prefix, since a host does not know whose a piece is.
func (s *Swarm) serveLink(conn *tls.Conn) {
	if key, err := link.KeyOf(s.ctx, conn); err != nil || key.Prefix != "" {
		conn.NetConn().Close()
		return
	}
	s.server.Serve(s.ctx, conn, handler{s})
}

// handler passes peers' requests to the scheduler.
type handler struct{ *Swarm }

func (handler) Opened(*link.Client) {}

func (h handler) Received(c *link.Client, m *wire.Message) {
	h.lockedIn(c.Round(), func() { h.sched.Requested(c, m) })
}

func (h handler) Closed(c *link.Client) { h.locked(func() { h.sched.ClientGone(c) }) }

// outlastStall gives a peer's prefetch a second try at the cache, which waits for a stalled disk. A refusal would have the piece
// fetched again from further up its route, and that is worth while only for a guest that waits.
func (s *Swarm) outlastStall(_ context.Context, name piece.Name, urgency piece.Urgency) []byte {
	if urgency == piece.Demand {
		return nil
	}
	data, _ := s.cache.Await(name, nil)
	return data
}
