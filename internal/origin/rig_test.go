package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/node/identity"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/offline"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/upload"
	"swarmboot/test/loopback"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var quiet = slog.New(slog.DiscardHandler)

var eventually = poll.Wait{Limit: time.Minute, Every: 5 * time.Millisecond}.Until

// rig is a farm of origins, each with an in-memory disk that can lose power.
type rig struct {
	t         testing.TB
	ring      *keys.Ring
	origins   []*site
	witnesses []*site
	log       *slog.Logger
}

// site is an origin's address and disk, which outlive its process.
type site struct {
	*Origin
	rig     *rig
	addr    string
	disk    vfs.FS
	dir     string
	peers   []string
	gate    gate
	witness bool
	unhang  func() // lets go the operations that hangOn holds

	scrubPause time.Duration
}

// newRig starts origins with no witness.
func newRig(t testing.TB, origins int) *rig { return newFarm(t, origins, 0) }

// newFarm starts origins and witnesses, and waits until they have founded a log.
func newFarm(t testing.TB, origins, witnesses int) *rig {
	r := planFarm(t, origins, witnesses)
	r.start()
	return r
}

// planFarm starts nothing. If there are several members, each has them all as its peers.
func planFarm(t testing.TB, origins, witnesses int) *rig {
	log := new(bytes.Buffer) // the handler writes to it under a lock
	r := &rig{t: t, ring: must.Get(keys.Generate()), log: slog.New(slog.NewTextHandler(log, nil))}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(log)
		}
	})
	for i := range origins + witnesses {
		r.add(i >= origins)
	}
	slices.SortFunc(r.origins, func(a, b *site) int { return strings.Compare(a.addr, b.addr) })
	if origins+witnesses > 1 {
		r.listPeers()
	}
	return r
}

// add gives a further member an address and an empty disk.
func (r *rig) add(witness bool) *site {
	spare := must.Get(network.Listen("tcp", loopback.Own()))
	must.Do(spare.Close())
	s := &site{rig: r, addr: spare.Addr().String(), disk: crashfs.New(1), dir: "/store", witness: witness}
	if witness {
		r.witnesses = append(r.witnesses, s)
	} else {
		r.origins = append(r.origins, s)
	}
	r.t.Cleanup(s.stop)
	return s
}

// listPeers gives each member the whole list, from its next start on.
func (r *rig) listPeers() {
	for _, s := range r.members() {
		s.peers = addresses(r.members())
	}
}

func addresses(sites []*site) (addrs []string) {
	for _, s := range sites {
		addrs = append(addrs, s.addr)
	}
	return addrs
}

func (r *rig) members() []*site { return slices.Concat(r.origins, r.witnesses) }

// start starts the members that are off, and waits for all.
func (r *rig) start() {
	r.t.Helper()
	for _, s := range r.members() {
		if s.Origin == nil {
			s.start()
		}
	}
	r.settle()
}

func (r *rig) stop() {
	for _, s := range r.members() {
		s.stop()
	}
}

// settle waits until each running member votes, and has every other's present run in its catalogue.
func (r *rig) settle() {
	r.t.Helper()
	running := slices.DeleteFunc(r.members(), func(s *site) bool { return s.Origin == nil })
	eventually(r.t, "the members have joined", func() bool {
		return !slices.ContainsFunc(running, func(s *site) bool {
			members, status := s.catalog.Summary().Members, s.farm.Status()
			return !s.votes() || status.Problem != nil || slices.ContainsFunc(status.Seats, func(seat raftlog.Seat) bool { return !seat.Voter }) ||
				slices.ContainsFunc(running, func(other *site) bool { return members[other.farm.Status().Self].Run != other.farm.run })
		})
	})
}

// leader returns the member that leads, of several that all run.
func (r *rig) leader() (leader *site) {
	eventually(r.t, "a member leads", func() bool {
		for _, s := range r.members() {
			if s.farm.Status().Leader == s.addr {
				leader = s
			}
		}
		return leader != nil
	})
	return leader
}

// backup copies each member's disk, and restore starts them all on such copies.
func (r *rig) backup() (disks []vfs.FS) {
	r.stop()
	for _, s := range r.members() {
		disks = append(disks, s.backup())
	}
	r.start()
	return disks
}

func (r *rig) restore(disks []vfs.FS) {
	r.stop()
	for i, s := range r.members() {
		s.disk = disks[i]
	}
	r.start()
}

