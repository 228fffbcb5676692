//go:build !race

package member_test

import (
	"flag"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/origin/raftlog/member"
	"swarmboot/test/slow"
)

var (
	seeds     = flag.Uint64("seeds", 24, "how many seeds to simulate")
	firstSeed = flag.Uint64("first", 0, "the first seed")
)

// A workload is an application with clients that check its answers.
type workload interface {
	application
	// begin starts the clients.
	begin(f *farm)
	// forgot is called once a member has lost its seat for good.
	forgot(asked *machine, addr string)
	// judge is called once the faults are mended.
	judge()
}

// A storm is a farm under random faults, from its founding on.
type storm struct {
	*farm
	raging bool
}

// runStorm returns what went wrong, or "".
func runStorm(seed uint64, without member.Without, load workload) (wrong string, counts map[string]int) {
	s := &storm{farm: newFarm(seed, []int{2, 3, 3, 5}[seed%4], load), raging: true}
	s.without, s.timeout = without, oneOf(s.farm, 5*time.Second, time.Second, 400*ms)
	load.begin(s.farm)
	s.beginFarm()
	late, aim, kinds := oneOf(s.farm, 0, .002, .02), oneOf(s.farm, 0, .002, .02), s.rand.Perm(len(faults))[:2+s.rand.IntN(len(faults)-1)]
	s.afterSave = func(m *machine) {
		if p := m.process; s.raging && s.rand.Float64() < aim {
			s.after(s.upTo(ms), func() {
				if m.process == p {
					s.restart(m, s.upTo(5*ms))
				}
			})
		}
	}
	s.often(oneOf(s.farm, time.Second, 3*time.Second, 8*time.Second), func() {
		if s.raging {
			faults[oneOf(s.farm, kinds...)](s, oneOf(s.farm, s.machines...), s.upTo(oneOf(s.farm, 50*ms, 2*time.Second, 12*time.Second)))
		}
	})
	s.often(time.Second, func() {
		if m := oneOf(s.farm, s.machines...); m.isNew {
			m.replaceIfAsked()
		}
	})
	for half := range 2 {
		s.raging, s.late = true, late
		s.runFor(25 * time.Second)
		s.raging, s.late = false, 0
		if half == 0 && s.rand.IntN(2) == 0 {
			s.forget(load)
		}
	}
	s.runFor(12 * time.Second)
	if s.settle(time.Minute, s.machines...) {
		load.judge()
	}
	return s.wrong, s.counts
}

// beginFarm starts the machines on empty stores, on copies of a lone origin's store, or beside a lone origin that goes on running.
func (s *storm) beginFarm() {
	first, all := s.machines[0], s.machines[0].peers
	if way := s.rand.IntN(3); way > 0 {
		first.peers = nil
		first.start()
		s.runFor(time.Second)
		for _, m := range s.machines[1:] {
			if way == 1 {
				m.disk = oneOf(s.farm, first.backups...)
			}
		}
		if s.rand.IntN(2) == 0 {
			first.crash(ms)
		}
		first.lostState = true // It has the only copy, so no other may be lost.
	}
	for _, m := range s.machines {
		m.peers = nil
		for _, peer := range all {
			if peer != m.name || first.process != nil || s.rand.IntN(2) == 0 {
				m.peers = append(m.peers, oneOf(s.farm, peer, peer, strings.ToUpper(peer)))
			}
		}
		s.after(s.upTo(oneOf(s.farm, ms, time.Second)), m.start)
	}
}

var faults = []func(s *storm, m *machine, d time.Duration){
	(*storm).restart,
	func(s *storm, _ *machine, _ time.Duration) {
		s.counts["power cuts"]++
		for _, m := range s.machines {
			s.restart(m, s.upTo(time.Second))
			m.holder.Socket = s.fresh()
		}
	},
	func(s *storm, m *machine, d time.Duration) {
		s.say("%s is cut off for %v", m.name, d)
		s.isolate(m, d)
	},
	func(s *storm, m *machine, d time.Duration) {
		other := oneOf(s.farm, s.machines...)
		s.say("%s cannot reach %s for %v", m.name, other.name, d)
		s.sever(m, other, d)
	},
	func(s *storm, m *machine, d time.Duration) {
		if m.process != nil {
			s.say("%s pauses for %v", m.name, d)
			m.pausedUntil = s.now + d
		}
	},
	func(s *storm, m *machine, d time.Duration) {
		link := [2]*machine{m, oneOf(s.farm, s.machines...)}
		s.slow[link] = s.upTo(800 * ms)
		s.after(d, func() { delete(s.slow, link) })
	},
	func(s *storm, m *machine, d time.Duration) {
		s.counts["disk faults"]++
		switch s.rand.IntN(3) {
		case 0:
			m.diskFails = true
		case 1:
			m.hungUntil = s.now + d
		default:
			m.saveTime = ms + s.upTo(time.Second)
		}
		s.say("%s's disk for %v: fails %v, hung until %v, saves in %v", m.name, d, m.diskFails, m.hungUntil, m.saveTime)
		s.after(d, func() { m.diskFails, m.saveTime = false, 2*ms })
	},
}

