package prefetch

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/test/must"
)

const (
	plainSize  = 64 << 10
	storedEach = 1000
	imageCount = 4000
)

// fixture is an image of equal pieces, known by their numbers, on a fake swarm.
type fixture struct {
	testing.TB
	*fakeSwarm
	config  Config
	entries []index.Entry
	numbers map[piece.Name]int
	pages   int
	root    piece.Name
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, fakeSwarm: newFakeSwarm(), numbers: map[piece.Name]int{}}
	builder := index.NewBuilder(func(name piece.Name, stored []byte) error {
		f.pieces[name] = stored
		f.pages++
		return nil
	})
	for n := range imageCount {
		e := index.Entry{Offset: int64(n) * plainSize, Length: plainSize, Ref: piece.Ref{Name: piece.Sum(fmt.Append(nil, n)), Size: storedEach}}
		f.entries, f.numbers[e.Ref.Name], f.pieces[e.Ref.Name] = append(f.entries, e), n, []byte{0}
		if err := builder.Add(e); err != nil {
			t.Fatal(err)
		}
	}
	f.root = must.Get(builder.Finish(imageCount * plainSize))
	x := index.New(f.fakeSwarm, f.root, imageCount*plainSize)
	must.Get(x.Lookup(t.Context(), piece.Need{Urgency: piece.Demand}, nil, 0, x.Size()))
	f.config = Config{Swarm: f.fakeSwarm, Index: x, CacheLimit: 1 << 30, Log: slog.New(slog.DiscardHandler)}
	return f
}

// scenario runs test on a fake clock.
func scenario(t *testing.T, test func(*fixture)) {
	inBubble(t, func(t *testing.T) { test(newFixture(t)) })
}

func count(from, to int) (numbers []int) {
	for n := from; n < to; n++ {
		numbers = append(numbers, n)
	}
	return numbers
}

// plan gives the image a plan that lists order, of which hot is hot.
func (f *fixture) plan(order, hot []int) {
	plan := profile.Plan{Boots: 1}
	for _, n := range order {
		plan.Pieces = append(plan.Pieces, profile.Planned{Ref: f.entries[n].Ref, Boots: 1})
	}
	for _, n := range hot {
		plan.Hot = append(plan.Hot, int32(slices.Index(order, n)))
	}
	head, pieces := plan.Encode()
	maps.Copy(f.pieces, pieces)
	f.config.Plan = head
}

func (f *fixture) start() *Image {
	m := New(f.config)
	f.Cleanup(m.Close)
	synctest.Wait()
	return m
}

func (f *fixture) read(g *Guest, numbers ...int) {
	for _, n := range numbers {
		g.Touched(f.entries[n])
	}
}

// take returns and forgets the data pieces that were queued at an urgency, without repeats.
func (f *fixture) take(u piece.Urgency) (numbers []int) {
	synctest.Wait()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, ref := range f.queued[u] {
		if n, ok := f.numbers[ref.Name]; ok && !slices.Contains(numbers, n) {
			numbers = append(numbers, n)
		}
	}
	f.queued[u] = nil
	return numbers
}

func (f *fixture) want(u piece.Urgency, want ...[]int) {
	f.Helper()
	if got := f.take(u); !slices.Equal(got, slices.Concat(want...)) {
		f.Errorf("queued at urgency %d: %v, want %v", u, got, slices.Concat(want...))
	}
}

func (f *fixture) setDown(down bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.down = down
}
