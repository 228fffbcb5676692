package history

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	standin "swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/history/check"
	"swarmboot/test/history/powercut"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

// TestPromisesHoldThroughMishaps stages the faults that do harm only in a state that a random run seldom reaches.
// Each has a farm of its own, and names the rule that must have been applied to it.
func TestPromisesHoldThroughMishaps(t *testing.T) {
	skipInSoak(t)
	s := newSetup(t)
	for _, c := range []struct {
		name    string
		stage   func(*farm)
		rule    string
		hosts   int
		network bool
		steady  bool // no journal, which would be too slow
	}{
		{name: "deleted cache", stage: deleteCache, rule: "advertised pieces that met a power loss"},
		{name: "hanging cache", stage: sickenCache(powercut.Hanging), rule: "reads with a deadline, under a burden"},
		{name: "failing cache", stage: sickenCache(powercut.Failing), rule: "reads with a deadline, under a burden"},
		{name: "hanging cache and a peer", stage: stallUnderPeer, rule: "pieces refused in a stall, and served after it"},
		{name: "hanging store", stage: sickenStores(powercut.Hanging), rule: "reads with a deadline, during a fault"},
		{name: "failing store", stage: sickenStores(powercut.Failing), rule: "reads with a deadline, during a fault"},
		{name: "failed write-back", stage: failWriteBack, rule: "writes"},
		{name: "torn backup", stage: restoreTornBackup, rule: "images sought in a store"},
		{name: "release into a new store", stage: publishIntoNewStore, rule: "removals by gc"},
		{name: "restarts under deep queues", stage: restartUnderDeepQueues, rule: "requests cut off by a restart", steady: true},
		{name: "slow host and dead origin", stage: crawlWithAnOriginDown, rule: "reads with a deadline, during a fault", hosts: 10, network: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := s
			s.hosts, s.rack, s.network, s.steady = max(c.hosts, 1), c.hosts, c.network, c.steady
			if s.network {
				rigtest.NeedRoot(t)
			} else { // these have one host each, and mostly wait
				t.Parallel()
			}
			f := newFarm(t, s)
			f.release(0)
			c.stage(f)
			verdict := check.Check(&f.record)
			if t.Logf("%d %s; the slowest read took %v", verdict.Judged[c.rule], c.rule, verdict.Slowest); verdict.Judged[c.rule] == 0 {
				t.Errorf("the run had no %s", c.rule)
			}
			expectBroken(t, verdict, "", false)
		})
	}
}

func (f *farm) release(n int) { must.Pass(f.t, f.publish(f.t.Context(), f.newImage(n))) }

// inflict holds a fault on one machine for longer than a read may take.
func (m *machine) inflict(d fault) {
	must.Pass(m.farm.t, m.farm.strikeAtOnce(d, []*machine{m}, 3*time.Second))
}

