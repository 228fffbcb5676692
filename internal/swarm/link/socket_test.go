package link

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/swarm/wire"
	"swarmboot/test/must"
)

type idleHandler struct{ Handler }

func (idleHandler) Received(*Client, *wire.Message) {}

func TestACallerThatTestsItsPathIsResetOnceLargePacketsStayLost(t *testing.T) {
	twoCards(t)
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	caller := must.Get(net.Dial("tcp", l.Addr().String()))
	defer caller.Close()
	raw := &socket{Conn: must.Get(l.Accept())}
	defer raw.Close()
	s := NewServer(false, coldStore{}, nil, nil)
	c := &Client{server: s, queue: s.queue.Open("", func() {}), exchange: &exchange{conn: tls.Server(raw, nil)}}
	sendAndProbe := func(size int, probes int) (err error) {
		must.Get(raw.Write(make([]byte, size)))
		for range probes {
			c.receive(&wire.Message{Kind: wire.Cancel}, idleHandler{})
			must.Pass(t, caller.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
			if _, err = caller.Read(make([]byte, size)); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
				break
			}
		}
		return err
	}
	if out, err := exec.Command("nft", "add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c meta length gt 1200 drop").CombinedOutput(); err != nil {
		t.Skipf("cannot drop packets: %v: %s", err, out)
	}
	if err := sendAndProbe(100, 3); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a link that loses nothing: %v", err)
	}
	if err := sendAndProbe(4000, 300); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the caller got %v, want a reset", err)
	}
}
