package awake

import (
	"context"
	"io"
	"log/slog"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/test/must"
)

type machine struct {
	*SleepInhibitor
	held, starved atomic.Bool
	holds         atomic.Int32
	refusal       error
}

func idle(processors int) func() int { return func() int { return processors } }

func (m *machine) Close() error {
	m.held.Store(false)
	return nil
}

func (m *machine) run(ctx context.Context) {
	m.Run(ctx, func() (io.Closer, error) {
		m.holds.Add(1)
		m.held.Store(m.refusal == nil)
		return m, m.refusal
	}, m.starved.Load, slog.New(slog.DiscardHandler))
}

// after makes so many requests a second for a while, and reports whether the processors are then held.
func (m *machine) after(perSecond int, while time.Duration) bool {
	for end := time.Now().Add(while); time.Now().Before(end); time.Sleep(time.Second / time.Duration(perSecond)) {
		m.Count()
	}
	synctest.Wait()
	return m.held.Load()
}

func TestProcessorsAreHeldOnlyWhileRequestsComeFastAndTheNodeIsNotStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		m := &machine{SleepInhibitor: New(idle(fewIdle))}
		go m.run(ctx)
		for _, step := range []struct {
			what      string
			perSecond int
			starved   bool
			while     time.Duration
			held      bool
			holds     int32
		}{
			{"a trickle", 300, false, time.Minute, false, 0},
			{"a boot begins", 3000, false, period / 2, true, 1},
			{"it goes on", 3000, false, 5 * time.Second, true, 1},
			{"the node is starved", 3000, true, period + time.Millisecond, false, 1},
			{"it still is", 3000, true, time.Second, false, 1},
			{"it has recovered", 3000, false, period, true, 2},
			{"the boot has ended", 10, false, 2 * period, false, 2},
			{"the next begins", 3000, false, period / 2, true, 3},
		} {
			m.starved.Store(step.starved)
			if held := m.after(step.perSecond, step.while); held != step.held || m.holds.Load() != step.holds {
				t.Fatalf("%s: held is %v after %d holds, want %v after %d", step.what, held, m.holds.Load(), step.held, step.holds)
			}
		}
		stop()
		synctest.Wait()
		if m.held.Load() {
			t.Fatal("still held after the end")
		}
	})
}

func TestManyIdleProcessorsAreHeldOnlyForManyGuests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &machine{SleepInhibitor: New(idle(32))}
		go m.run(t.Context())
		if m.after(10_000, time.Second); m.holds.Load() != 0 {
			t.Fatal("one guest kept 32 processors awake")
		}
		if !m.after(40_000, time.Second) || m.after(10_000, time.Second) {
			t.Fatal("the limit did not come and go with the other guests")
		}
	})
}

func TestARefusalIsFinalAndBlocksNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &machine{SleepInhibitor: New(idle(1)), refusal: os.ErrPermission}
		go m.run(t.Context())
		if m.after(3000, time.Second) || m.holds.Load() != 1 {
			t.Fatalf("asked %d times, want once", m.holds.Load())
		}
	})
}

func TestTheKernelTakesTheLimit(t *testing.T) {
	limit, err := os.Open("/dev/cpu_dma_latency")
	if err != nil {
		t.Skip("needs root and processors that can sleep:", err)
	}
	defer limit.Close()
	defer must.Get(Hold()).Close()
	var micros [4]byte
	must.Get(limit.Read(micros[:]))
	if micros[0] > 2 || [3]byte(micros[1:]) != [3]byte{} {
		t.Fatalf("the limit reads % x, want at most 2 µs", micros)
	}
}

func TestLaterThreadsHaveShortTurnsToo(t *testing.T) {
	if must.Get(unix.SchedGetAttr(0, 0)).Runtime == 0 {
		t.Skip("needs Linux 6.12")
	}
	FitTurns(false)
	turns := make(chan time.Duration)
	for range 4 * runtime.GOMAXPROCS(0) {
		go func() {
			runtime.LockOSThread() // so that each needs a thread of its own
			turns <- time.Duration(must.Get(unix.SchedGetAttr(0, 0)).Runtime)
			<-t.Context().Done()
		}()
		if got := <-turns; got != turn {
			t.Fatalf("a thread's turn is %v, want %v", got, turn)
		}
	}
}

func TestAStarvedProcessHasTheUsualTurns(t *testing.T) {
	current := func() time.Duration { return time.Duration(must.Get(unix.SchedGetAttr(0, 0)).Runtime) }
	if current() == 0 {
		t.Skip("needs Linux 6.12")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, is := range []bool{false, true, false} {
		FitTurns(is)
		if got := current(); (got == turn) == is {
			t.Errorf("starved: %v, and a turn is %v", is, got)
		}
	}
}
