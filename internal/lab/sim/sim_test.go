package sim_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/lab/sim"
	"swarmboot/test/slow"
)

const (
	ms        = time.Millisecond
	pieceSize = 30 << 10
	gigabit   = 120e6
	crawl     = 2e6 / 8
	common    = 240 // pieces that every guest reads
	private   = 10  // and that only it reads
	start     = 100 * ms
)

// storm is a small farm in which every host has a guest that boots for about two seconds.
type storm struct {
	*sim.Farm
	hosts   int
	random  *rand.Rand
	faulted map[int]bool
}

func newStorm(hosts, rackSize int, planned bool) *storm {
	return newDeepStorm(1, hosts, rackSize, planned, 1)
}

// newDeepStorm has guests that make so many reads at once, and think once for all of them.
func newDeepStorm(seed uint64, hosts, rackSize int, planned bool, depth int) *storm {
	s := &storm{hosts: hosts, random: rand.New(rand.NewPCG(seed, 1)), faulted: map[int]bool{}}
	s.Farm = sim.New(sim.Config{
		Seed: seed, Hosts: hosts, RackSize: rackSize, Origins: 2,
		Host: sim.Machine{Rate: gigabit}, Origin: sim.Machine{Rate: gigabit}, RoundTrip: time.Duration(1+s.random.IntN(4)) * ms,
	})
	plan := make([]piece.Ref, common)
	for i := range plan {
		plan[i] = sim.Piece(uint32(i), pieceSize)
	}
	for host := range hosts {
		order := append([]piece.Ref{}, plan...)
		for i := range private {
			order = append(order, sim.Piece(uint32(common+host*private+i), pieceSize))
		}
		tail := order[common/4:]
		s.random.Shuffle(len(tail), func(i, j int) { tail[i], tail[j] = tail[j], tail[i] })
		reads := 0
		boot := sim.Boot{Host: host, Start: start, Depth: depth, Next: func() (read sim.Read, ok bool) {
			n := min(len(order), 1+s.random.IntN(3))
			read, order = sim.Read{Pieces: order[:n]}, order[n:]
			if reads%depth == 0 {
				read.Think = time.Duration(depth) * 10 * ms
			}
			reads++
			return read, n > 0
		}}
		if planned {
			boot.Plan = plan
		}
		s.Boot(boot)
	}
	return s
}

func randomStorm(seed uint64, depth int) *storm {
	random := rand.New(rand.NewPCG(seed, 2))
	return newDeepStorm(seed, 10+random.IntN(31), 1+random.IntN(20), random.IntN(2) == 0, depth)
}

func (s *storm) within(span time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(span)))
}

// fail gives a machine a random fault at a random time, and repairs it up to span later.
func (s *storm) fail(n int, span time.Duration) {
	s.faulted[n] = true
	faults := []func(){
		func() { s.Pause(n) },
		func() { s.Kill(n, false) },
		func() { s.Kill(n, true) },
		func() { s.Cut(n, true, true) },
		func() { s.Cut(n, true, false) },
		func() { s.Cut(n, false, true) },
		func() { s.Slow(n, crawl) },
		func() { s.Lie(n) },
	}
	at := s.within(time.Second)
	s.At(at, faults[s.random.IntN(len(faults))])
	s.At(at+s.within(span), func() { s.Repair(n) })
}

// confuse gives every host its own partial roster, and later another.
func (s *storm) confuse() {
	for n := range s.hosts {
		for _, at := range []time.Duration{0, s.within(time.Second)} {
			share := s.random.Float64()
			known := make([]bool, s.hosts)
			for i := range known {
				known[i] = s.random.Float64() < share
			}
			s.At(at, func() { s.SetRoster(n, func(host int) bool { return known[host] }) })
		}
	}
}

// check runs the storm. Every guest must boot, those on sound hosts with no read over the limit.
func (s *storm) check(t *testing.T, limit time.Duration) sim.Result {
	t.Helper()
	result := s.Run(5*time.Minute, 40*time.Second)
	for host, boot := range result.Boots {
		if !boot.Finished {
			t.Fatalf("the guest on host %d never booted", host)
		}
		if !s.faulted[host] && boot.SlowestRead > limit {
			t.Fatalf("a read on host %d took %v; the limit is %v", host, boot.SlowestRead, limit)
		}
	}
	if result.Backlog > 0 {
		t.Fatalf("%d fetches never ended", result.Backlog)
	}
	return result
}

