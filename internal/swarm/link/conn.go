package link

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"swarmboot/internal/platform/gate"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/wire"
)

// Protocol is the ALPN name of a link.
const Protocol = "swarmboot"

// handshakeTime bounds the greeting, so that a silent end cannot hold a link. It allows for two round trips on a link with 5 s of queue.
const handshakeTime = 12 * time.Second

// Listen returns a TLS listener whose connections can become links. config is from ring.Server.
func Listen(l net.Listener, ring *keys.Ring, config *tls.Config) net.Listener {
	return gate.ListenTLS(l, ring, config, func(raw net.Conn) net.Conn { return &socket{Conn: raw} })
}

// KeyOf waits for the handshake of a connection from Listen, and returns whose key the caller has.
func KeyOf(ctx context.Context, conn *tls.Conn) (keys.Holder, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTime)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	if err := conn.Handshake(); err != nil {
		return keys.Holder{}, err
	}
	return keys.Peer(conn.ConnectionState()), nil
}

// LastHeard returns when the other end last sent anything, or hung up. It takes a connection from Listen that has ended its handshake,
// and carries no link.
func LastHeard(conn net.Conn) time.Time { return *conn.(*tls.Conn).NetConn().(*socket).heard.Load() }

func clientOn(socket *socket, config *tls.Config) *tls.Conn {
	config = config.Clone()
	config.NextProtos = []string{Protocol}
	return tls.Client(socket, config)
}

// greet exchanges Hello, and returns the other end's.
func greet(conn *tls.Conn, self, site string) (*wire.Message, error) {
	_ = conn.SetDeadline(time.Now().Add(handshakeTime)) // fails only if closed, as the write then does
	if _, err := conn.Write(wire.Append(nil, &wire.Message{Kind: wire.Hello, Size: wire.Version, Addr: self, Site: site})); err != nil {
		return nil, err
	}
	var hello wire.Message
	if err := (&wire.Decoder{From: conn}).Read(&hello); err != nil {
		return nil, err
	}
	if hello.Kind != wire.Hello {
		return nil, fmt.Errorf("%w: a link must start with a greeting", wire.ErrMalformed)
	}
	if hello.Size != wire.Version {
		return nil, &VersionError{hello.Size}
	}
	return &hello, conn.SetDeadline(time.Time{})
}

// VersionError says that the other end runs a Swarmboot that this one cannot talk to.
type VersionError struct{ Theirs uint32 }

func (e *VersionError) Error() string {
	return fmt.Sprintf("it speaks version %d of the swarm protocol, and this program version %d: upgrade the older one",
		e.Theirs, wire.Version)
}
