package origin

import (
	"crypto/tls"
	"net/http"
	"time"

	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/link"
)

const (
	// A caller that sends nothing for pingAfter is pinged, and dropped pingTimeout later.
	// Its kernel cannot answer for it, so this finds paused hosts too.
	pingAfter   = 3 * time.Second
	pingTimeout = 4 * time.Second
	// stallTimeout bounds a handshake, a request's arrival, and any one write.
	stallTimeout = 20 * time.Second
)

func (o *Origin) newServer(ring *keys.Ring) *http.Server {
	server := &http.Server{
		Handler:           o.routes(),
		ReadHeaderTimeout: stallTimeout,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          newServerLog(o.log, ring, &o.condition.wrongKey),
		Protocols:         new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			SendPingTimeout: pingAfter, PingTimeout: pingTimeout, WriteByteTimeout: stallTimeout,
			MaxConcurrentStreams:          1024,
			MaxReceiveBufferPerConnection: 4<<20 - 1, MaxReceiveBufferPerStream: 4<<20 - 1,
		},
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){
			link.Protocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
				if o.enter() {
					defer o.tasks.Done()
					o.pieceServer.ServeConn(conn)
				}
			},
		},
	}
	server.Protocols.SetHTTP2(true)
	return server
}