func (s *storm) checkOriginLoad(t *testing.T, result sim.Result, limit float64) {
	t.Helper()
	if copies := float64(result.OriginsSent) / float64((common+s.hosts*private)*pieceSize); copies > limit {
		t.Errorf("each piece left the origins %.2f times; the limit is %.2f", copies, limit)
	}
}

func forSeeds(t *testing.T, count uint64, test func(t *testing.T, s *storm)) {
	for seed := range count {
		for _, depth := range []int{1, 16} {
			t.Run(fmt.Sprintf("seed%d at depth %d", seed, depth), func(t *testing.T) {
				t.Parallel()
				test(t, randomStorm(seed, depth))
			})
		}
	}
}

func TestHealthyFarmTakesEachPieceOnce(t *testing.T) {
	forSeeds(t, 20, func(t *testing.T, s *storm) { s.checkOriginLoad(t, s.check(t, 100*ms), 1) })
}

func TestPieceEntersEachRackOnce(t *testing.T) {
	t.Parallel()
	const hosts, racks = 100, 10
	result := newStorm(hosts, hosts/racks, false).check(t, 100*ms)
	entries := float64(result.FromOrigins+result.FromOtherRacks) / float64((common*racks+hosts*private)*pieceSize)
	if entries > 1.3 || result.MostLinks > 2+80 { // the origins and its neighbours
		t.Errorf("a piece entered a rack %.2f times, and a host had %d links", entries, result.MostLinks)
	}
}

func TestFarmOfOneHost(t *testing.T) {
	s := newStorm(1, 1, true)
	s.checkOriginLoad(t, s.check(t, 100*ms), 1)
}

// The limit is below the first hedge, so a circle of waiting hosts cannot hide behind a timeout.
func TestDisagreeingRostersNeverDeadlock(t *testing.T) {
	slow.Test(t)
	forSeeds(t, 100, func(t *testing.T, s *storm) {
		s.confuse()
		s.checkOriginLoad(t, s.check(t, 190*ms), 1.2)
	})
}

func TestReadsMeetTheirDeadlineWhileATenthFail(t *testing.T) {
	slow.Test(t)
	forSeeds(t, 300, func(t *testing.T, s *storm) {
		for _, n := range s.random.Perm(s.hosts)[:s.hosts/10] {
			s.fail(n, 20*time.Second)
		}
		if s.random.IntN(2) == 0 {
			s.fail(s.hosts+s.random.IntN(2), 20*time.Second)
		}
		if s.random.IntN(4) == 0 {
			s.confuse()
		}
		s.check(t, 2*time.Second)
	})
}

func TestPausedOrCrawlingHostsCostLittle(t *testing.T) {
	slow.Test(t)
	forSeeds(t, 40, func(t *testing.T, s *storm) {
		for i, n := range s.random.Perm(s.hosts)[:s.hosts/10] {
			s.faulted[n] = true
			s.At(s.within(time.Second), []func(){func() { s.Slow(n, crawl) }, func() { s.Pause(n) }}[i%2])
			s.At(10*time.Second, func() { s.Repair(n) })
		}
		s.check(t, 500*ms)
	})
}

func TestEveryBootEndsAfterAnyFaults(t *testing.T) {
	slow.Test(t)
	forSeeds(t, 100, func(t *testing.T, s *storm) {
		for n := range s.hosts + 2 {
			if s.random.IntN(3) > 0 {
				s.fail(n, 15*time.Second)
			}
		}
		s.confuse()
		s.check(t, 30*time.Second)
	})
}

func TestSwarmServesWhatItHoldsWithoutOrigins(t *testing.T) {
	t.Parallel()
	const hosts, later = 40, 10 * time.Second
	s := newStorm(hosts, 10, false)
	s.At(later, func() { s.Kill(hosts, false); s.Kill(hosts+1, false) })
	next := common // on through the pieces that single guests have read
	s.Boot(sim.Boot{Start: later + time.Second, Next: func() (sim.Read, bool) {
		next++
		return sim.Read{Pieces: []piece.Ref{sim.Piece(uint32(next-1), pieceSize)}}, next <= common+hosts*private
	}})
	s.check(t, 100*ms)
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	run := func(seed uint64) sim.Result {
		s := randomStorm(seed, 16)
		for n := range s.hosts / 2 {
			s.fail(n, 5*time.Second)
		}
		s.confuse()
		return s.Run(time.Minute, time.Second)
	}
	if first := run(7); !reflect.DeepEqual(first, run(7)) || reflect.DeepEqual(first, run(8)) {
		t.Error("a run must depend on its seed, and on nothing else")
	}
}
