package swarm_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/pieceserver"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm"
	"swarmboot/internal/swarm/cache"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/wire"
	"swarmboot/test/bubble"
	"swarmboot/test/memnet"
	"swarmboot/test/must"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var quiet = slog.New(slog.DiscardHandler)

type farm struct {
	t       *testing.T
	ring    *keys.Ring
	pieces  map[piece.Name][]byte
	refs    []piece.Ref
	origins []string
	members []grid.Member
	distant bool // requests to hosts take time
}

func newFarm(t *testing.T) *farm {
	f := &farm{t: t, ring: must.Get(keys.Generate()), pieces: map[piece.Name][]byte{}}
	random := rand.NewChaCha8([32]byte{})
	for i := range 200 {
		data := make([]byte, 100+i*300)
		must.Get(random.Read(data))
		f.pieces[piece.Sum(data)] = data
		f.refs = append(f.refs, piece.Ref{Name: piece.Sum(data), Size: uint32(len(data))})
	}
	return f
}

func (f *farm) honest(name piece.Name) ([]byte, error) {
	if data, ok := f.pieces[name]; ok {
		return data, nil
	}
	return nil, errors.New("not here")
}

func (f *farm) origin(read func(piece.Name) ([]byte, error)) *pieceserver.Server {
	return f.originOf(pieceserver.Config{Read: read, Log: quiet})
}

func (f *farm) originOf(pieces pieceserver.Config) *pieceserver.Server {
	config := must.Get(f.ring.Server(keys.Origin))
	listener := link.Listen(must.Get(network.Listen("tcp", "127.0.0.1:0")), f.ring, config)
	server := pieceserver.New(pieces)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go server.ServeConn(conn.(*tls.Conn))
		}
	}()
	f.t.Cleanup(func() { listener.Close(); server.Close() })
	f.origins = append(f.origins, listener.Addr().String())
	return server
}

func (f *farm) hosts(count int, timeout time.Duration) (hosts []*swarm.Swarm) {
	for i := range count {
		listener := must.Get(network.Listen("tcp", "127.0.0.1:0"))
		if f.distant {
			listener = memnet.Distant(listener)
		}
		f.members = append(f.members, grid.Member{Addr: listener.Addr().String(), Rack: fmt.Sprint(i / 4)})
		host := must.Get(swarm.New(swarm.Config{
			Self: listener.Addr().String(), Listener: listener, Origins: f.origins, Keys: f.ring,
			Cache: cache.Config{Dir: f.t.TempDir(), Limit: 64 << 20}, Timeout: timeout, Log: quiet,
		}))
		f.t.Cleanup(func() { host.Close() })
		hosts = append(hosts, host)
	}
	for _, host := range hosts {
		host.SetRoster(f.members)
	}
	return hosts
}

func (f *farm) readAll(hosts []*swarm.Swarm) {
	var wg sync.WaitGroup
	for _, host := range hosts {
		wg.Go(func() {
			for _, ref := range f.refs {
				if data, err := host.Get(f.t.Context(), ref, piece.Need{Urgency: piece.Demand}); err != nil || !bytes.Equal(data, f.pieces[ref.Name]) {
					f.t.Errorf("piece %s: got %d bytes, %v", ref.Name, len(data), err)
					return
				}
			}
		})
	}
	wg.Wait()
}

func TestPiecesLeaveTheOriginAboutOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		origin := f.origin(f.honest)
		hosts := f.hosts(8, 0)
		hosts[0].Prefetch(1, f.refs, piece.Bulk)
		f.readAll(hosts)
		if stats := origin.Stats(); stats.Bytes > stats.DistinctBytes*12/10 {
			t.Errorf("the origin sent %d bytes of %d distinct", stats.Bytes, stats.DistinctBytes)
		}
	})
}

