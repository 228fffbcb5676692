// Package history records what guests, peers and an operator see of a farm of real processes under
// random faults, and has package check judge the record. README.md describes it.
package history

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

var (
	seed = flag.Uint64("seed", 0, "what decides the faults and the guests' requests (default: random)")
	// These two find slow leaks, and what only long faults or large images show. They are off because each takes many minutes.
	// Turn them on before a release, and after a change to the use of memory. See journal/history-check-gaps.md.
	soak  = flag.Duration("soak", 0, "go on for this long, and check that memory and descriptors stay flat")
	harsh = flag.Bool("harsh", false, "add faults of 75 s, and an image of 22 GB that greedy guests keep reading (about 10 minutes)")
	logs  = flag.String("logs", "", "keep the daemons' logs in this folder")
)

func skipInSoak(t *testing.T) {
	t.Helper()
	if *soak > 0 || *harsh {
		t.Skip("not part of a soak")
	}
}

func newSetup(t *testing.T) setup {
	slow.Test(t)
	s := setup{seed: *seed}
	s.bin, s.planted = buildOnce(t)
	if s.seed == 0 {
		s.seed = 1 + rand.Uint64N(1<<30)
	}
	t.Logf("-seed %d", s.seed)
	return s
}

// run puts the farm under load for as long as the lanes of faults go on, and checks the record.
func (f *farm) run(lanes ...func(context.Context) error) check.Verdict {
	t := f.t
	must.Pass(t, f.publish(t.Context(), f.newImage(0)))
	if len(f.images) == 0 {
		t.Fatal("the first image was not published")
	}
	if *harsh {
		f.publishLarge()
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	load, ctx := errgroup.WithContext(ctx)
	load.Go(func() error { return f.keepPublishing(ctx) })
	load.Go(func() error { f.keepHouse(ctx); return nil })
	load.Go(func() error { f.keepTagging(ctx); return nil })
	load.Go(func() error { f.keepAsking(ctx); return nil })
	load.Go(func() error { f.keepChanging(ctx, 0, 400*time.Millisecond); return nil })
	load.Go(func() error { return f.watchUsage(ctx) })
	load.Go(func() error { f.watchEviction(ctx); return nil })
	for _, m := range f.hosts[:2] {
		load.Go(func() error { m.runGreedyGuests(ctx); return nil })
	}
	for _, m := range f.hosts[len(f.hosts)*2/3:] {
		load.Go(func() error { m.runJobs(ctx); return nil })
	}
	for _, m := range f.hosts {
		namespace, err := m.namespace()
		must.Pass(t, err)
		load.Go(func() error { return m.observe(ctx, namespace) })
		for slot := range 2 {
			load.Go(func() error { m.runGuests(ctx, slot); return nil })
		}
	}
	faults, faultCtx := errgroup.WithContext(ctx)
	for _, lane := range lanes {
		faults.Go(func() error { return lane(faultCtx) })
	}
	err := faults.Wait()
	stop()
	err = errors.Join(err, load.Wait())
	if f.removals.Wait(); err == nil && !persist(f.collect) {
		last := slices.DeleteFunc(slices.Clone(f.record.Commands), func(c check.Command) bool { return c.Verb != "gc" })
		err = fmt.Errorf("gc does not work, although every fault has ended: %s", last[len(last)-1].Error)
	}
	if f.steady {
		err = errors.Join(err, f.watchRest())
	}
	for _, m := range slices.Concat(f.hosts, f.members()) { // one at a time, since each takes memory
		err = errors.Join(err, m.end(rig.Group.Kill, !m.steady))
	}
	if err != nil {
		t.Error(err)
	}
	return check.Check(&f.record)
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	s := newSetup(t)
	s.hosts, s.witnesses, s.uneven, s.steady = 10, 1, true, *soak > 0 || *harsh
	t.Run("cuts and crawls", func(t *testing.T) { rigtest.NeedRoot(t); s.network = true })
	f := newFarm(t, s)
	hostFaults := slices.Concat(hostFaults, lasting(hostFaults, "kill", "pause", "cut", "crawl", "cut inwards"))
	originFaults := slices.Concat(originFaults, lasting(originFaults, "kill", "pause of all", "cut", "lying"))
	burdened := *soak
	if *harsh {
		burdened = max(burdened, 5*longFault)
	}
	verdict := f.run(
		func(ctx context.Context) error { return f.lane(ctx, f.hosts, hostFaults, time.Second, *soak) },
		func(ctx context.Context) error { return f.lane(ctx, f.origins, originFaults, 3*time.Second, *soak) },
		func(ctx context.Context) error {
			return f.lane(ctx, f.witnesses, witnessFaults, 12*time.Second, burdened)
		},
		func(ctx context.Context) error { return f.lane(ctx, f.hosts, hostBurdens, 12*time.Second, burdened) },
		func(ctx context.Context) error {
			return f.lane(ctx, f.origins, originBurdens, 25*time.Second, burdened)
		},
	)
	f.report(verdict)
	if t.Logf("a host evicted %d MB of decoded pieces or more", f.evicted/1e6); f.evicted == 0 {
		t.Error("the run had no eviction")
	}
	rules := []string{
		"reads", "reads with a deadline, during a fault", "flushed writes that met a power loss", "requests cut off by a restart",
		"FUA writes that met a power loss", "writes flushed on another connection that met a power loss",
		"reads of kept disks", "reads of committed disks", "writes to kept disks", "writes refused at a limit",
		"advertised pieces that met a power loss", "pieces served", "requests for guests' writes",
		"publishes confirmed", "publishes refused", "attaches of existing images", "attaches of removed images", "images sought in a store",
		"disks of running jobs", "disks that ended with their jobs", "kept disks that expired",
		"attaches by tag", "advertised pieces that met a power loss in a full cache", "reads with a deadline, beside a greedy guest",
		"writes refused on a full disk", "reads with a deadline, under a burden", "pieces of failed commits",
		"VMs on removed images that met a gc", "removed images sought in a replaced store",
	}
	if *harsh {
		rules = append(rules, "reads with a deadline, over a minute into a fault")
	}
	expectKept(t, verdict, rules...)
}

// expectKept wants every promise kept, and each of some rules applied at least once.
func expectKept(t *testing.T, verdict check.Verdict, rules ...string) {
	t.Helper()
	for promise, examples := range verdict.Violations {
		for _, example := range examples {
			t.Errorf("promise %s: %s", promise, example)
		}
	}
	for _, rule := range rules {
		if verdict.Judged[rule] == 0 {
			t.Errorf("the run had no %s", rule)
		}
	}
}

// expectBroken wants a promise broken if a bug was planted, and otherwise none.
func expectBroken(t *testing.T, verdict check.Verdict, promise check.Promise, broken bool) {
	t.Helper()
	if caught := verdict.Violations[promise]; broken && len(caught) > 0 {
		t.Logf("caught %d times or more: %s", len(caught), caught[0])
	} else if broken || len(verdict.Violations) > 0 {
		t.Errorf("the verdict: %+v", verdict)
	}
}

func (f *farm) report(verdict check.Verdict) {
	t := f.t
	for _, rule := range slices.Sorted(maps.Keys(verdict.Judged)) {
		t.Logf("%9d %s", verdict.Judged[rule], rule)
	}
	t.Logf("%d faults and %d VMs in %v; the slowest read with a deadline took %v",
		len(f.record.Faults), len(f.record.Disks), f.now().Round(time.Second), verdict.Slowest.Round(time.Millisecond))
	for name, samples := range f.record.Usage {
		for quarter := range slices.Chunk(samples, (len(samples)+3)/4) {
			t.Logf("%s, by quarter: %+v", name, check.Median(quarter))
		}
	}
	if *logs != "" {
		timeline, err := json.MarshalIndent(map[string]any{"Start": f.born, "Faults": f.record.Faults, "Burdens": f.record.Burdens, "Commands": f.record.Commands, "Usage": f.record.Usage}, "", " ")
		must.Pass(t, errors.Join(err, os.WriteFile(filepath.Join(f.logs, "timeline.json"), timeline, 0o644)))
	}
}