func (s *site) start() {
	listener, err := network.Listen("tcp", s.addr)
	must.Pass(s.rig.t, err)
	s.addr = listener.Addr().String()
	s.Origin, err = Start(Config{Store: s.dir, Listener: gatedListener{listener, &s.gate}, Keys: s.rig.ring,
		Peers: s.peers, FS: s.disk, Witness: s.witness, Log: s.rig.log.With("member", s.addr), ScrubPause: s.scrubPause})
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
	if s.unhang != nil {
		s.unhang()
	}
	must.Pass(s.rig.t, s.Close())
	s.Origin = nil
}

func (s *site) restart() { s.stop(); s.start() }

func (s *site) backup() vfs.FS { return s.disk.(*crashfs.FS).Crash() }

// startOn restarts a member on another disk.
func (s *site) startOn(disk vfs.FS) {
	s.stop()
	s.disk = disk
	s.start()
}

// rigOnRealDisks is newRig with the stores in temporary folders.
func rigOnRealDisks(t testing.TB, origins int) *rig {
	r := planFarm(t, origins, 0)
	for _, s := range r.origins {
		s.disk, s.dir = vfs.OS, filepath.Join(t.TempDir(), "store")
	}
	t.Cleanup(r.stop)
	r.start()
	return r
}

// failOn makes the operations that fails picks return EIO, until the member restarts or mend is called.
func (s *site) failOn(fails func(crashfs.Op) bool) (mend func()) {
	return s.failWith(syscall.EIO, fails)
}

func (s *site) failWith(err error, fails func(crashfs.Op) bool) (mend func()) {
	disk := s.disk.(*crashfs.FS)
	disk.SetHook(func(op crashfs.Op) error {
		if fails(op) {
			return err
		}
		return nil
	})
	return func() { disk.SetHook(nil) }
}

// hangOn holds the operations that hangs picks, until the member stops or mend is called.
func (s *site) hangOn(hangs func(crashfs.Op) bool) (mend func()) {
	mended := make(chan struct{})
	s.unhang = sync.OnceFunc(func() { close(mended) })
	s.failOn(func(op crashfs.Op) bool {
		if hangs(op) {
			<-mended
		}
		return false
	})
	return s.unhang
}

func writesLog(op crashfs.Op) bool {
	return op.Kind == crashfs.Create && strings.Contains(op.Path, "log.json")
}

func writesRecord(op crashfs.Op) bool { return op.Kind == crashfs.Link }

// order puts a command in the log, with none of the origin's checks.
func (s *site) order(command catalog.Command) catalog.Outcome {
	s.rig.t.Helper()
	command.ID, command.Began = fmt.Sprint(rand.Uint64()), s.catalog.Summary().Decided
	outcome, err := s.propose(s.rig.t.Context(), command)
	must.Pass(s.rig.t, err, outcome.Err())
	return outcome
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
			return publish.ToFarmStore(ctx, s.disk, s.dir, s.folder())
		}})
}

func (s *site) folder() offline.Folder {
	return offline.Folder{FS: s.disk, Dir: s.dir, Origins: s.peers[:min(len(s.peers), len(s.rig.origins))]}
}

// client talks to some origins, or to all if none is given.
func (r *rig) client(as keys.Role, sites ...*site) *originclient.Client {
	if len(sites) == 0 {
		sites = r.origins
	}
	ring, err := r.ring.Issue(as)
	must.Pass(r.t, err)
	client, err := originclient.NewClient(addresses(sites), ring, as)
	must.Pass(r.t, err)
	r.t.Cleanup(client.Close)
	return client
}

func uploadToAll(ctx context.Context, client *originclient.Client, name string, image []byte) (record store.Record, sent int64, err error) {
	return uploadTo(ctx, client, 0, name, image)
}

func uploadTo(ctx context.Context, client *originclient.Client, least int, name string, image []byte) (record store.Record, sent int64, err error) {
	record, u, err := uploadTagged(ctx, client, least, name, image)
	if u != nil {
		sent = u.Sent()
	}
	return record, sent, err
}

func uploadTagged(ctx context.Context, client *originclient.Client, least int, name string, image []byte, tags ...string) (record store.Record, u *upload.Upload, err error) {
	record, err = publish.Run(ctx, publish.Config{Stream: bytes.NewReader(image), Name: name,
		To: func(ctx context.Context) (_ publish.Destination, err error) {
			u, err = upload.Start(ctx, client, upload.Options{Least: least})
			if err == nil {
				u.PlanTags(tags)
			}
			return u, err
		}})
	return record, u, err
}

