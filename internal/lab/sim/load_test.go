package sim_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/lab/sim"
	"swarmboot/test/slow"
)

const mebibyte = 16 // as a number of pieces

// loaded is a farm whose guests read pieces that nobody has read before.
type loaded struct {
	*sim.Farm
	pieces uint32
	boots  int
	over   bool
	ahead  int // how many pieces keepsDeadline guesses for each read
}

func newLoaded(hosts int, until time.Duration) *loaded {
	l := &loaded{Farm: sim.New(sim.Config{
		Seed: 1, Hosts: hosts, RackSize: 20, Origins: 2, Host: sim.Machine{Rate: gigabit}, Origin: sim.Machine{Rate: gigabit}, RoundTrip: ms,
	})}
	l.At(until, func() { l.over = true })
	return l
}

func (l *loaded) fresh(count int) (refs []piece.Ref) {
	for range count {
		refs, l.pieces = append(refs, sim.Piece(l.pieces, pieceSize)), l.pieces+1
	}
	return refs
}

// guest keeps depth reads in flight, and returns a function that finds the slowest.
func (l *loaded) guest(host, depth int, read func() sim.Read) func(sim.Result) time.Duration {
	first := l.boots
	for range depth {
		l.Boot(sim.Boot{Host: host, VM: uint32(first + 1), Start: start, Next: func() (sim.Read, bool) { return read(), !l.over }})
	}
	l.boots += depth
	return func(result sim.Result) (slowest time.Duration) {
		for _, boot := range result.Boots[first:][:depth] {
			slowest = max(slowest, boot.SlowestRead)
		}
		return slowest
	}
}

func TestGuestsKeepTheirDeadlineBesideScanners(t *testing.T) {
	slow.Test(t)
	for name, scanners := range map[string][]int{
		"six on its host":  {0, 0, 0, 0, 0, 0},
		"one on each host": {0, 1, 2, 3, 4, 5, 6, 7},
		"four on each":     {0, 1, 2, 3, 4, 5, 6, 7, 0, 1, 2, 3, 4, 5, 6, 7, 0, 1, 2, 3, 4, 5, 6, 7, 0, 1, 2, 3, 4, 5, 6, 7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLoaded(8, 3*time.Second)
			for _, host := range scanners {
				l.guest(host, 64, func() sim.Read { return sim.Read{Pieces: l.fresh(mebibyte)} })
			}
			light := l.guest(0, 1, func() sim.Read { return sim.Read{Think: 10 * ms, Pages: l.fresh(2), Pieces: l.fresh(1)} })
			busy := l.guest(0, 16, func() sim.Read { return sim.Read{Pieces: l.fresh(3)} })
			result := l.Run(time.Minute, 0)
			t.Logf("the slowest read took %v at depth 1 and %v at depth 16", light(result), busy(result))
			if light(result) > 500*ms || busy(result) > time.Second {
				t.Error("want at most 0.5 s and 1 s")
			}
		})
	}
}

func TestFarmFallsQuietSoonAfterOverload(t *testing.T) {
	t.Parallel()
	const hosts, load = 8, 5 * time.Second
	l, random := newLoaded(hosts, load), rand.New(rand.NewPCG(1, 1))
	for host := range hosts {
		l.guest(host, 16, func() sim.Read {
			at := random.Uint32N(1 << 20)
			read := sim.Read{Pieces: []piece.Ref{sim.Piece(at, pieceSize)}}
			for i := range uint32(16) {
				read.Later = append(read.Later, sim.Piece(at+1+i, pieceSize))
			}
			return read
		})
	}
	if result := l.Run(load+10*time.Second, time.Hour); result.Backlog > 0 {
		t.Errorf("%d pieces are still to be fetched", result.Backlog)
	}
}

// The limit is the origins, 67 neighbours and 32 others.
func TestLinksStayFew(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct{ hosts, batches int }{
		"with one host in the last rack": {201, 0},
		"as the hosts join":              {200, 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, random := newLoaded(c.hosts, 3*time.Second), rand.New(rand.NewPCG(1, 1))
			joins := random.Perm(c.hosts)
			for host := range c.hosts {
				for batch := range c.batches {
					known := c.hosts * (batch + 1) / c.batches
					l.At(time.Duration(batch)*200*ms, func() { l.SetRoster(host, func(other int) bool { return joins[other] < known }) })
				}
				next := uint32(0)
				l.guest(host, 1, func() sim.Read {
					next++
					return sim.Read{Think: 10 * ms, Pieces: []piece.Ref{sim.Piece(next, pieceSize)}}
				})
			}
			if result := l.Run(time.Minute, 0); result.MostLinks > 2+67+32 {
				t.Errorf("a host has %d links", result.MostLinks)
			}
		})
	}
}
