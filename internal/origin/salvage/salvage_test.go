package salvage

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/pieceserver"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/link"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A farm's hosts are piece servers with a host's key.
type farm struct {
	t      *testing.T
	ring   *keys.Ring
	pieces map[piece.Name][]byte
	hosts  []grid.Member
	asked  atomic.Int64
}

func newFarm(t *testing.T, pieces int) *farm {
	f := &farm{t: t, ring: must.Get(keys.Generate()), pieces: map[piece.Name][]byte{}}
	for i := range pieces {
		stored := fmt.Append([]byte{byte(piece.Raw)}, i)
		f.pieces[piece.Sum(stored)] = stored
	}
	return f
}

// add starts a host, whose cache gives nil for a piece that it lacks.
func (f *farm) add(cache func(piece.Name) []byte) {
	server := pieceserver.New(pieceserver.Config{Log: slog.New(slog.DiscardHandler), Read: func(name piece.Name) ([]byte, error) {
		f.asked.Add(1)
		if stored := cache(name); stored != nil {
			return stored, nil
		}
		return nil, fs.ErrNotExist
	}})
	config := must.Get(f.ring.Server(keys.Node))
	config.NextProtos = []string{link.Protocol}
	listener := link.Listen(must.Get(network.Listen("tcp", "127.0.0.1:0")), f.ring, config)
	f.t.Cleanup(func() { listener.Close(); server.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go server.ServeConn(conn.(*tls.Conn))
		}
	}()
	f.hosts = append(f.hosts, grid.Member{Addr: listener.Addr().String(), Rack: fmt.Sprint(len(f.hosts) / 4)})
}

func (f *farm) fetch(keep func(piece.Name, []byte) error) (int, error) {
	return Fetch(f.t.Context(), f.ring, f.hosts, slices.Collect(maps.Keys(f.pieces)), keep)
}

func TestSharesMakeAWholeCopyBesideHostsThatLieOrHang(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const shares = 4
		f := newFarm(t, 1000)
		f.add(func(piece.Name) []byte { return []byte("other bytes") })
		f.add(func(piece.Name) []byte { <-t.Context().Done(); return nil })
		for share := range uint64(2 * shares) {
			f.add(func(name piece.Name) []byte {
				return map[bool][]byte{true: f.pieces[name]}[name.Key()%shares == share%shares]
			})
		}
		var kept sync.Map
		began := time.Now()
		count := must.Get(f.fetch(func(name piece.Name, stored []byte) error {
			if _, again := kept.Swap(name, nil); again || !bytes.Equal(stored, f.pieces[name]) {
				t.Errorf("piece %s came again, or wrong", name)
			}
			return nil
		}))
		if took := time.Since(began); count != len(f.pieces) || took >= patience {
			t.Errorf("%d pieces came, in %v", count, took)
		}
	})
}

func TestASearchForWhatNoHostHasIsShort(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t, 4*mostRefusals)
		f.add(func(piece.Name) []byte { return nil })
		f.add(func(piece.Name) []byte { <-t.Context().Done(); return nil })
		began := time.Now()
		count := must.Get(f.fetch(func(piece.Name, []byte) error { return errors.New("no host has it") }))
		if took := time.Since(began); count > 0 || took > 2*patience || f.asked.Load() > 2*mostRefusals {
			t.Errorf("%d pieces came of %d requests, in %v", count, f.asked.Load(), took)
		}
	})
}

func TestAPieceThatCannotBeKeptFailsTheSearch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t, 100)
		f.add(func(name piece.Name) []byte { return f.pieces[name] })
		if _, err := f.fetch(func(piece.Name, []byte) error { return fs.ErrPermission }); !errors.Is(err, fs.ErrPermission) {
			t.Errorf("the search gives %v", err)
		}
	})
}
