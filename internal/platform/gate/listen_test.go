package gate

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"swarmboot/internal/platform/keys"
	"swarmboot/test/must"
)

const testPlaces = 32

// port is an HTTP server with few places for strangers.
type port struct {
	t      *testing.T
	addr   string
	client *tls.Config // nil if the port is plain
}

func newPort(t *testing.T, secure bool) port {
	inner := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	p, l := port{t: t, addr: inner.Addr().String()}, ListenPlain(inner)
	if secure {
		ring := must.Get(keys.Generate())
		p.client = must.Get(ring.Client(keys.Node, keys.Node))
		l = ListenTLS(inner, ring, must.Get(ring.Server(keys.Node)), func(raw net.Conn) net.Conn { return raw })
	}
	l.(*listener).places = func() int { return testPlaces }
	server := &http.Server{Handler: http.NotFoundHandler(), ErrorLog: log.New(io.Discard, "", 0)}
	go server.Serve(l) //nolint:errcheck // it ends with Close
	t.Cleanup(func() { server.Close() })
	return p
}

func (p port) connect() net.Conn {
	conn := must.Get(net.Dial("tcp", p.addr))
	p.t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

func (p port) member() net.Conn {
	if p.client == nil {
		return p.connect()
	}
	return tls.Client(p.connect(), p.client)
}

func served(conn net.Conn) error {
	if _, err := io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n"); err != nil {
		return err
	}
	_, err := conn.Read(make([]byte, 4096))
	return err
}

func TestStrangersGiveWay(t *testing.T) {
	for name, c := range map[string]struct {
		secure bool
		says   string
		count  int
	}{
		"silent at a TLS port":    {true, "", 20 * testPlaces},
		"stalled at a TLS port":   {true, "\x16\x03", 2 * testPlaces},
		"silent at a plain port":  {false, "", 20 * testPlaces},
		"stalled at a plain port": {false, "GET /", 2 * testPlaces},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPort(t, c.secure)
			var strangers []net.Conn
			for range c.count {
				conn := p.connect()
				must.Get(io.WriteString(conn, c.says))
				strangers = append(strangers, conn)
			}
			if err := served(p.member()); err != nil {
				t.Fatal(err)
			}
			for i, conn := range strangers[:c.count-testPlaces] {
				if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
					t.Fatalf("stranger %d still holds a descriptor", i)
				}
			}
		})
	}
}

func TestTimeInTheBacklogCountsOnlyAgainstTheSilent(t *testing.T) {
	t.Parallel()
	inner := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer inner.Close()
	p, l := port{t: t, addr: inner.Addr().String()}, ListenPlain(inner).(*listener)
	l.places = func() int { return 1 }
	p.connect()
	must.Get(io.WriteString(p.connect(), "G"))
	time.Sleep(turn + turn/5) // the kernel's clock is coarse

	defer must.Get(l.Accept()).Close()
	if wait := l.makeRoom(); wait != 0 {
		t.Errorf("the silent one keeps its place for another %v", wait)
	}
	spoke := must.Get(inner.Accept())
	defer spoke.Close()
	must.Get(spoke.Read(make([]byte, 1)))
	if silent := silence(spoke); silent != 0 {
		t.Errorf("the one that spoke has been silent for %v", silent)
	}
}
