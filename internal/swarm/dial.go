package swarm

import (
	"context"
	"net"
	"os"
	"time"

	"swarmboot/internal/platform/gate"
	"swarmboot/internal/swarm/further"
)

const (
	// dialTime is how long the scheduler waits for a connection. Then it tries afresh, before the kernel waits more than
	// a second between its own tries.
	dialTime = 1500 * time.Millisecond
	// lateLife is how long a connection that came too late waits for the next dial, which is at most 2 s away.
	lateLife = 3 * time.Second
)

var dial = gate.Dial

// connect returns a new connection to addr, or one that an earlier call gave up on: on a link with a long queue, all of them come late.
// All calls for one address share late.
func (s *Swarm) connect(ctx context.Context, addr string, late chan net.Conn) (net.Conn, error) {
	failed := make(chan error, 1)
	s.tasks.Go(func() {
		conn, err := dial(s.ctx, addr, further.Of(*s.members.Load(), addr)...)
		if err != nil {
			s.undialled.Store(addr, nil)
			failed <- err
			return
		}
		s.undialled.Delete(addr)
		select {
		case late <- conn:
		case <-time.After(lateLife):
			conn.Close()
		case <-s.ctx.Done():
			conn.Close()
		}
	})
	select {
	case conn := <-late:
		return conn, nil
	case err := <-failed:
		return nil, err
	case <-time.After(dialTime):
		return nil, os.ErrDeadlineExceeded
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
