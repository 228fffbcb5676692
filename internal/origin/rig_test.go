package origin

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/loopback"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var quiet = slog.New(slog.DiscardHandler)

var eventually = poll.Wait{Limit: time.Minute, Every: 5 * time.Millisecond}.Until

// rig is a farm of origins on loopback, each with an in-memory disk that can lose power.
type rig struct {
	t       testing.TB
	ring    *keys.Ring
	origins []*site
}

// site is an origin's address and disk, which outlive its process.
type site struct {
	*Origin
	rig   *rig
	addr  string
	disk  vfs.FS
	dir   string
	peers []string
	gate  gate

	scrubPause time.Duration
}

// newRig starts origins. If there are several, each has them all as its peers.
func newRig(t testing.TB, origins int) *rig {
	ring, err := keys.Generate()
	must.Pass(t, err)
	r := &rig{t: t, ring: ring}
	var addresses []string
	for range origins {
		spare := must.Get(net.Listen("tcp", loopback.Own()))
		must.Do(spare.Close())
		s := &site{rig: r, addr: spare.Addr().String(), disk: crashfs.New(1), dir: "/store"}
		r.origins, addresses = append(r.origins, s), append(addresses, s.addr)
	}
	for _, s := range r.origins {
		if origins > 1 {
			s.peers = addresses
		}
		s.start()
		t.Cleanup(s.stop)
	}
	slices.SortFunc(r.origins, func(a, b *site) int { return bytes.Compare([]byte(a.addr), []byte(b.addr)) })
	return r
}

func (s *site) start() {
	listener, err := net.Listen("tcp", s.addr)
	must.Pass(s.rig.t, err)
	s.addr = listener.Addr().String()
	s.Origin, err = Start(Config{Store: s.dir, Listener: gatedListener{listener, &s.gate}, Keys: s.rig.ring,
		Peers: s.peers, FS: s.disk, Log: quiet, ScrubPause: s.scrubPause})
	must.Pass(s.rig.t, err)
}

// stop cuts the origin's power: its disk keeps only what was synced, and some of the rest.
func (s *site) stop() {
	if s.Origin == nil {
		return
	}
	if disk, ok := s.disk.(*crashfs.FS); ok {
		s.disk = disk.Crash()
	}
	s.gate.resume()
	must.Pass(s.rig.t, s.Close())
	s.Origin = nil
}

func (s *site) restart() { s.stop(); s.start() }

func (s *site) backup() vfs.FS { return s.disk.(*crashfs.FS).Crash() }

// onRealDisk moves an empty origin to a temporary folder.
func (s *site) onRealDisk() {
	s.stop()
	s.disk, s.dir = vfs.OS, filepath.Join(s.rig.t.TempDir(), "store")
	s.start()
	s.rig.t.Cleanup(s.stop)
}

// has reports whether the store lists a name, and every byte of its image is there and right.
func (s *site) has(name string) bool {
	record, err := s.store.Image(name)
	return err == nil && s.hasData(record)
}

func (s *site) hasData(record store.Record) bool {
	damaged, err := s.store.Damaged(context.Background(), record)
	return err == nil && len(damaged) == 0
}

// publishLocally writes straight into the store, as another process would.
func (s *site) publishLocally(name string, image []byte) store.Record {
	record, err := s.tryLocally(name, image)
	must.Pass(s.rig.t, err)
	return record
}

func (s *site) tryLocally(name string, image []byte) (store.Record, error) {
	return publish.Run(s.rig.t.Context(), publish.Config{Stream: bytes.NewReader(image), Name: name,
		To: func(ctx context.Context) (publish.Destination, error) {
			return publish.ToFarmStore(ctx, s.disk, s.dir, catalog.Saved{FS: s.disk, Dir: s.dir})
		}})
}

// client talks to some origins, or to all if none is given.
func (r *rig) client(as keys.Role, sites ...*site) *originapi.Client {
	if len(sites) == 0 {
		sites = r.origins
	}
	var addresses []string
	for _, s := range sites {
		addresses = append(addresses, s.addr)
	}
	ring, err := r.ring.Issue(as)
	must.Pass(r.t, err)
	client, err := originapi.NewClient(addresses, ring, as)
	must.Pass(r.t, err)
	r.t.Cleanup(client.Close)
	return client
}

func upload(ctx context.Context, client *originapi.Client, name string, image []byte) (record store.Record, sent int64, err error) {
	return uploadTo(ctx, client, 0, name, image)
}

func uploadTo(ctx context.Context, client *originapi.Client, least int, name string, image []byte) (record store.Record, sent int64, err error) {
	var u *originapi.Upload
	record, err = publish.Run(ctx, publish.Config{Stream: bytes.NewReader(image), Name: name,
		To: func(ctx context.Context) (_ publish.Destination, err error) {
			u, err = client.Upload(ctx, least)
			return u, err
		}})
	if u != nil {
		sent = u.Sent()
	}
	return record, sent, err
}

