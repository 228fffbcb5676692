// Package faults breaks farms of real processes in named ways, under guests that check every byte.
// Tests that assert a deadline run one at a time; the others run together afterwards.
package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/latency"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/poll"
)

const (
	mib     = 1 << 20
	depth   = 16              // reads in flight for each guest, as QEMU keeps
	timeout = 2 * time.Minute // turns a hang into a failure
	// noFill keeps placement from fetching what a test needs to stay cold.
	noFill = "--background-rate=1KB/s"
)

// swarmSize is a number of hosts that this machine has the cores for.
var swarmSize = 10 * min(2, 1+runtime.NumCPU()/16)

func TestMain(m *testing.M) { os.Exit(rigtest.Main{M: m}.Run()) }

// farm is a rig, and the image that its guests boot.
type farm struct {
	*rig.Rig
	t      *testing.T
	name   string
	image  string
	source synth.Source
	guests atomic.Int64
}

// newFarm publishes an image as "rc", and starts nothing.
func newFarm(t *testing.T, image string, c rig.Config) *farm {
	c.RackSize, c.Env = 5, []string{"SWARMBOOT_MONITOR=off"}
	f := &farm{Rig: rigtest.New(t, c), t: t}
	f.release("rc", image)
	return f
}

func (f *farm) must(errs ...error) {
	f.t.Helper()
	if err := errors.Join(errs...); err != nil {
		f.t.Fatal(err)
	}
}

// release publishes the image that guests boot from now on.
func (f *farm) release(name, image string) {
	source, err := synth.Open(image)
	f.must(err)
	_, err = f.Publish(f.t.Context(), name, image)
	f.must(err)
	f.name, f.image, f.source = name, image, source
}

func (f *farm) up() { f.start(f.Hosts) }

// start starts these hosts and the origins, and waits until all serve. The hosts need only one origin for that.
func (f *farm) start(hosts rig.Group) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	f.must(f.Origins.Start(), hosts.Start(), f.Origins.AwaitServing(ctx))
	f.until("the origins have met, so that either can confirm a name alone", func() bool { _, err := f.admin("images"); return err == nil })
	f.await(hosts, len(hosts))
}

// await waits until these hosts serve, and know this many members.
func (f *farm) await(hosts rig.Group, members int) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	f.must(hosts.Await(ctx, members))
}

func exists(path ...string) func() bool {
	return func() bool { _, err := os.Stat(filepath.Join(path...)); return err == nil }
}

// tenth is a tenth of the hosts, each in another rack.
func (f *farm) tenth() (hosts rig.Group) {
	for i := 1; i < len(f.Hosts); i += 11 {
		hosts = append(hosts, f.Hosts[i])
	}
	return hosts
}

func (f *farm) hostsBut(these rig.Group) rig.Group {
	return slices.DeleteFunc(slices.Clone(f.Hosts), func(m *rig.Machine) bool { return slices.Contains(these, m) })
}

func (f *farm) until(what string, holds func() bool) {
	f.t.Helper()
	poll.Wait{Limit: timeout, Every: 10 * time.Millisecond}.Until(f.t, what, holds)
}

func (f *farm) status(m *rig.Machine) nodeapi.Status {
	status, err := nodeapi.Client{Data: m.Data}.Status(f.t.Context())
	f.must(err)
	return status
}

// fetched is the bytes that a host has received since it started.
func (f *farm) fetched(m *rig.Machine) int64 {
	status := f.status(m)
	return status.FromPeers + status.FromOrigins
}

// admin runs a command against the origins.
func (f *farm) admin(args ...string) (string, error) {
	return probe.Output(f.Origins[1].Command(f.t.Context(), append(args, "--origins", f.Origins.Addrs(), "--key", f.Key)...))
}

// originsSent is the bytes of pieces that have left the origins, by their own count.
func (f *farm) originsSent() (bytes int64) {
	var view dashboard.Farm
	out, err := f.admin("farm", "--json")
	f.must(err, json.Unmarshal([]byte(out), &view))
	for _, origin := range view.Origins {
		f.t.Logf("an origin sent %d bytes, %d of them distinct", origin.Bytes, origin.DistinctBytes)
		bytes += origin.Bytes
	}
	return bytes
}

// pieces lists the image's pieces and index pages by key, and adds up their stored bytes.
func (f *farm) pieces() (refs map[uint64]piece.Ref, stored int64) {
	st, err := store.Open(vfs.OS, f.Origins[1].Data)
	f.must(err)
	defer st.Close()
	record, err := st.Image(f.name)
	f.must(err)
	refs = map[uint64]piece.Ref{}
	f.must(index.New(st, record.Digest, record.Size).Walk(f.t.Context(), piece.Demand,
		func(page piece.Ref, _, _ int64) error { refs[page.Name.Key()] = page; return nil },
		func(e index.Entry) error { refs[e.Ref.Name.Key()] = e.Ref; return nil }))
	for _, ref := range refs {
		stored += int64(ref.Size)
	}
	return refs, stored
}