// busily runs a fault while a guest on each host keeps reading and writing the newest image.
func (f *farm) busily(fault func()) {
	ctx, stop := context.WithCancel(f.t.Context())
	var guests sync.WaitGroup
	defer guests.Wait()
	defer stop()
	for _, m := range f.hosts {
		g := m.mustAttach(fmt.Sprint("busy-", m.Name, "-", f.newest().name))
		g.readers = 14
		guests.Go(func() {
			defer g.leave()
			client := g.connect(g.uri)
			defer client.close()
			for time.Sleep(100 * time.Millisecond); client != nil && ctx.Err() == nil && g.round(client, g.plan()); {
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	fault()
	time.Sleep(time.Second) // for what recovery may break
}

func (m *machine) mustAttach(vm string) *guest {
	g := m.newGuest(m.farm.newest(), vm, vm, 0)
	if g == nil {
		m.farm.t.Fatalf("%s could not be attached", vm)
	}
	return g
}

func (m *machine) startObserver() (stop func() error) {
	ctx, cancel := context.WithCancel(m.farm.t.Context())
	observed := make(chan error, 1)
	go func() { observed <- m.observe(ctx, "") }()
	return func() error { cancel(); return <-observed }
}

// deleteCache removes a running node's cache. All that the node advertises of the next image must be in the folder.
func deleteCache(f *farm) {
	m := f.hosts[0]
	stop := m.startObserver()
	readAndAdvertise := func(first int) {
		must.Pass(f.t, m.readWhole())
		poll.Wait{Limit: timeout(), Every: 50 * time.Millisecond}.Until(f.t, "half of the image is advertised", func() (done bool) {
			f.locked(func() {
				pieces := f.record.Pieces[first:]
				done = 2*len(slices.DeleteFunc(slices.Clone(pieces), func(key uint64) bool { return slices.Contains(m.life.Adverts, key) })) < len(pieces)
			})
			return done
		})
	}
	readAndAdvertise(0)
	deleted := slices.Clone(f.record.Pieces)
	f.locked(func() { m.life.Evicted = deleted })
	poll.Wait{Limit: timeout(), Every: 10 * time.Millisecond}.Until(f.t, "the cache is deleted", func() bool { return os.RemoveAll(m.pieces()) == nil })
	f.release(2)
	readAndAdvertise(len(deleted))
	// The journal knows nothing of the deletion, so the folder itself stands for what a power loss leaves.
	must.Pass(f.t, stop(), m.Only().Kill(), m.disk.Settle(), m.searchCache(m.life))
	m.life.End, m.life.PowerLost = f.now(), true
}

func sicken(a powercut.Ailment) strike {
	return func(m *machine, hold func()) error {
		err := m.disk.Sicken(m.pieces(), a)
		hold()
		return errors.Join(err, m.disk.Cure(a))
	}
}

// sickenCache strikes a cache that has the image, when memory has none of it. The host does not count as failed.
func sickenCache(a powercut.Ailment) func(*farm) {
	return func(f *farm) {
		m := f.hosts[0]
		must.Pass(f.t, m.readWhole(), m.end(rig.Group.Stop, false), m.start(check.Life{}))
		f.busily(func() { m.inflict(fault{kind: "sick cache", strike: sicken(a), burden: true}) })
	}
}

// stallUnderPeer hangs a cache's device until the host has refused a peer a piece that it advertised. The peer must get it afterwards.
func stallUnderPeer(f *farm) {
	m := f.hosts[0]
	must.Pass(f.t, m.readWhole(), m.end(rig.Group.Stop, false), m.start(check.Life{}))
	stop := m.startObserver()
	await := func(done func() bool) { // the verdict shows what did not happen
		poll.Wait{Limit: timeout(), Every: 50 * time.Millisecond}.Holds(func() (is bool) {
			f.locked(func() { is = done() })
			return is
		})
	}
	await(func() bool { return len(m.life.Answers) > 0 })
	m.inflict(fault{kind: "sick cache", burden: true, strike: holding(sicken(powercut.Hanging), func() {
		await(func() bool {
			return slices.ContainsFunc(m.life.Answers, func(a check.Answer) bool { return a.Refused })
		})
	})})
	await(func() bool { return len(check.Check(&check.Record{Lives: f.record.Lives}).Violations) == 0 })
	must.Pass(f.t, stop())
}

// sickenStores strikes each origin in turn, under an image that no host has read. Both must then have every image.
func sickenStores(a powercut.Ailment) func(*farm) {
	return func(f *farm) {
		for i, m := range f.origins {
			f.release(2 + 2*i)
			f.busily(func() { m.inflict(fault{kind: "sick store", strike: sicken(a)}) })
			must.Pass(f.t, f.awaitReplaceable())
		}
		f.searchStores()
	}
}

// failWriteBack has a device fail a flush and drop the writes, and then restarts the node. Errors are allowed, and old data is not.
func failWriteBack(f *farm) {
	m := f.hosts[0]
	g := m.mustAttach("unlucky")
	client, overlay := g.connect(g.uri), filepath.Join(m.Data, "vms", g.vm, "overlay")
	defer client.close()
	write, flush := []check.Op{{Kind: check.Write, Count: hotSectors}}, []check.Op{{Kind: check.Flush}}
	g.round(client, write)
	g.round(client, flush)
	logs := map[string][]byte{}
	for _, path := range must.Get(filepath.Glob(filepath.Join(overlay, "*.log"))) {
		logs[path] = must.Get(os.ReadFile(path))
	}
	g.round(client, write)
	must.Pass(f.t, m.disk.Sicken(overlay, powercut.Failing))
	g.round(client, flush)
	must.Pass(f.t, m.disk.Cure(powercut.Failing))
	if g.disk.Ops[len(g.disk.Ops)-1].Error == "" || len(logs) == 0 {
		f.t.Fatalf("the flush of %d logs met no failure", len(logs))
	}
	m.restartWith("failed write-back", func(*machine) (err error) {
		for path, flushed := range logs {
			err = errors.Join(err, os.WriteFile(path, flushed, 0o600))
		}
		return err
	})
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Second)
	defer cancel()
	if disk, err := standin.Dial(ctx, g.uri); err == nil {
		g.round(lines{{Disk: disk}}, []check.Op{{Count: hotSectors}})
		disk.Close()
	}
	g.disk.Ops = slices.DeleteFunc(g.disk.Ops, func(op check.Op) bool { return op.Error != "" && op.Kind != check.Write })
	f.record.Disks = append(f.record.Disks, &g.disk)
}

// searchStores ends the origins as soon as `images --check` passes, and records what they hold.
func (f *farm) searchStores() {
	began := f.now()
	must.Pass(f.t, f.awaitReplaceable())
	for _, m := range f.origins {
		must.Pass(f.t, m.end(rig.Group.Kill, false))
	}
	for _, m := range f.origins {
		must.Pass(f.t, m.searchStore(began, true))
	}
}

// restoreTornBackup gives an origin a store whose packs were copied before a release, and all else after it.
func restoreTornBackup(f *farm) {
	m := f.origins[f.random("victim").IntN(2)]
	packs, old := filepath.Join(m.Data, "packs"), filepath.Join(f.t.TempDir(), "packs")
	must.Pass(f.t, os.CopyFS(old, os.DirFS(packs)))
	f.release(2)
	m.restartWith("torn backup", func(*machine) error { return errors.Join(os.RemoveAll(packs), os.CopyFS(packs, os.DirFS(old))) })
	f.searchStores()
}

func (m *machine) restartWith(kind string, change func(*machine) error) {
	m.inflict(fault{kind: kind, strike: func(m *machine, _ func()) error {
		return errors.Join(m.end(rig.Group.Kill, false), m.change(change), m.start(check.Life{Tainted: true}))
	}})
}

// publishIntoNewStore runs `publish --store` on an origin's new disk. To gc, that release must be the newest.
func publishIntoNewStore(f *farm) {
	for n := 1; n <= keepLast; n++ {
		f.release(n)
	}
	image := f.newImage(keepLast + 1)
	f.origins[f.random("victim").IntN(2)].restartWith("new store", func(m *machine) error {
		err := wipe(m)
		out, exit := f.command(check.Command{Verb: "publish", Name: image.name, Content: image.content}, image,
			"-", "--name", image.name, "--size", strconv.FormatInt(image.source.Size(), 10), "--store", m.Data)
		if exit != 0 {
			return errors.New(out.failure)
		}
		return err
	})
	if must.Pass(f.t, f.awaitReplaceable()); !persist(f.collect) {
		f.t.Error("gc does not work")
	}
	f.searchStores()
}

// restartUnderDeepQueues stops a node cleanly, again and again, while a guest's vhost-user-blk writes wait for memory.
func restartUnderDeepQueues(f *farm) {
	const restarts, depth, sectors = 30, 32, 1024
	m := f.hosts[0]
	g := m.mustAttach("deep")
	for range restarts {
		client := g.connect(g.vhostUser)
		var cutOff sync.WaitGroup
		cutOff.Go(func() {
			for alive := client != nil; alive; {
				write := check.Op{Kind: check.Write, First: g.random.IntN(g.disk.Sectors - sectors), Count: sectors}
				alive = g.round(client, slices.Repeat([]check.Op{write}, depth))
			}
		})
		time.Sleep(30 * time.Millisecond)
		m.inflict(fault{kind: "clean restart", strike: holding(restart(rig.Group.Stop), cutOff.Wait)})
		client.close()
	}
	g.scan(f.t.Context(), g.disk.Sectors, 16, 512)
	g.leave()
}

// crawlWithAnOriginDown has a host read an image that no host has, while another of its rack crawls and one origin is dead.
func crawlWithAnOriginDown(f *farm) {
	const size = 256 << 20
	must.Pass(f.t, f.publish(f.t.Context(), f.newImageOf(4, size)))
	must.Pass(f.t, f.rig.Hosts.Slow(0), f.rig.Origins.Slow(0)) // so that only the slow host makes a queue
	g := f.hosts[0].mustAttach("neighbour")
	time.Sleep(4 * time.Second) // the guest is quiet at first, as between boots
	choke := onLink(func(g rig.Group) error { return g.Choke(2) })
	f.origins[f.random("victim").IntN(2)].inflict(fault{kind: "kill", strike: holding(restart(rig.Group.Kill), func() {
		f.hosts[1].inflict(fault{kind: "crawl", strike: holding(choke, func() { g.stream(20 * time.Second) })})
	})})
	g.leave()
}

// The deadline is promised for this many reads in flight, of this many sectors.
const promisedDepth, promisedSectors = 16, 512

// shuffledReads cover the disk once.
func (g *guest) shuffledReads() (reads []check.Op) {
	for _, n := range g.random.Perm(g.disk.Sectors / promisedSectors) {
		reads = append(reads, check.Op{Kind: check.Read, First: n * promisedSectors, Count: promisedSectors})
	}
	return reads
}

// stream reads the disk in a random order, always with as much in flight as the deadline is promised for.
func (g *guest) stream(longest time.Duration) {
	client := g.connect(g.uri)
	if client == nil {
		return
	}
	defer client.close()
	sent, end := len(g.disk.Ops), time.Now().Add(longest)
	g.disk.Ops = append(g.disk.Ops, g.shuffledReads()...)
	var reads errgroup.Group
	for reads.SetLimit(promisedDepth); sent < len(g.disk.Ops) && time.Now().Before(end); sent++ {
		number := sent
		reads.Go(func() error { g.send(client[0], number); return nil })
	}
	_ = reads.Wait() // they record their errors
	g.disk.Ops = g.disk.Ops[:sent]
}

// holding has a strike last for as long as meanwhile does.
func holding(s strike, meanwhile func()) strike {
	return func(m *machine, _ func()) error { return s(m, meanwhile) }
}
