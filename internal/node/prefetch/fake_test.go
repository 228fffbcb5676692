package prefetch

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/image/piece"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fakeSwarm notes what it is asked. It comes to hold what is got, unless it is down.
type fakeSwarm struct {
	distance time.Duration
	pieces   map[piece.Name][]byte
	fallback piece.Source

	mu        sync.Mutex
	queued    [piece.Urgencies][]piece.Ref
	got       [piece.Urgencies][]piece.Ref
	calls     int
	guesses   int
	held      map[piece.Name]bool
	forgotten int
	down      bool
	forgets   func(piece.Name) bool // says which pieces the cache drops at once
	unsynced  bool
	fault     error
	room      int64
}

func newFakeSwarm() *fakeSwarm {
	return &fakeSwarm{pieces: map[piece.Name][]byte{}, held: map[piece.Name]bool{}, room: 1 << 30}
}

func (s *fakeSwarm) Get(ctx context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	stored, ok := s.pieces[ref.Name]
	if !ok && s.fallback != nil {
		s.held[ref.Name] = true
		return s.fallback.Get(ctx, ref, need)
	}
	if !ok || s.down {
		return nil, errors.New("no answer")
	}
	s.got[need.Urgency], s.held[ref.Name] = append(s.got[need.Urgency], ref), s.forgets == nil || !s.forgets(ref.Name)
	return stored, nil
}

func (s *fakeSwarm) Prefetch(tag uint64, refs []piece.Ref, u piece.Urgency) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if tag&piece.Speculative != 0 {
		s.guesses += len(refs)
	}
	s.queued[u] = append(s.queued[u], refs...)
	s.calls++
}

func (s *fakeSwarm) Distance() time.Duration { return s.distance }

func (s *fakeSwarm) Forget(uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgotten++
}

func (s *fakeSwarm) Renew(name piece.Name) bool { return s.Has(name) }

func (s *fakeSwarm) Has(name piece.Name) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[name]
}

func (s *fakeSwarm) Kept(name piece.Name) (listed, durable bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[name], s.held[name] && !s.unsynced
}

func (s *fakeSwarm) CacheRoom() int64 { return s.room }

func (s *fakeSwarm) CacheFault(time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fault
}

type fakeWatch struct {
	*fakeSwarm
	refs *atomic.Pointer[[]piece.Ref]
}

func (s *fakeSwarm) watch(refs []piece.Ref) Watch {
	w := fakeWatch{s, new(atomic.Pointer[[]piece.Ref])}
	w.refs.Store(&refs)
	return w
}

func (w fakeWatch) Change(stays func(uint64) bool, added []piece.Ref) {
	refs := slices.DeleteFunc(slices.Clone(*w.refs.Load()), func(ref piece.Ref) bool { return !stays(ref.Name.Key()) })
	w.refs.Store(new(append(refs, added...)))
}

func (fakeWatch) Spare(bool) {}

func (w fakeWatch) Whole() bool {
	return !slices.ContainsFunc(*w.refs.Load(), func(ref piece.Ref) bool { return !w.Has(ref.Name) })
}

func (fakeWatch) Close() {}

// inBubble runs test on a fake clock. Pooled zstd coders hold channels, which must not cross
// the bubble's edge; two collections empty a sync.Pool.
func inBubble(t *testing.T, test func(*testing.T)) {
	emptyPools := func() {
		runtime.GC()
		runtime.GC()
	}
	emptyPools()
	defer emptyPools()
	synctest.Test(t, test)
}
