package history

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/swarm/cache"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// Off by default, because so short a random run can miss a bug by chance. Turn it on after changing the load or the observer,
// to learn whether they still find each bug unaided. See journal/unsteady-tests.md.
var unstaged = flag.Bool("unstaged", false, "look for the planted bugs with the random load and faults, in place of their scenes")

// TestPlantedBugsAreCaught gives hosts one bug each, and stages a scene in which that bug must do harm.
// The guests, the observer and the check are those of the random run. Without the bug, each scene must keep the promise.
func TestPlantedBugsAreCaught(t *testing.T) {
	skipInSoak(t)
	s := newSetup(t)
	s.hosts = 3
	everyHost, everyCache, everyOrigin := powerLoss, damage, lying
	everyHost.count, everyCache.count, everyOrigin.count = s.hosts, s.hosts, 2
	for _, c := range []struct {
		plant     string
		breaks    check.Promise
		falseData bool
		scene     func(*farm)
		faults    []fault // for the hosts, but origins do the lying
	}{
		{"advertise-early", check.HonestAdverts, false, losePowerAfterAdverts(0), slices.Repeat([]fault{everyHost}, 6)},
		{"advertise-early-when-full", check.HonestAdverts, false, losePowerAfterAdverts(1), slices.Repeat([]fault{everyHost}, 6)},
		{"trust-cache", check.HonestAdverts, false, damageAdvertised, []fault{everyCache}},
		{"skip-hash", check.RightBytes, true, func(f *farm) { must.Pass(f.t, f.hosts[0].readWhole()) }, nil},
		{"skip-hash", check.HonestAdverts, false, passOnLies, []fault{everyOrigin}}, // with only the lies that a real run has
		{"serve-overlay", check.PrivateWrites, false, askForWrites, []fault{{kind: "pause", strike: pause}}},
		{"drop-write", check.KeptWrites, false, readWritesAfter(func(*machine) {}), []fault{{kind: "pause", strike: pause}}},
		{"skip-flush", check.KeptWrites, false, readWritesAfter((*machine).loseAllUnsynced), slices.Repeat([]fault{everyHost}, 3)},
	} {
		run := func(t *testing.T, plant string) check.Verdict {
			t.Parallel()
			s := s
			s.plant, s.falseData = plant, c.falseData
			f := newFarm(t, s)
			if !*unstaged || c.faults == nil {
				f.release(0)
				c.scene(f)
				return check.Check(&f.record)
			}
			victims := f.hosts
			if c.faults[0].kind == lying.kind {
				victims = f.origins
			}
			return f.run(func(ctx context.Context) error {
				return f.lane(ctx, victims, c.faults, time.Second, f.now()+8*time.Second)
			})
		}
		t.Run(c.plant, func(t *testing.T) { expectBroken(t, run(t, c.plant), c.breaks, true) })
		if !c.falseData { // a sound host could read nothing from such origins
			t.Run("no "+c.plant, func(t *testing.T) {
				for _, report := range run(t, "none").Violations[c.breaks] {
					t.Error(report)
				}
			})
		}
	}
}

// awaitRecord waits until something holds of the record.
func (f *farm) awaitRecord(what string, holds func() bool) {
	f.t.Helper()
	closely().Until(f.t, what, func() (does bool) {
		f.locked(func() { does = holds() })
		return does
	})
}

// awaitAdverts kills every other machine, so that the host's cache changes no more, and waits until all of that is advertised.
func (m *machine) awaitAdverts() {
	f := m.farm
	must.Pass(f.t, m.Only().Others().Kill())
	closely().Until(f.t, "the cache is written out", func() bool { return m.cacheStats().Buffered == 0 })
	for _, path := range m.segments() {
		m.awaitAdvertsOf(slotsOf(must.Get(os.ReadFile(path))))
	}
}

func (m *machine) awaitAdvertsOf(slots []slot) {
	m.farm.awaitRecord("the pieces are advertised", func() bool {
		return !slices.ContainsFunc(slots, func(s slot) bool { return !slices.Contains(m.life.Adverts, s.key) })
	})
}

// awaitSweep waits until a tainted host has answered for every piece of an image that it has advertised.
func (m *machine) awaitSweep() {
	m.farm.awaitRecord("each advertised piece is asked for", func() bool {
		return !slices.ContainsFunc(m.farm.record.Pieces, func(key uint64) bool {
			return slices.Contains(m.life.Adverts, key) && !slices.ContainsFunc(m.life.Answers, func(a check.Answer) bool { return a.Key == key })
		})
	})
}

