package memnet_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/platform/network"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func onEachNetwork(t *testing.T, test func(t *testing.T, l net.Listener, dial func() (net.Conn, error))) {
	for _, kind := range []string{"tcp", "unix"} {
		t.Run(kind, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				address := "127.0.0.1:0"
				if kind == "unix" {
					address = filepath.Join(t.TempDir(), "s")
				}
				l := must.Get(network.Listen(kind, address))
				defer l.Close()
				test(t, l, func() (net.Conn, error) { return network.Dial(t.Context(), kind, l.Addr().String()) })
			})
		})
	}
}

func TestBytesArriveWholeAndInNoTime(t *testing.T) {
	onEachNetwork(t, func(t *testing.T, l net.Listener, dial func() (net.Conn, error)) {
		began, part := time.Now(), bytes.Repeat([]byte("odd"), 1<<20)
		go func() {
			client := must.Get(dial())
			defer client.Close()
			for range 5 {
				must.Get(client.Write(part))
			}
		}()
		server := must.Get(l.Accept())
		defer server.Close()
		if got := must.Get(io.ReadAll(server)); !bytes.Equal(got, bytes.Repeat(part, 5)) || time.Since(began) > 0 {
			t.Errorf("%d bytes arrived in %v", len(got), time.Since(began))
		}
	})
}

func TestDeadlinesFollowTheClock(t *testing.T) {
	onEachNetwork(t, func(t *testing.T, _ net.Listener, dial func() (net.Conn, error)) {
		client, buffer := must.Get(dial()), make([]byte, 1<<20)
		defer client.Close()
		for _, use := range []func([]byte) (int, error){client.Read, client.Write} {
			deadline := time.Now().Add(time.Minute)
			err := client.SetDeadline(deadline)
			for err == nil {
				_, err = use(buffer)
			}
			if late := time.Since(deadline); !errors.Is(err, os.ErrDeadlineExceeded) || late < 0 || late > 10*time.Millisecond {
				t.Errorf("got %v, %v after the deadline", err, late)
			}
		}
	})
}

func TestClosingAListenerEndsItsWaitAndItsBacklog(t *testing.T) {
	onEachNetwork(t, func(t *testing.T, l net.Listener, dial func() (net.Conn, error)) {
		client := must.Get(dial())
		defer client.Close()
		must.Pass(t, l.Close())
		if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a connection in the backlog read %v", err)
		}
		if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) {
			t.Errorf("Accept gave %v", err)
		}
		if _, err := dial(); err == nil {
			t.Error("a closed listener was reached")
		}
	})
}