func (r *rig) publishTagged(name string, image []byte, tags ...string) []catalog.Tagged {
	r.t.Helper()
	_, u := r.publishAndLetGo(name, image, tags...)
	return u.Tagged()
}

func (r *rig) publish(name string, image []byte) store.Record {
	r.t.Helper()
	record, _ := r.publishAndLetGo(name, image)
	return record.Bare() // as hosts get it
}

// publishAndLetGo also waits for the origins to hear that the publisher has hung up. Until then its leases keep the image, and vouch for it.
func (r *rig) publishAndLetGo(name string, image []byte, tags ...string) (store.Record, *upload.Upload) {
	r.t.Helper()
	others := r.openLeases()
	record, u, err := uploadTagged(r.t.Context(), r.client(keys.Publisher), 0, name, image, tags...)
	must.Pass(r.t, err)
	eventually(r.t, "the publish's leases end", func() bool {
		return !slices.ContainsFunc(r.openLeases(), func(id string) bool { return !slices.Contains(others, id) })
	})
	return record, u
}

func (r *rig) openLeases() (all []string) {
	for _, s := range r.origins {
		if s.Origin != nil {
			all = append(all, s.uploads.Leases()...)
		}
	}
	return all
}

var tinyImage = randomImage(0, 4096)

func randomImage(seed byte, size int) []byte {
	image := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(image)
	return image
}

// host is a node as far as the origins can tell.
type host struct {
	*originclient.Client
	addr     string
	identity *identity.Host
	leave    func()
	drained  atomic.Bool

	mu     sync.Mutex
	roster []grid.Member
	images []store.Record
	vms    []originapi.VM
	stock  grid.Stock
}

func (r *rig) host(number int, sites ...*site) *host {
	return r.hostOn(crashfs.New(1), number, sites...)
}

func (r *rig) hostOn(disk vfs.FS, number int, sites ...*site) *host {
	h := &host{Client: r.client(keys.Node, sites...), addr: fmt.Sprintf("host%04d.invalid:1", number)}
	h.identity = identity.Open(identity.Config{FS: disk, Path: "/host.json", Location: identity.Location{Addr: h.addr}, Log: quiet, Drained: h.drained.Load,
		VMs: func() (digests []piece.Name) {
			h.with(func() {
				for _, vm := range h.vms {
					digests = append(digests, vm.Digest)
				}
			})
			return digests
		}})
	h.SpeakFor(h.identity)
	ctx, cancel := context.WithCancel(context.Background())
	var following sync.WaitGroup
	following.Go(func() {
		h.Follow(ctx, originclient.Follower{
			Self: grid.Member{Addr: h.addr, Rack: "r"}, Log: quiet,
			Report: func() (report originapi.Report) {
				h.with(func() { report.VMs, report.Stock = slices.Clone(h.vms), h.stock })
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

// ResolveStale tries again, as a node does, since a connection may be to an origin's last run.
func (h *host) ResolveStale(ctx context.Context, ref catalog.Ref) (originclient.Image, error) {
	image, err := h.Client.ResolveStale(ctx, ref)
	if errors.Is(err, originclient.ErrSilent) {
		return h.Client.ResolveStale(ctx, ref)
	}
	return image, err
}

func (h *host) attach(ctx context.Context, name string) error {
	image, err := h.ResolveStale(ctx, catalog.Ref{Name: name})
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
	// strandings counts the times that every connection was frozen for good, as a cut does to those that TCP has backed off on.
	strandings atomic.Int64
}

// pause and strand let the handshakes end first. One that stood still would hold a mutex that the server waits for, which stops the clock.
func (g *gate) pause()  { synctest.Wait(); g.paused.Store(true) }
func (g *gate) strand() { synctest.Wait(); g.strandings.Add(1) }
func (g *gate) resume() { g.paused.Store(false) }

type gatedListener struct {
	net.Listener
	gate *gate
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	for err == nil && l.gate.paused.Load() { // as in a paused process's backlog
		time.Sleep(5 * time.Millisecond)
	}
	return &gatedConn{Conn: conn, gate: l.gate, born: l.gate.strandings.Load()}, err
}

type gatedConn struct {
	net.Conn
	gate   *gate
	born   int64 // gate.strandings at its start
	closed atomic.Bool
}

func (c *gatedConn) wait() {
	for (c.gate.paused.Load() || c.gate.strandings.Load() > c.born) && !c.closed.Load() {
		time.Sleep(5 * time.Millisecond)
	}
}

func (c *gatedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.wait()
	if c.closed.Load() { // what the gate held back never arrives
		return 0, net.ErrClosed
	}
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