func (m *machine) cacheStats() cache.Stats {
	return must.Get(nodeapi.Client{Data: m.Data}.Status(m.farm.t.Context())).Cache
}

func (m *machine) segments() []string {
	return must.Get(filepath.Glob(filepath.Join(m.pieces(), "*.seg")))
}

// loseAllUnsynced is a power loss that leaves nothing to chance.
func (m *machine) loseAllUnsynced() {
	m.disk.LosesAll = true
	m.inflict(powerLoss)
}

// losePowerAfterAdverts cuts a host's power once it has advertised a new image. A sync that the host did not wait for is held back until then.
func losePowerAfterAdverts(host int) func(*farm) {
	return func(f *farm) {
		m := f.hosts[host]
		stop := m.startObserver()
		must.Pass(f.t, m.readWhole())
		closely().Until(f.t, "a small cache is full", func() bool { return m.cacheSize > smallCache || m.cacheStats().Evicted > 0 })
		must.Pass(f.t, os.WriteFile(m.Data+".hold-sync", nil, 0o600))
		f.release(2)
		must.Pass(f.t, m.readWhole())
		m.awaitAdverts()
		must.Pass(f.t, stop())
		m.loseAllUnsynced()
	}
}

// damageAdvertised damages the middle piece of each segment, and asks for all that the host advertises after its restart.
// A host goes through a segment in order, so it has passed that piece once it advertises the later ones.
func damageAdvertised(f *farm) {
	m := f.hosts[0]
	must.Pass(f.t, m.readWhole(), m.end(rig.Group.Stop, false), m.Only().Others().Kill())
	var later []slot
	for _, path := range m.segments() {
		segment := must.Get(os.ReadFile(path))
		if slots := slotsOf(segment); len(slots) > 0 {
			segment[slots[len(slots)/2].offset]++
			later = append(later, slots[len(slots)/2+1:]...)
		}
		must.Pass(f.t, os.WriteFile(path, segment, 0o600))
	}
	must.Pass(f.t, m.disk.Settle(), m.start(check.Life{Tainted: true}))
	stop := m.startObserver()
	m.awaitAdvertsOf(later)
	m.awaitSweep()
	must.Pass(f.t, stop())
}

// passOnLies has a host fetch an image while both origins lie, and then answer for all that it advertises.
func passOnLies(f *farm) {
	for _, m := range f.hosts { // so that none has a sound copy
		must.Pass(f.t, m.end(rig.Group.Stop, false))
	}
	f.release(2)
	for _, m := range f.origins {
		must.Pass(f.t, m.end(rig.Group.Kill, false), m.start(check.Life{Lying: true}))
	}
	m := f.hosts[0]
	must.Pass(f.t, m.start(check.Life{Tainted: true}))
	if g := m.newGuest(f.newest(), "reader", "reader", 0); g != nil { // a lie in the index's root may make the attach fail, and is passed on too
		g.scan(f.t.Context(), g.disk.Sectors, 16, 2048)
	}
	stop := m.startObserver()
	m.awaitAdverts()
	m.awaitSweep()
	must.Pass(f.t, stop())
}

// writeHotSectors writes each hot sector by itself, and flushes.
func (g *guest) writeHotSectors() {
	client := g.connect(g.uri)
	defer client.close()
	for sector := range hotSectors {
		g.round(client, []check.Op{{Kind: check.Write, First: sector, Count: 1}})
	}
	g.round(client, []check.Op{{Kind: check.Flush}})
}

// askForWrites has the observer hear all that a host advertises after a guest's writes, and ask for those.
func askForWrites(f *farm) {
	m := f.hosts[0]
	g := m.mustAttach("writer")
	g.writeHotSectors()
	g.leave()
	stop := m.startObserver()
	m.awaitAdverts()
	f.awaitRecord("the host has answered", func() bool { return check.Check(&f.record).Judged["requests for guests' writes"] > 0 })
	must.Pass(f.t, stop())
}

// readWritesAfter has a guest write and flush, and read that back after a fault.
func readWritesAfter(fault func(*machine)) func(*farm) {
	return func(f *farm) {
		g := f.hosts[0].mustAttach("writer")
		g.writeHotSectors()
		fault(g.host)
		g.scan(f.t.Context(), hotSectors, 1, 1)
		g.leave()
	}
}
