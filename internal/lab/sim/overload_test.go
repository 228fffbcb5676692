package sim_test

import (
	"testing"
	"time"

	"swarmboot/internal/lab/sim"
	"swarmboot/test/slow"
)

// Every host waits a fifth of a second for each turn, and now and then over a second. None has failed.
func TestAStarvedFarmAddsNothingToItsOwnLoad(t *testing.T) {
	t.Parallel()
	const hosts = 60
	load := func(wait time.Duration) (fromOrigins, fromHosts float64) {
		s := newStorm(hosts, 20, true)
		for n := range hosts {
			s.At(start, func() { s.Starve(n, wait, 4*time.Minute) })
		}
		result := s.check(t, time.Minute)
		return float64(result.OriginsSent), float64(result.HostsSent)
	}
	origins, peers := load(200 * ms)
	soundOrigins, soundPeers := load(0)
	t.Logf("origins sent %.2f times as much as in a sound farm, and hosts %.2f times", origins/soundOrigins, peers/soundPeers)
	if origins > 1.1*soundOrigins || peers > 1.1*soundPeers {
		t.Error("want at most 1.1")
	}
}

// Each guest has 10 MB/s. What an origin's last pause showed must not excuse the other's.
func TestReadsMeetTheirDeadlineWhileOriginsPauseInTurn(t *testing.T) {
	slow.Test(t)
	const hosts, guests, pause = 5, 12, 4 * time.Second
	for _, gap := range []time.Duration{0, 500 * ms, 3 * time.Second} {
		t.Run(gap.String(), func(t *testing.T) {
			t.Parallel()
			l := newLoaded(hosts, time.Second+3*(pause+gap))
			for turn := range 3 {
				at := time.Second + time.Duration(turn)*(pause+gap)
				l.At(at, func() { l.Pause(hosts + turn%2) })
				l.At(at+pause, func() { l.Repair(hosts + turn%2) })
			}
			var slowest []func(sim.Result) time.Duration
			for range guests {
				slowest = append(slowest, l.guest(0, 16, func() sim.Read { return sim.Read{Pages: l.fresh(1), Pieces: l.fresh(10)} }))
			}
			result, worst := l.Run(time.Minute, 0), time.Duration(0)
			for _, of := range slowest {
				worst = max(worst, of(result))
			}
			if t.Log("the slowest read took", worst); worst > 2*time.Second {
				t.Error("want at most 2 s")
			}
		})
	}
}

// Reads wait for about a second in the origins' queues, through two relays.
func TestBusyOriginsSendNoSecondCopies(t *testing.T) {
	t.Parallel()
	const hosts = 100
	l := newLoaded(hosts, 10*time.Second)
	for n := range 2 {
		l.Slow(hosts+n, 10e6)
	}
	for host := range hosts {
		l.guest(host, 2, func() sim.Read { return sim.Read{Pieces: l.fresh(3)} })
	}
	copies := float64(l.Run(time.Minute, 0).OriginsSent) / float64(l.pieces-2*3*hosts) / pieceSize // each boot's last read is not made
	if t.Logf("each piece left the origins %.3f times", copies); copies > 1.02 {
		t.Error("want at most 1.02")
	}
}

// Each guest has 4.2 MB/s, and its reads of 256 KiB need 300 KiB of pieces that do not compress. Read-ahead guesses as much again.
func TestThirtyGuestsOnOneLinkKeepTheirDeadline(t *testing.T) {
	t.Parallel()
	const guests, perRead = 30, 10
	l, reads := newLoaded(10, 8*time.Second), 0
	l.Slow(0, guests*4.2e6)
	var slowest []func(sim.Result) time.Duration
	for range guests {
		slowest = append(slowest, l.guest(0, 16, func() sim.Read {
			reads++
			read := sim.Read{Pieces: l.fresh(perRead), Ahead: l.fresh(perRead)}
			if reads%10 == 0 {
				read.Pages = l.fresh(1)
			}
			return read
		}))
	}
	result, worst := l.Run(time.Minute, 0), time.Duration(0)
	for _, of := range slowest {
		worst = max(worst, of(result))
	}
	if t.Log("the slowest read took", worst); worst > 2*time.Second {
		t.Error("want at most 2 s")
	}
}

// Answers take many seconds on this link, so each link's path is tested several times while its ping is out.
func TestAHostWhoseLinkCrawlsFetchesFewPiecesTwice(t *testing.T) {
	t.Parallel()
	const depth, perRead = 16, 8
	l := newLoaded(10, 20*time.Second)
	l.Slow(0, crawl)
	l.guest(0, depth, func() sim.Read { return sim.Read{Pieces: l.fresh(perRead)} })
	copies := float64(l.Run(5*time.Minute, 0).OriginsSent) / float64(l.pieces-depth*perRead) / pieceSize // each boot's last read is not made
	if t.Logf("each piece left the origins %.3f times", copies); copies > 1.35 {
		t.Error("want at most 1.35")
	}
}
