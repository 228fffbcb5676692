package origin

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/network"
	"swarmboot/test/bubble"
	"swarmboot/test/loopback"
	"swarmboot/test/must"
)

// A lateLine carries a command's bytes to an origin, and holds back all from one write on. The origin never sees the command go.
// It has a TLS session with each side, so that no handshake stands still and each of the command's records is a write of its own.
type lateLine struct {
	addr            string
	left            atomic.Int32 // writes
	stalled, resume chan struct{}
}

func newLateLine(t *testing.T, to *site, writes int32) *lateLine {
	asOrigin, asPublisher := must.Get(to.rig.ring.Server(keys.Origin)), must.Get(to.rig.ring.Client(keys.Publisher, keys.Origin))
	asOrigin.NextProtos, asPublisher.NextProtos = []string{"h2"}, []string{"h2"}
	listener := tls.NewListener(must.Get(network.Listen("tcp", loopback.Own())), asOrigin)
	l := &lateLine{addr: listener.Addr().String(), stalled: make(chan struct{}), resume: make(chan struct{})}
	l.left.Store(writes)
	var carriers sync.WaitGroup
	t.Cleanup(func() { listener.Close(); carriers.Wait() })
	carriers.Go(func() {
		for {
			command, err := listener.Accept()
			if err != nil {
				return
			}
			origin := tls.Client(must.Get(network.Dial(context.Background(), "tcp", to.addr)), asPublisher)
			context.AfterFunc(t.Context(), func() { command.Close(); origin.Close() })
			carriers.Go(func() { _, _ = io.Copy(command, origin) })
			carriers.Go(func() { l.carry(t.Context(), origin, command) })
		}
	})
	return l
}

func (l *lateLine) carry(ctx context.Context, to, from net.Conn) {
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		left := l.left.Add(-1)
		if left == -1 {
			close(l.stalled)
		}
		if left >= 0 {
			_, _ = to.Write(buffer[:n])
			continue
		}
		select {
		case <-l.resume:
			_, _ = to.Write(buffer[:n])
		case <-ctx.Done():
		}
		return
	}
}

// withEachWriteLate runs a command once for each of its writes, and cancels it when that one is held back. That arrives between meanwhile and after.
func withEachWriteLate(t *testing.T, to *site, command func(ctx context.Context, via *site) error, meanwhile func(), after func(write int32)) {
	for writes, through := int32(0), false; !through; writes++ {
		line, ended := newLateLine(t, to, writes), make(chan error)
		ctx, cancel := context.WithCancel(t.Context())
		go func() { ended <- command(ctx, &site{addr: line.addr}) }()
		select {
		case <-line.stalled:
			cancel()
			t.Logf("with write %d held back: %v", writes, <-ended)
		case err := <-ended:
			must.Pass(t, err)
			through = true
		}
		cancel()
		meanwhile()
		close(line.resume)
		time.Sleep(100 * time.Millisecond)
		after(writes)
	}
}

func TestACancelledTagThatArrivesLateUndoesNoLaterOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.publish("good", randomImage(1, 4096))
		r.publish("bad", randomImage(2, 4096))
		only, tagGood := r.origins[0], func() { must.Pass(t, r.tagLatest("good", 0)) }
		tagGood()
		withEachWriteLate(t, only, func(ctx context.Context, via *site) error {
			_, err := r.client(keys.Publisher, via).Tag(ctx, catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "bad"}}, 0)
			return err
		}, tagGood, func(write int32) {
			if image := must.Get(only.catalog.LookUp("latest")); image.Name != "good" {
				t.Fatalf("with write %d late, the tag is on %s", write, image.Name)
			}
		})
	})
}

func TestACancelledRemovalThatArrivesLateSparesWhatWasTaggedSince(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.publish("next", tinyImage)
		only, name, tagged := r.origins[0], r.publish("rc", tinyImage).Name, false
		withEachWriteLate(t, only, func(ctx context.Context, via *site) error {
			_, err := r.client(keys.Publisher, via).Remove(ctx, []string{name})
			return err
		}, func() {
			tagged = r.tagLatest(name, 0) == nil
			must.Pass(t, r.tagLatest("next", 0))
		}, func(write int32) {
			if _, err := only.catalog.Image(name); tagged && err != nil {
				t.Fatalf("with write %d late, %v", write, err)
			}
			name = r.publish(fmt.Sprint("rc", write), tinyImage).Name
		})
	})
}

func TestACancelledForgetThatArrivesLateSparesAHostThatHasReturned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.publish("rc", tinyImage) // from now on no order waits for the hosts
		only, h := r.origins[0], r.joined(0)
		id := h.identity.State().ID
		h.leave()
		eventually(t, "the host is down", func() bool { return only.fleet.CheckIns() == 0 })
		withEachWriteLate(t, only, func(ctx context.Context, via *site) error {
			_, err := r.client(keys.Publisher, via).Forget(ctx, id, false)
			return err
		}, func() {
			h.identity.Pass(0)
			must.Pass(t, only.catalog.Arrive(h.identity.Statement()))
			only.catalog.Leave(id, 0)
			must.Pass(t, only.report(t.Context()))
		}, func(write int32) {
			if _, known := only.catalog.Hosts()[id]; !known {
				t.Fatalf("with write %d late, the host is forgotten", write)
			}
		})
	})
}
