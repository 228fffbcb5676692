package prefetch

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/index"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/piece"
	"swarmboot/internal/profile"
	"swarmboot/internal/store"
	"swarmboot/internal/vfs"
)

var (
	modelStore  = flag.String("store", "", "a store that holds the images -old and -new")
	modelTraces = flag.String("traces", "../../testdata/boots/traces", "a folder with a folder of traces for each image, at least 5 of -old")
	modelOld    = flag.String("old", "rc1", "the image that has booted")
	modelNew    = flag.String("new", "rc2-rebuilt", "its next release")
	modelCases  = flag.String("cases", "", "a pattern for the cases to run")
)

const perRequest = 120 * time.Microsecond // what a cached request costs a guest

// TestModel replays traces through this package's real policy in a model of a storm, and prints
// modelled times. It is deterministic. docs/prefetch.md has the command.
func TestModel(t *testing.T) {
	if *modelStore == "" {
		t.Skip("a measuring tool: give -store")
	}
	st := must(store.Open(vfs.OS, *modelStore))
	old, next := must(st.Image(*modelOld)), must(st.Image(*modelNew))
	oldTraces, nextTraces := loadTraces(old.Name), loadTraces(next.Name)
	n := len(oldTraces)
	if n < 5 || len(nextTraces) == 0 {
		t.Fatalf("%s has %d traces of %s and %d of %s; at least 5 and 1 are needed", *modelTraces, n, old.Name, len(nextTraces), next.Name)
	}
	booted := func(rec store.Record, traces []trace.Trace) profile.Generation {
		g := profile.Generation{Index: index.New(st, rec.Digest, rec.Size)}
		for _, ops := range traces {
			guest := New(Config{Swarm: newFakeSwarm(), Index: g.Index})
			g.Boots = append(g.Boots, record(t, guest, ops))
		}
		return g
	}
	private := func(traces []trace.Trace, n int, seed uint64) (all []trace.Trace) {
		for i := range n {
			all = append(all, withPrivateReads(traces[i%len(traces)], old.Size, rand.New(rand.NewPCG(seed, uint64(i)))))
		}
		return all
	}
	type lineage = []profile.Generation
	for _, c := range []struct {
		name    string
		image   store.Record
		lineage lineage
		guests  []trace.Trace
	}{
		{"same", old, lineage{booted(old, oldTraces[:3])}, slices.Repeat(oldTraces[3:], 2)},
		{"same2", old, lineage{booted(old, oldTraces[n-3:])}, slices.Repeat(oldTraces[:n-3], 2)},
		{"one", old, lineage{booted(old, oldTraces[4:5])}, slices.Concat(oldTraces[:4], oldTraces[min(6, n):])},
		{"many", old, lineage{booted(old, private(oldTraces[4:], 30, 1))}, oldTraces[:4]},
		{"next", next, lineage{booted(next, nil), booted(old, oldTraces[:3])}, nextTraces},
		{"next2", next, lineage{booted(next, nil), booted(old, oldTraces[3:])}, nextTraces},
		{"private", old, lineage{booted(old, private(oldTraces[:3], 3, 2))}, private(oldTraces[3:], 28, 3)},
		{"stale", old, lineage{booted(old, nextTraces)}, oldTraces[:4]},
		{"blind", old, lineage{booted(old, nil)}, oldTraces},
		{"blindprivate", old, lineage{booted(old, nil)}, private(oldTraces, 28, 4)},
	} {
		if regexp.MustCompile(*modelCases).MatchString(c.name) {
			plan := must(profile.Compile(t.Context(), c.lineage))
			inBubble(t, func(t *testing.T) { fmt.Printf("%-12s %s\n", c.name, storm(t, st, c.image, plan, c.guests)) })
		}
	}
}

func loadTraces(image string) (traces []trace.Trace) {
	for _, path := range must(filepath.Glob(filepath.Join(*modelTraces, image, "*.csv*"))) {
		ops := must(trace.Load(path))
		ops.ScaleThink(1.0 / 24)
		// Reads of what the guest wrote never reach the image.
		written := map[int64]bool{}
		for i, op := range ops {
			if op.Kind == trace.Read && written[op.Offset/piece.BlockSize] {
				ops[i].Kind = trace.Flush
			}
			for at := op.Offset; op.Kind == trace.Write && at < op.End(); at += piece.BlockSize {
				written[at/piece.BlockSize] = true
			}
		}
		traces = append(traces, ops)
	}
	return traces
}