func (r *rig) publish(name string, image []byte) store.Record {
	r.t.Helper()
	record, _, err := upload(r.t.Context(), r.client(keys.Publisher), name, image)
	must.Pass(r.t, err)
	return record
}

var tinyImage = randomImage(0, 4096)

func randomImage(seed byte, size int) []byte {
	image := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(image)
	return image
}

// host is a node as far as the origins can tell.
type host struct {
	*originapi.Client
	addr    string
	ledger  *catalog.Ledger
	leave   func()
	drained atomic.Bool

	mu     sync.Mutex
	roster []grid.Member
	images []store.Record
	vms    []originapi.VM
}

func (r *rig) host(number int, sites ...*site) *host {
	return r.hostOn(crashfs.New(1), number, sites...)
}

func (r *rig) hostOn(disk vfs.FS, number int, sites ...*site) *host {
	h := &host{Client: r.client(keys.Node, sites...), addr: fmt.Sprintf("host%04d.invalid:1", number)}
	h.ledger = catalog.OpenLedger(catalog.LedgerConfig{FS: disk, Path: "/host.json", Addr: h.addr, Log: quiet, Drained: h.drained.Load,
		VMs: func() (digests []piece.Name) {
			h.with(func() {
				for _, vm := range h.vms {
					digests = append(digests, vm.Digest)
				}
			})
			return digests
		}})
	h.SpeakFor(h.ledger)
	ctx, cancel := context.WithCancel(context.Background())
	var following sync.WaitGroup
	following.Go(func() {
		h.Follow(ctx, originapi.Follower{
			Self: grid.Member{Addr: h.addr, Rack: "r"}, Log: quiet,
			Report: func() (report originapi.Report) {
				h.with(func() { report.VMs = slices.Clone(h.vms) })
				return report
			},
			OnRoster: func(roster []grid.Member) { h.with(func() { h.roster = roster }) },
			OnImages: func(images []store.Record) { h.with(func() { h.images = images }) },
		})
	})
	h.leave = func() { cancel(); following.Wait() }
	r.t.Cleanup(h.leave)
	return h
}

// joined is host, once an origin has answered.
func (r *rig) joined(number int, sites ...*site) *host {
	h := r.host(number, sites...)
	eventually(r.t, "a check-in", func() bool { up, _ := h.count(); return up > 0 })
	return h
}

func (h *host) with(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

func (h *host) count() (up, down int) {
	h.with(func() {
		for _, member := range h.roster {
			if member.Down {
				down++
			} else {
				up++
			}
		}
	})
	return up, down
}

func (h *host) await(t testing.TB, wantUp, wantDown int) {
	t.Helper()
	eventually(t, fmt.Sprintf("%s sees %d up and %d down", h.addr, wantUp, wantDown), func() bool {
		up, down := h.count()
		return up == wantUp && down == wantDown
	})
}

func (h *host) attach(ctx context.Context, name string) error {
	image, err := h.Resolve(ctx, catalog.Ref{Name: name})
	if err == nil {
		h.with(func() { h.vms = append(h.vms, originapi.VM{Name: "vm", Image: name, Digest: image.Digest}) })
		h.Release(image)
	}
	return err
}

// heard waits until an origin knows that a VM stands on an image.
func (s *site) heard(name string) {
	eventually(s.rig.t, "the origin hears of a VM on "+name, func() bool {
		return slices.ContainsFunc(s.catalog.Listings(), func(l catalog.Listing) bool { return l.Name == name && len(l.Hosts) > 0 })
	})
}

func (h *host) detachAll() { h.with(func() { h.vms = nil }) }

// gate can freeze a listener's connections, as pausing a process does, or cut them after some bytes.
type gate struct {
	paused atomic.Bool
	budget atomic.Int64 // bytes until the next cut; 0 = never
}

func (g *gate) resume() { g.paused.Store(false) }

type gatedListener struct {
	net.Listener
	gate *gate
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &gatedConn{Conn: conn, gate: l.gate}, err
}

type gatedConn struct {
	net.Conn
	gate   *gate
	closed atomic.Bool
}

func (c *gatedConn) wait() {
	for c.gate.paused.Load() && !c.closed.Load() {
		time.Sleep(5 * time.Millisecond)
	}
}

func (c *gatedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.wait()
	if c.gate.budget.Load() > 0 && c.gate.budget.Add(-int64(n)) <= 0 {
		c.Close()
		return 0, os.ErrClosed
	}
	return n, err
}

func (c *gatedConn) Write(p []byte) (int, error) {
	c.wait()
	return c.Conn.Write(p)
}

func (c *gatedConn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}
