package gate

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/platform/keys"
	"swarmboot/test/must"
)

// pipePort is a TLS port made of pipes, for synctest's clock: a handshake takes the time that the test gives it, on any machine.
type pipePort struct {
	net.Listener // only Accept is called
	ctx          context.Context
	client       *tls.Config
	backlog      chan net.Conn
}

// newPipePort's server takes so long over each write, and has one processor for them all.
func newPipePort(t *testing.T, eachWrite time.Duration) pipePort {
	ring, processor := must.Get(keys.Generate()), make(chan struct{}, 1)
	p := pipePort{ctx: t.Context(), client: must.Get(ring.Client(keys.Node, keys.Node)), backlog: make(chan net.Conn, 1000)}
	l := ListenTLS(p, ring, must.Get(ring.Server(keys.Node)), func(raw net.Conn) net.Conn {
		return slowConn{raw, func() {
			processor <- struct{}{}
			time.Sleep(eachWrite)
			<-processor
		}}
	})
	l.(*listener).places = func() int { return testPlaces }
	go func() {
		for _, err := l.Accept(); err == nil; {
			_, err = l.Accept()
		}
	}()
	return p
}

func (p pipePort) Accept() (net.Conn, error) {
	select {
	case conn := <-p.backlog:
		return conn, nil
	case <-p.ctx.Done():
		return nil, net.ErrClosed
	}
}

// slowConn waits before each write.
type slowConn struct {
	net.Conn
	wait func()
}

func (c slowConn) Write(p []byte) (int, error) {
	c.wait()
	return c.Conn.Write(p)
}

func (p pipePort) connect() net.Conn {
	near, far := net.Pipe()
	context.AfterFunc(p.ctx, func() { near.Close() })
	p.backlog <- far
	return near
}

// A visit is a client's end of a connection.
type visit struct{ greeted, closed atomic.Bool }

func (v *visit) in() bool { return v.greeted.Load() && !v.closed.Load() }

// join returns once the handshake has ended, well or badly.
func (p pipePort) join(conn net.Conn) *visit {
	v, secure := new(visit), tls.Client(conn, p.client)
	v.greeted.Store(secure.Handshake() == nil)
	go func() {
		_, _ = io.Copy(io.Discard, secure)
		v.closed.Store(true)
	}()
	return v
}

// crowd has strangers take every place twice over.
func (p pipePort) crowd() {
	for range 2 * testPlaces {
		p.connect()
	}
	time.Sleep(2 * longestTurn)
}

func TestAStormOfMembersGetsInAndStays(t *testing.T) {
	// With the second pace, each handshake outlasts a turn while it waits for the others.
	for _, eachWrite := range []time.Duration{0, 2 * turn / testPlaces} {
		synctest.Test(t, func(t *testing.T) {
			p, members, began := newPipePort(t, eachWrite), make([]*visit, 400), time.Now()
			var storm sync.WaitGroup
			for i := range members {
				storm.Go(func() { members[i] = p.join(p.connect()) })
			}
			storm.Wait()
			if took := time.Since(began); eachWrite == 0 && took > 0 {
				t.Errorf("members waited %v for places that were free", took)
			}
			p.crowd()
			for i, member := range append(members, p.join(p.connect())) {
				if !member.in() {
					t.Fatalf("at %v a write, member %d is out; its handshake ended well: %v", eachWrite, i, member.greeted.Load())
				}
			}
		})
	}
}

func TestASlowMemberKeepsItsPlaceWhileOthersGetIn(t *testing.T) {
	for _, c := range []struct {
		eachWrite, othersEvery time.Duration // a client's handshake has two writes
		stays                  bool
	}{
		{3 * turn / 2, turn / 20, true},
		{longestTurn, turn / 20, false},
		{3 * turn / 2, 2 * turn, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, done := newPipePort(t, 0), make(chan *visit, 1)
			slow := slowConn{p.connect(), func() { time.Sleep(c.eachWrite) }}
			go func() { done <- p.join(slow) }()
			for range testPlaces - 2 {
				p.connect()
			}
			for len(done) == 0 {
				var pair sync.WaitGroup // one more than there are free places
				for range 2 {
					member := slowConn{p.connect(), func() { time.Sleep(time.Millisecond) }}
					pair.Go(func() { p.join(member) })
				}
				pair.Wait()
				time.Sleep(c.othersEvery)
			}
			p.crowd()
			if in := (<-done).in(); in != c.stays {
				t.Errorf("%+v: it is in: %v", c, in)
			}
		})
	}
}