// traces gives each guest its trace.
type traces func(guest int) trace.Trace

// boots are generated boots that last about a second. Another job reads other files.
func (f *farm) boots(scale float64, job uint64) traces {
	spec := workload.Small(len(f.Hosts))
	spec.Image, spec.Scale, spec.Think, spec.Job = f.image, scale, 0.3/scale, job
	w, err := workload.On(spec, f.source)
	f.must(err)
	return w.Trace
}

// scan has every guest read the image's first bytes in order, without thinking.
func scan(bytes int64) traces {
	const step = 128 << 10
	var t trace.Trace
	for at := int64(0); at < bytes; at += step {
		t = append(t, trace.Op{Kind: trace.Read, Offset: at, Length: step})
	}
	return func(int) trace.Trace { return t }
}

// wave is one new guest on each of some hosts.
type wave struct {
	farm    *farm
	read    atomic.Int64
	planned int64
	ends    map[*rig.Machine]func() outcome
	// retriesAttach forgives failed attempts, for guests that start with their nodes.
	retriesAttach bool
}

type outcome struct {
	guest.Result
	attachErr error // of the last attempt that failed, if any did
}

func (f *farm) launch(hosts rig.Group, traceOf traces) *wave {
	return f.launchWith(hosts, traceOf, f.name)
}

// launchWith takes the image and any flags for attach.
func (f *farm) launchWith(hosts rig.Group, traceOf traces, attach ...string) *wave {
	w := &wave{farm: f, ends: map[*rig.Machine]func() outcome{}}
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	var running sync.WaitGroup
	f.t.Cleanup(func() { cancel(); running.Wait() })
	ready := make(chan struct{})
	defer close(ready)
	for _, host := range hosts {
		id := int(f.guests.Add(1))
		t, source := traceOf(id), f.source
		for _, op := range t {
			if op.Kind == trace.Read {
				w.planned += int64(op.Length)
			}
		}
		end := sync.OnceValue(func() (o outcome) {
			<-ready
			o.Result = guest.Boot(ctx, guest.Config{ID: id, Image: source, Depth: depth, Progress: &w.read,
				Attach: func(ctx context.Context) (string, error) {
					uri, err := host.Run(ctx, append([]string{"attach", "--vm", fmt.Sprint("vm", id)}, attach...)...)
					if err != nil {
						o.attachErr = err
					}
					return uri, err
				}}, time.Now(), t)
			return o
		})
		w.ends[host] = end
		running.Go(func() { end() })
	}
	return w
}

// underWay returns once the guests have done a quarter of their reading.
func (w *wave) underWay() {
	w.farm.until("a quarter of the reads", func() bool { return w.read.Load() >= w.planned/4 })
}

// finish waits for the guests on these hosts, whose every request must be answered, and rightly.
func (w *wave) finish(hosts rig.Group) (reads latency.Histogram) {
	w.farm.t.Helper()
	for _, host := range hosts {
		o := w.ends[host]()
		if err := o.Err(); err != nil {
			w.farm.t.Errorf("%s: %v", host.Name, err)
		}
		reads.Merge(o.Reads)
	}
	return reads
}

// finishInTime also holds the guests to the promise of a healthy farm.
func (w *wave) finishInTime(hosts rig.Group) {
	t := w.farm.t
	t.Helper()
	reads := w.finish(hosts)
	if t.Log("reads:", reads.Summary()); reads.OverLimit > 0 {
		t.Errorf("%d reads took over %v, the worst %v", reads.OverLimit, latency.Limit, reads.Max)
	}
	for _, host := range hosts {
		if o := w.ends[host](); o.attachErr != nil && !w.retriesAttach || o.Reconnects > 0 {
			t.Errorf("%s: %d reconnections, and attach gave %v", host.Name, o.Reconnects, o.attachErr)
		}
	}
}

// boot runs a wave to its end.
func (f *farm) boot(hosts rig.Group, traceOf traces) {
	f.t.Helper()
	f.launch(hosts, traceOf).finish(hosts)
}

// bootStale is boot for a farm whose origins cannot confirm the name.
func (f *farm) bootStale(hosts rig.Group, traceOf traces) {
	f.t.Helper()
	f.launchWith(hosts, traceOf, f.name, "--stale-ok").finish(hosts)
}
