package profile

import (
	"math/rand/v2"
	"slices"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

var noParent piece.Name

func TestHotIsWhatMostBootsRead(t *testing.T) {
	f := newFixture(t)
	m := f.publish("a", noParent, count(0, 100))
	plan := f.compile(f.booted(m, m.boot(count(0, 10), count(20, 25)), m.boot(count(0, 10), count(20, 25)), m.boot(count(0, 10), count(50, 55))))
	f.want("hot", f.hot(plan), count(0, 10), count(20, 25))
	f.want("order", f.order(plan), count(0, 10), count(20, 25), count(50, 55))
	if got := []uint8{plan.Pieces[0].Boots, plan.Pieces[10].Boots, plan.Pieces[15].Boots}; !slices.Equal(got, []uint8{3, 2, 1}) {
		t.Errorf("counts = %v", got)
	}
}

func TestPrivateReadsAndProbesAreLeftOut(t *testing.T) {
	f := newFixture(t)
	m := f.publish("a", noParent, count(0, 200))
	var boots []Boot
	for i := range 10 {
		boots = append(boots, m.boot(count(0, 20), count(100+3*i, 103+3*i), count(20, 40)), m.boot([]int{199}))
	}
	plan := f.compile(f.booted(m, boots...))
	f.want("hot", f.hot(plan), count(0, 40))
	f.want("order", f.order(plan), count(0, 40))
}

func TestProgramsThatRanSideBySideAreSeparated(t *testing.T) {
	f := newFixture(t)
	m := f.publish("a", noParent, count(0, 300))
	a, b, c := count(0, 50), count(100, 150), count(200, 250)
	together := func(x, y []int) (both []int) {
		for i := range x {
			both = append(both, x[i], y[i])
		}
		return both
	}
	plan := f.compile(f.booted(m, m.boot(together(a, b), c), m.boot(together(a, c), b), m.boot(a, together(b, c))))
	f.want("order", f.order(plan), a, b, c)
}

func TestHotPiecesComeAsEarlyAsAnyBootReadThem(t *testing.T) {
	f := newFixture(t)
	m := f.publish("a", noParent, count(0, 300))
	a, b := count(0, 50), count(100, 150)
	plan := f.compile(f.booted(m, m.boot(a, b), m.boot(a, b), m.boot(b, a)))
	f.want("the start of hot", f.hot(plan)[:4], []int{0, 100, 1, 101})
}

func TestIndexPagesComeBeforeTheirPieces(t *testing.T) {
	f := newFixture(t)
	m := f.publish("a", noParent, count(0, 5000))
	g := f.booted(m, m.boot(count(4000, 5000), count(0, 100)))
	plan := f.compile(g)
	places := map[piece.Name]int{}
	for i, at := range plan.Hot {
		places[plan.Pieces[at].Ref.Name] = i
	}
	l, unneeded := must.Get(readLayout(t.Context(), g.Index)), 0
	entries := must.Get(g.Index.Lookup(t.Context(), piece.Need{}, nil, 0, m.Size))
	for _, p := range l.pages {
		place, listed := places[p.ref.Name]
		if !listed {
			unneeded++
		}
		for _, e := range entries {
			if at, hot := places[e.Ref.Name]; hot && e.Offset >= p.start && e.Offset < p.end && (!listed || at < place) {
				t.Fatalf("the piece at %d comes before its page", e.Offset)
			}
		}
	}
	if unneeded == 0 {
		t.Error("pages that cover nothing hot are listed")
	}
}

func TestOffsetsThatNameNoPieceGiveNoPlan(t *testing.T) {
	f := newFixture(t)
	m := f.publish("a", noParent, count(0, 10))
	if plan := f.compile(f.booted(m, Boot{[]int64{1 << 40, m.Size}})); plan != nil {
		t.Errorf("got %+v", plan)
	}
}

func TestInheritanceFollowsMovedAndChangedPieces(t *testing.T) {
	f := newFixture(t)
	old := f.publish("old", noParent, count(0, 100))
	// 10-14 are rewritten, twice as long; 2000-2002 follow a hot piece; 3000-3002 lie among cold ones.
	next := f.publish("next", old.Digest, count(50, 60), count(2000, 2003), count(60, 80), count(3000, 3003), count(80, 100),
		count(0, 10), count(1000, 1010), count(15, 50))
	plan := f.compile(f.booted(next), f.booted(old, old.boot([]int{13, 14, 11}, count(55, 60), count(0, 5))))
	f.want("hot", f.hot(plan), count(1006, 1010), count(1002, 1004), count(55, 60), count(2000, 2003), count(0, 5))
}

func TestAHugeNewFileIsNotAllHot(t *testing.T) {
	f := newFixture(t)
	old := f.publish("old", noParent, count(0, 10))
	next := f.publish("next", old.Digest, count(0, 10), count(1000, 3000))
	plan := f.compile(f.booted(next), f.booted(old, old.boot(count(0, 10))))
	f.want("hot", f.hot(plan), count(0, 10), count(1000, 1000+GuessedRun))
}

func TestOwnBootsOutvoteInheritedOnes(t *testing.T) {
	f := newFixture(t)
	old := f.publish("old", noParent, count(0, 100))
	next := f.publish("next", old.Digest, count(1, 100))
	parent := f.booted(old, slices.Repeat([]Boot{old.boot(count(10, 20))}, 20)...)
	own := next.boot(count(50, 60))
	f.want("with one", f.hot(f.compile(f.booted(next, own), parent)), count(10, 20))
	f.want("with two", f.hot(f.compile(f.booted(next, own, own), parent)), count(50, 60))
	f.want("with three", f.order(f.compile(f.booted(next, own, own, own), parent)), count(50, 60))
}

func TestAMissingAncestorIsSkipped(t *testing.T) {
	f := newFixture(t)
	m := f.publish("a", noParent, count(0, 10))
	gone := Generation{index.New(f.store, piece.Name{1}, m.Size), []Boot{m.boot(count(5, 10))}}
	f.want("hot", f.hot(f.compile(f.booted(m, m.boot(count(0, 5))), gone)), count(0, 5))
}

// Whatever the images and boots, a plan lists each piece once, only the image's own, and is the same each time.
func TestRandomLineages(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		some := func(pick func(int) int) (contents []int) {
			for range 1 + random.IntN(60) {
				contents = append(contents, pick(random.IntN(80)))
			}
			return contents
		}
		old := f.publish("old", noParent, some(func(n int) int { return n }))
		next := f.publish("next", old.Digest, some(func(n int) int { return n + 20 }))
		var boots []Boot
		for range 1 + random.IntN(10) {
			boots = append(boots, old.boot(some(func(n int) int { return old.contents[n%len(old.contents)] })))
		}
		plan := f.compile(f.booted(next), f.booted(old, boots...))
		if plan == nil {
			continue
		}
		order := f.order(plan)
		for i, content := range order {
			if !slices.Contains(next.contents, content) || slices.Index(order, content) != i {
				t.Fatalf("seed %d: %d is foreign or repeated in %v", seed, content, order)
			}
		}
		head, _ := plan.Encode()
		if again, _ := f.compile(f.booted(next), f.booted(old, boots...)).Encode(); again != head {
			t.Fatalf("seed %d: two plans from the same boots", seed)
		}
	}
}
