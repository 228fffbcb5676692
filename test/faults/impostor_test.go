package faults

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/node/identity"
	api "swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/wire"
)

// misbehaviour answers a request for a piece. Its impostor does all else as it should.
type misbehaviour func(conn io.ReadWriter, wrong *wire.Message)

func send(conn io.Writer, m *wire.Message) { _, _ = conn.Write(append(wire.Append(nil, m), m.Data...)) }

var misbehaviours = map[string]misbehaviour{
	"sends wrong bytes":  func(conn io.ReadWriter, wrong *wire.Message) { send(conn, wrong) },
	"answers only pings": func(io.ReadWriter, *wire.Message) {},
	"stalls midway": func(conn io.ReadWriter, wrong *wire.Message) {
		_, _ = conn.Write(append(wire.Append(nil, wrong), wrong.Data[:len(wrong.Data)/2]...))
		_, _ = io.Copy(io.Discard, conn)
	},
}

func (f *farm) ring() *keys.Ring {
	ring, err := keys.Load(f.Key)
	f.must(err)
	return ring
}

// impostor serves links with the farm's key. It returns its address, and its count of requests.
func (f *farm) impostor(addr string, role keys.Role, answer misbehaviour) (string, *atomic.Int64) {
	config, err := f.ring().Server(role)
	f.must(err)
	config.NextProtos = []string{link.Protocol}
	listener, err := tls.Listen("tcp", addr, config)
	f.must(err)
	f.t.Cleanup(func() { listener.Close() })
	asked := new(atomic.Int64)
	serve := func(conn net.Conn) {
		defer conn.Close()
		for m, from := new(wire.Message), (wire.Decoder{From: conn}); from.Read(m) == nil; {
			switch m.Kind {
			case wire.Hello:
				send(conn, &wire.Message{Kind: wire.Hello, Size: wire.Version})
			case wire.Ping:
				send(conn, &wire.Message{Kind: wire.Pong})
			case wire.Ask:
				asked.Add(1)
				answer(conn, &wire.Message{Kind: wire.Piece, Name: m.Name, Data: make([]byte, max(2, m.Size))})
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return listener.Addr().String(), asked
}

// join puts an address on the roster, and waits until the hosts know of it.
func (f *farm) join(addr string) {
	client, err := originclient.NewClient(strings.Split(f.Origins.Addrs(), ","), f.ring(), keys.Node)
	f.must(err)
	client.SpeakFor(identity.Open(identity.Config{FS: crashfs.New(1), Path: "/host.json", Location: identity.Location{Addr: addr}, VMs: func() []piece.Name { return nil }}))
	var following sync.WaitGroup
	following.Go(func() {
		client.Follow(f.t.Context(), originclient.Follower{Self: grid.Member{Addr: addr, Rack: "rack0"}, Log: slog.New(slog.DiscardHandler),
			Report: func() api.Report { return api.Report{} }, OnRoster: func([]grid.Member) {}, OnImages: func([]store.Record) {}})
	})
	f.t.Cleanup(func() { following.Wait(); client.Close() })
	f.await(f.Hosts, len(f.Hosts)+1)
}

func TestASourceMisbehaves(t *testing.T) {
	for _, role := range []keys.Role{keys.Node, keys.Origin} {
		for name, answer := range misbehaviours {
			t.Run(string(role)+" "+name, func(t *testing.T) {
				f := stormFarm(t, rig.Config{})
				f.up()
				addr := "127.0.0.1:0"
				if role == keys.Origin {
					addr = f.Origins[0].Addr
					f.must(f.Origins[:1].Kill())
				}
				addr, asked := f.impostor(addr, role, answer)
				if role == keys.Node {
					f.join(addr)
				}
				f.launch(f.Hosts, f.boots(stormScale, 0)).finishInTime(f.Hosts)
				if t.Log("it was asked", asked.Load(), "times"); asked.Load() == 0 {
					t.Error("so nothing was tested")
				}
				shuns := func(m *rig.Machine) bool {
					return strings.Contains(m.Log(), `wrong bytes" source=`+addr) && slices.Contains(f.status(m).Suspects, addr)
				}
				if name == "sends wrong bytes" && !slices.ContainsFunc(f.Hosts, shuns) {
					t.Error("no host shuns it")
				}
			})
		}
	}
}

// audit listens to one host's advertisements, and at once asks it for each piece of the image that they name.
type audit struct {
	mu     sync.Mutex
	served map[uint64]bool // has every advertised key
}

// audit keeps dialling each host until the test ends. A host must serve what it advertised.
func (f *farm) audit(hosts rig.Group) (audits []*audit) {
	ring := f.ring()
	config, err := ring.Client(keys.Node, keys.Node)
	f.must(err)
	refs, _ := f.pieces()
	var running sync.WaitGroup
	f.t.Cleanup(running.Wait)
	for _, host := range hosts {
		a := &audit{served: map[uint64]bool{}}
		audits = append(audits, a)
		running.Go(func() {
			for ; f.t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
				c := link.NewCaller()
				c.Send(&wire.Message{Kind: wire.Subscribe})
				_ = c.Run(f.t.Context(), "127.0.0.1:1", host.Addr, ring, config, func(m *wire.Message) {
					if m.Kind == wire.Refuse || m.Kind == wire.Piece && piece.Sum(m.Data) != m.Name {
						f.t.Errorf("%s advertised %s, and cannot serve it", host.Name, m.Name)
					}
					a.received(c, m, refs)
				})
			}
		})
	}
	return audits
}

func (a *audit) received(c *link.Caller, m *wire.Message, refs map[uint64]piece.Ref) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if m.Kind == wire.Piece || m.Kind == wire.Refuse {
		a.served[m.Name.Key()] = true
	}
	for _, key := range m.Keys {
		ref, ours := refs[key]
		if _, asked := a.served[key]; ours && !asked {
			a.served[key] = false
			c.Send(&wire.Message{Kind: wire.Ask, Mode: wire.Held, Urgency: piece.Bulk, Name: ref.Name, Size: ref.Size})
		}
	}
}

// settled reports whether the host has advertised something, and answered for all of it.
func (a *audit) settled() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, served := range a.served {
		if !served {
			return false
		}
	}
	return len(a.served) > 0
}

func (a *audit) holds(key uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.served[key]
}

// A read far from the last waits for an index page and then for its piece, so delays add up.
func TestScatteredReadsWhileAnOriginAnswersOnlyPings(t *testing.T) {
	f := newFarm(t, "gen:1GiB", rig.Config{Hosts: swarmSize})
	f.up()
	f.must(f.Origins[:1].Kill())
	_, asked := f.impostor(f.Origins[0].Addr, keys.Origin, misbehaviours["answers only pings"])
	for _, m := range f.Hosts {
		f.until("the host trusts it", func() bool { return len(f.status(m).Suspects) == 0 })
	}
	var reads trace.Trace
	for at := range int64(depth) {
		reads = append(reads, trace.Op{Kind: trace.Read, Offset: at * 64 * mib, Length: 128 << 10})
	}
	f.launch(f.Hosts, func(int) trace.Trace { return reads }).finishInTime(f.Hosts)
	if asked.Load() == 0 {
		t.Error("it was never asked")
	}
}
