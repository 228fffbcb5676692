package link

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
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

// LastHeard returns when the other end last sent anything, or hung up. It takes a connection from Listen that has ended its handshake,
// and carries no link.
func LastHeard(conn net.Conn) time.Time { return *conn.(*tls.Conn).NetConn().(*socket).heard.Load() }

func clientOn(socket *socket, config *tls.Config) *tls.Conn {
	config = config.Clone()
	config.NextProtos = []string{Protocol}
	return tls.Client(socket, config)
}

// greet is the caller's side of the exchange of Hello. It returns the server's, and what carries the link from then on.
func greet(conn *tls.Conn, own wire.Message) (*wire.Message, io.ReadWriter, error) {
	_ = conn.SetDeadline(time.Now().Add(handshakeTime)) // fails only if closed, as the write then does
	own.Kind, own.Size = wire.Hello, wire.Version
	if _, err := conn.Write(wire.Append(nil, &own)); err != nil {
		return nil, nil, err
	}
	hello, err := readHello(conn)
	if err != nil {
		return nil, nil, err
	}
	return hello, carrier(conn, own.Records && hello.Records, true), conn.SetDeadline(time.Time{})
}

// welcome is the server's side. It answers only once it has read the caller's Hello, and says nothing more until it is asked.
// So neither end's TLS can have read ahead into the records.
func welcome(conn *tls.Conn, self, site string) (*wire.Message, io.ReadWriter, error) {
	_ = conn.SetDeadline(time.Now().Add(handshakeTime)) // fails only if closed, as the read then does
	hello, err := readHello(conn)
	// TLS chooses ChaCha20 if either end lacks instructions for AES. AES is then ten times slower, and its timing depends on the key.
	hasAES := conn.ConnectionState().CipherSuite != tls.TLS_CHACHA20_POLY1305_SHA256
	own := wire.Message{Kind: wire.Hello, Size: wire.Version, Addr: self, Site: site, Records: err == nil && hello.Records && hasAES}
	_, unsent := conn.Write(wire.Append(nil, &own))
	if err := cmp.Or(err, unsent); err != nil { // a caller of another version has been told ours
		return nil, nil, err
	}
	return hello, carrier(conn, own.Records, false), conn.SetDeadline(time.Time{})
}

func readHello(conn *tls.Conn) (*wire.Message, error) {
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
	return &hello, nil
}

func carrier(conn *tls.Conn, records, caller bool) io.ReadWriter {
	if records {
		return newRecords(conn, caller)
	}
	return conn
}

// VersionError says that the other end runs a Swarmboot that this one cannot talk to.
type VersionError struct{ Theirs uint32 }

func (e *VersionError) Error() string {
	return fmt.Sprintf("it speaks version %d of the swarm protocol, and this program version %d: upgrade the older one",
		e.Theirs, wire.Version)
}
