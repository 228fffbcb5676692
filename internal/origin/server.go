package origin

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/goruntime"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/link"
)

const (
	// A caller that sends nothing for pingAfter is pinged, and dropped pingTimeout later.
	// Its kernel cannot answer for it, so this finds paused hosts too.
	pingAfter   = 3 * time.Second
	pingTimeout = 4 * time.Second
)

func (o *Origin) newServer(ring *keys.Ring) *http.Server {
	server := &http.Server{
		Handler:           goruntime.DieOnPanic(o.routes()),
		ReadHeaderTimeout: serve.StallTimeout,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          newServerLog(o.log, ring, &o.condition.wrongKey),
		ConnState:         o.conns.follow,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return serve.WithLastHeard(ctx, func() time.Time { return link.LastHeard(conn) })
		},
		Protocols: new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			SendPingTimeout: pingAfter, PingTimeout: pingTimeout, WriteByteTimeout: serve.StallTimeout,
			MaxReadFrameSize:              32 << 10, // a caller counts as silent until a whole frame has come
			MaxConcurrentStreams:          1024,
			MaxReceiveBufferPerConnection: 4<<20 - 1, MaxReceiveBufferPerStream: 4<<20 - 1,
		},
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){
			link.Protocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
				if o.tasks.Enter() {
					defer o.tasks.Done()
					o.serveLink(conn)
				}
			},
		},
	}
	server.Protocols.SetHTTP2(true)
	return server
}

// openConns has the server's connections as its keys.
type openConns struct{ sync.Map }

func (c *openConns) follow(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		c.Store(conn, nil)
	case http.StateClosed:
		c.Delete(conn)
	}
}

// drop closes the sockets. The server would say farewell on each in turn, which keeps a large farm waiting for the next start.
func (c *openConns) drop() {
	var closing errgroup.Group
	closing.SetLimit(runtime.GOMAXPROCS(0))
	for conn := range c.Range {
		closing.Go(conn.(*tls.Conn).NetConn().Close)
	}
	_ = closing.Wait() // one fails only if it is closed already
}