// withPrivateReads adds 3% more bytes, in files of 4 to 512 KiB anywhere in the image.
func withPrivateReads(ops trace.Trace, size int64, random *rand.Rand) (all trace.Trace) {
	const meanFile, request = 255 * 4096 / 8, 128 << 10
	for _, op := range ops {
		if all = append(all, op); op.Kind == trace.Read && random.Float64() < 0.03*float64(op.Length)/meanFile {
			length := int64(4096) << random.IntN(8)
			start := random.Int64N((size-length)/4096) * 4096
			for at := int64(0); at < length; at += request {
				all = append(all, trace.Op{Kind: trace.Read, Offset: start + at, Length: int32(min(length-at, request))})
			}
		}
	}
	return all
}

func record(t *testing.T, m *Image, ops trace.Trace) profile.Boot {
	defer m.Close()
	g := m.Guest()
	defer g.Close()
	for _, op := range ops {
		if op.Kind == trace.Read {
			for _, e := range must(m.Index.Lookup(t.Context(), piece.Need{Urgency: piece.Demand}, nil, op.Offset, int64(op.Length))) {
				g.Touched(e)
			}
		}
	}
	return g.Boot()
}

// storm boots the guests at once, two to a host.
func storm(t *testing.T, st *store.Store, rec store.Record, plan *profile.Plan, traces []trace.Trace) string {
	var c clock
	origin, source := newLink(&c), newFakeSwarm()
	source.fallback = st
	var head piece.Ref
	if plan != nil {
		head, source.pieces = plan.Encode()
	}
	var hosts []*modelHost
	var guests []*modelGuest
	for pair := range slices.Chunk(traces, 2) {
		host := &modelHost{link: newLink(&c), origin: origin, source: source}
		m := New(Config{Swarm: host, Index: index.New(host, rec.Digest, rec.Size), Plan: head, CacheLimit: 10 << 30})
		defer m.Close()
		for _, ops := range pair {
			g := &modelGuest{t: t, host: host, guest: m.Guest(), ops: ops, ideal: ops.Think() + time.Duration(len(ops))*perRequest}
			synctest.Wait()
			guests = append(guests, g)
			g.next()
		}
		hosts = append(hosts, host)
	}
	var slowest, stalled time.Duration
	var misses, bytes, calls int64
	for _, g := range guests {
		for g.finished == 0 {
			c.step()
		}
		slowest, stalled, misses = max(slowest, g.finished), stalled+g.finished-g.ideal, misses+g.misses
	}
	for _, h := range hosts {
		bytes, calls = bytes+h.bytes, calls+int64(h.calls)
	}
	n := int64(len(guests))
	return fmt.Sprintf("slowest %5.2f s, mean stall %5.2f s, %4d waits and %4d calls a guest, %4d MB a host, %4d MB from origins",
		slowest.Seconds(), stalled.Seconds()/float64(n), misses/n, calls/n, bytes/int64(len(hosts))/1e6, origin.bytes/1e6)
}

// modelGuest issues one request at a time.
type modelGuest struct {
	t               *testing.T
	host            *modelHost
	guest           *Guest
	ops             trace.Trace
	ideal, finished time.Duration
	misses          int64
}

func (g *modelGuest) next() {
	if len(g.ops) == 0 {
		g.finished = g.host.clock.now
		return
	}
	op := g.ops[0]
	g.ops = g.ops[1:]
	g.host.clock.after(op.Think+perRequest, func() {
		if op.Kind != trace.Read {
			g.next()
			return
		}
		g.host.demanded = nil
		entries := must(g.guest.image.Index.Lookup(g.t.Context(), piece.Need{Urgency: piece.Demand}, nil, op.Offset, int64(op.Length)))
		g.await(g.host.demanded, func() {
			var refs []piece.Ref
			for _, e := range entries {
				g.guest.Touched(e)
				refs = append(refs, e.Ref)
			}
			g.await(refs, g.next)
		})
	})
}

func (g *modelGuest) await(refs []piece.Ref, then func()) {
	left := len(refs) + 1
	arrived := func() {
		if left--; left == 0 {
			then()
		}
	}
	for _, ref := range refs {
		g.host.request(ref, piece.Demand).then(arrived)
	}
	if left > 1 {
		g.misses++
	}
	arrived()
}
