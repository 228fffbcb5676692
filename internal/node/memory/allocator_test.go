package memory

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/platform/slab"
)

func allocatorWith(budget Budget, now usage) *Allocator {
	a := NewAllocator(budget)
	a.measure = func() usage { return now }
	return a
}

func take(a *Allocator, bytes int64) {
	for range bytes / slab.Size {
		a.Slabs.Take()
	}
}

func TestDecodedPiecesGetWhatIsLeft(t *testing.T) {
	for _, c := range []struct{ held, unwritten, runtime, spare, want int64 }{
		{0, 0, 100 * mib, 50 * gib, gib - 100*mib - reserved},
		{800 * mib, 0, 600 * mib, 50 * gib, gib - 600*mib - reserved},
		{800 * mib, 200 * mib, 100 * mib, 50 * gib, gib - 300*mib - reserved},
		{800 * mib, 0, 100 * mib, -300 * mib, 500 * mib},
		{800 * mib, 0, 100 * mib, -2 * gib, leastDecoded},
	} {
		a := allocatorWith(gib, usage{runtime: c.runtime, machine: 64 * gib, available: 4*gib + c.spare})
		take(a, c.held+c.unwritten)
		if got := a.Decoded(c.held); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
	if now := measure(nil); now.runtime <= 0 || now.available > now.machine {
		t.Errorf("%+v", now)
	}
}

type fakeSet struct {
	inUse  atomic.Bool
	heeded atomic.Int32
}

func (s *fakeSet) InUse() bool { return s.inUse.Load() }
func (s *fakeSet) HeedLimit()  { s.heeded.Add(1) }

func TestDecodedPiecesMakeWayAsUnwrittenOnesArrive(t *testing.T) {
	a, set := allocatorWith(gib, usage{machine: 64 * gib, available: 60 * gib}), new(fakeSet)
	a.Decoded(0)
	if got := a.Unwritten(set); got != 0 {
		t.Errorf("%d bytes may linger while no guest reads", got)
	}
	set.inUse.Store(true)
	if got := a.Unwritten(set); got < gib/5 || got > gib/3 || set.heeded.Load() != 0 {
		t.Errorf("%d bytes may linger", got)
	}
	take(a, 20*mib)
	a.Unwritten(set)
	if set.heeded.Load() != 1 {
		t.Error("the set was not told")
	}
}

// machine has allocators that see each other's ready slabs as memory in use.
type machine struct {
	allocators []*Allocator
	others     atomic.Int64 // bytes that other programs use
	contended  atomic.Bool
	set        fakeSet
}

func withMachine(t *testing.T, size int64, nodes int, budget Budget, test func(m *machine)) {
	synctest.Test(t, func(t *testing.T) {
		m := new(machine)
		for range nodes {
			a := NewAllocator(budget)
			a.contended = m.contended.Load
			a.measure = func() usage { return usage{machine: size, available: size - m.others.Load() - m.ready()} }
			m.allocators = append(m.allocators, a)
		}
		ctx, stop := context.WithCancel(t.Context())
		for _, a := range m.allocators {
			go a.Run(ctx, &m.set)
			time.Sleep(time.Millisecond)
		}
		test(m)
		stop()
		if got := m.settled(); got != 0 {
			t.Errorf("%d bytes are ready after the end", got)
		}
	})
}

func (m *machine) ready() (total int64) {
	for _, a := range m.allocators {
		_, ready := a.Slabs.Bytes()
		total += ready
	}
	return total
}

func (m *machine) settled() int64 {
	time.Sleep(3 * time.Second)
	synctest.Wait()
	return m.ready()
}

func TestOnlyAnIdleHostMakesMemoryReadyAndWithinItsBudget(t *testing.T) {
	withMachine(t, 16*gib, 1, Least, func(m *machine) {
		expect := func(when string, want int64) {
			t.Helper()
			if got := m.settled(); got != want {
				t.Errorf("%s, %d bytes are ready, want %d", when, got, want)
			}
		}
		a := m.allocators[0]
		expect("with no image", 0)
		m.set.inUse.Store(true)
		a.ExpectImage(10 * mib)
		expect("while guests read", 0)
		m.contended.Store(true)
		m.set.inUse.Store(false)
		expect("with no processor to spare", 0)
		m.contended.Store(false)
		expect("for a small image", 10*mib)
		a.ExpectImage(30 * gib)
		expect("for a large image", 80*mib)
		take(a, 60*mib)
		expect("beside slabs in use", 20*mib)
	})
}

func TestManyIdleNodesLeaveHalfOfTheirMachineAndGiveWay(t *testing.T) {
	const size = 256 * mib
	withMachine(t, size, 400, 4*gib, func(m *machine) {
		for _, a := range m.allocators {
			a.ExpectImage(30 * gib)
		}
		ready := m.settled()
		if ready < size/4 || ready > size/2+slabsPerLook*slab.Size {
			t.Errorf("%d bytes are ready", ready)
		}
		m.others.Store(size / 8)
		if got := m.settled(); got != ready {
			t.Errorf("with memory to spare, the ready bytes went from %d to %d", ready, got)
		}
		m.others.Store(size * 7 / 8)
		if got := m.settled(); got != 0 {
			t.Errorf("%d bytes are ready under pressure", got)
		}
	})
}