func TestLyingOriginIsShunned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.origin(func(name piece.Name) ([]byte, error) { return append([]byte{0}, f.pieces[name][1:]...), nil })
		f.origin(f.honest)
		hosts := f.hosts(1, 0)
		f.readAll(hosts)
		if suspects := hosts[0].Stats().Suspects; !slices.Contains(suspects, f.origins[0]) {
			t.Errorf("the suspects are %v", suspects)
		}
	})
}

func TestMissingPieceFailsAndLeavesNothingWaiting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.origin(f.honest)
		host := f.hosts(4, 300*time.Millisecond)[0]
		if _, err := host.Get(t.Context(), piece.Ref{Name: piece.Name{1}}, piece.Need{Urgency: piece.Demand}); !retry.Worthwhile(err) {
			t.Errorf("got %v, want an error worth retrying", err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if _, err := host.Get(ctx, piece.Ref{Name: piece.Name{2}}, piece.Need{Urgency: piece.Demand}); !errors.Is(err, context.Canceled) {
			t.Errorf("got %v, want the context's error", err)
		}
		if waiting := host.Stats().Waiting; len(waiting) > 0 {
			t.Errorf("still waiting for %v", waiting)
		}
	})
}

func TestReadOutlastsItsTimeoutWhileAnOriginIsAtWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const timeout = 200 * time.Millisecond
		f := newFarm(t)
		f.origin(func(name piece.Name) ([]byte, error) {
			time.Sleep(5 * timeout)
			return f.honest(name)
		})
		host := f.hosts(1, timeout)[0]
		for host.Stats().Links == 0 {
			time.Sleep(time.Millisecond)
		}
		if _, err := host.Get(t.Context(), f.refs[0], piece.Need{Urgency: piece.Demand}); err != nil {
			t.Error(err)
		}
	})
}

func TestBadFramesEndOnlyTheirLink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.origin(f.honest)
		hosts := f.hosts(2, 0)
		hello := wire.Append(nil, &wire.Message{Kind: wire.Hello, Size: wire.Version})
		for name, sent := range map[string][]byte{
			"garbage":         append(slices.Clone(hello), bytes.Repeat([]byte{0xff}, wire.HeaderSize)...),
			"another version": wire.Append(nil, &wire.Message{Kind: wire.Hello, Size: wire.Version + 1}),
			"no greeting":     wire.Append(nil, &wire.Message{Kind: wire.Ping}),
		} {
			conn := tls.Client(must.Get(network.Dial(t.Context(), "tcp", f.members[0].Addr)), must.Get(f.ring.Client(keys.Node, keys.Node)))
			must.Get(conn.Write(sent))
			if got, _ := io.ReadAll(conn); !bytes.Equal(got, hello) {
				t.Errorf("%s: the host answered %x before it hung up, want only its greeting", name, got)
			}
			conn.Close()
		}
		f.readAll(hosts)
	})
}

func TestAWaitForARelayThatWaitsForAnOriginIsTheOrigins(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const slow = 100 * time.Millisecond // so that nobody hedges
		f := newFarm(t)
		f.distant = true
		f.origin(func(name piece.Name) ([]byte, error) {
			time.Sleep(slow)
			return f.honest(name)
		})
		hosts, cold, warm := f.hosts(8, time.Minute), piece.NewGuest(), piece.NewGuest()
		refs := f.refs[:16]
		for _, ref := range refs {
			must.Get(hosts[0].Get(t.Context(), ref, cold.Reads()))
		}
		if hosts[0].Stats().FromPeers == 0 {
			t.Fatal("no piece came through a peer")
		}
		if waited := time.Duration(cold.WaitOrigin.Load()); waited < slow*time.Duration(len(refs))*3/4 {
			t.Errorf("waited %v for the origin and %v for peers", waited, time.Duration(cold.WaitPeer.Load()))
		}
		for _, ref := range refs {
			must.Get(hosts[1].Get(t.Context(), ref, warm.Reads()))
		}
		if warm.WaitPeer.Load() == 0 {
			t.Error("no wait for pieces that peers hold counts against them")
		}
	})
}