// restart may leave an old or an empty disk, if no other machine has lost state.
func (s *storm) restart(m *machine, down time.Duration) {
	if m.process == nil {
		return
	}
	m.crash(down)
	atRisk := !s.reckless && slices.ContainsFunc(s.machines, func(other *machine) bool {
		return other != m && (other.lostState || len(other.disk.Base.Seats) < 2)
	})
	if atRisk || len(m.backups) == 0 || s.rand.IntN(2) == 0 {
		return
	}
	kind, disk := "old disks", m.backups[max(0, len(m.backups)-2-s.rand.IntN(4))]
	switch way := s.rand.IntN(4); {
	case way == 0 && !s.reckless: // If all were emptied they would found another farm.
		kind, disk = "empty disks", member.Log{}
	case way == 1:
		disk = oneOf(s.farm, m.backups...)
	}
	s.say("%s gets one of the %s, of epoch %d and commit %d", m.name, kind, disk.Base.Era.Epoch, disk.Commit)
	s.counts[kind]++
	m.disk, m.lostState = disk, true
	if kind == "empty disks" {
		m.holder.Folder, m.holder.Socket, m.isNew = s.fresh(), oneOf(s.farm, m.holder.Socket, s.fresh()), true
	}
}

// forget is an operator who takes a member out, with force if it is off. The member returns later.
func (s *storm) forget(load workload) {
	s.runFor(12 * time.Second)
	if !s.settle(time.Minute, s.machines...) {
		return
	}
	order := s.rand.Perm(len(s.machines))
	gone, asked := s.machines[order[0]], s.machines[order[1]]
	others := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == gone })
	force, done := s.rand.IntN(2) == 0, false
	addr, self := gone.name, gone.Status().Self
	if force {
		addr = self
		gone.off = true
		gone.crash(0)
		for _, m := range others[:s.rand.IntN(2)*len(others)] {
			m.crash(ms)
		}
		s.runFor(s.upTo(time.Second) + 2*ms)
	}
	s.say("%s forgets %s, with force: %v", asked.name, gone.name, force)
	for range 5 { // This is Log.Forget.
		if force {
			asked.in(asked.process, func() { _ = asked.Force(addr) })
		}
		asked.in(asked.process, func() {
			proposal, _ := asked.Forget(addr)
			asked.await(proposal, 5*time.Second, func(_ []byte, err error) { done = err == nil })
		})
		if s.runUntil(6*time.Second, func() bool { return done }) {
			break
		}
	}
	s.counts["forgettings"]++
	if s.settle(20*time.Second, others...) {
		gone.off, gone.lostState = true, true
		gone.crash(0)
		load.forgot(asked, self)
		s.runFor(time.Second)
		s.after(s.upTo(10*time.Second), func() { gone.off = false; gone.start() })
	}
}

// forSeeds runs storms side by side, until each returns false.
func forSeeds(first, count uint64, each func(seed uint64) bool) {
	var next atomic.Uint64
	var stop atomic.Bool
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= count && !stop.Load(); n = next.Add(1) {
				if !each(first + n - 1) {
					stop.Store(true)
				}
			}
		})
	}
	workers.Wait()
}

// expectNoFailure runs the seeds that the flags choose, and checks that certain things happened in them.
func expectNoFailure(t *testing.T, load func() workload, expected ...string) {
	slow.Test(t)
	var mu sync.Mutex
	totals := map[string]int{}
	forSeeds(*firstSeed, *seeds, func(seed uint64) bool {
		wrong, counts := runStorm(seed, member.Without{}, load())
		mu.Lock()
		defer mu.Unlock()
		for what, count := range counts {
			totals[what] += count
		}
		if wrong != "" {
			totals["failures"]++
			t.Errorf("-first %d -seeds 1 -trace: %.1500s", seed, wrong)
		}
		return totals["failures"] < 10
	})
	for _, what := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%9d %s", totals[what], what)
	}
	for _, what := range expected {
		if totals[what] == 0 && *seeds > 20 {
			t.Errorf("the simulation had no %s", what)
		}
	}
}

// expectFailure looks for a seed that breaks a promise. A farm that is merely stuck does not count.
func expectFailure(t *testing.T, without member.Without, load func() workload) {
	slow.Test(t)
	var found atomic.Bool
	forSeeds(*firstSeed, 300, func(seed uint64) bool {
		wrong, _ := runStorm(seed, without, load())
		if wrong != "" && !strings.HasPrefix(wrong, "stuck") && !found.Swap(true) {
			t.Logf("seed %d: %.200s", seed, wrong)
		}
		return !found.Load()
	})
	if !found.Load() {
		t.Error("no seed failed")
	}
}
