package await

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/goruntime"
	"swarmboot/test/must"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// withAndWithoutSpareThreads runs a test with workers that only look into the epoll set, and with ones that wait there.
func withAndWithoutSpareThreads(t *testing.T, test func(t *testing.T)) {
	t.Setenv("GOMAXPROCS", "")
	use := func(threads int) {
		runtime.GOMAXPROCS(threads)
		goruntime.NewProcessors(threads).SetDisks(threads / 2)
	}
	defer use(runtime.GOMAXPROCS(0))
	for name, threads := range map[string]int{"without": 1, "with": 4} {
		use(threads)
		t.Run(name, test)
	}
}

// readable returns a source that always has input.
func readable(t *testing.T, handle func(*Worker, uint32)) *Source {
	s := must.Get(NewSource(must.Get(unix.Eventfd(1, unix.EFD_CLOEXEC)), handle))
	t.Cleanup(s.Close)
	return s
}

func TestBlockedHandlersHoldUpNoOtherSource(t *testing.T) {
	withAndWithoutSpareThreads(t, func(t *testing.T) {
		release := make(chan struct{})
		defer close(release)
		for _, leaves := range []bool{true, false} {
			var started sync.WaitGroup
			for range 8 {
				started.Add(1)
				readable(t, func(w *Worker, _ uint32) {
					if leaves {
						w.Leave()
					}
					started.Done()
					<-release
				}).Arm(unix.EPOLLIN)
			}
			started.Wait()
		}
	})
}

func TestAHandlerOwnsItsSourceUntilItArmsIt(t *testing.T) {
	withAndWithoutSpareThreads(t, func(t *testing.T) {
		var finished sync.WaitGroup
		for range 8 {
			var source *Source
			var owned atomic.Bool
			calls := 0 // The race detector checks that handlers are ordered.
			finished.Add(1)
			source = readable(t, func(w *Worker, _ uint32) {
				if owned.Swap(true) {
					t.Error("two handlers own one source")
				}
				calls++
				if calls%3 == 0 {
					w.Leave()
					runtime.Gosched()
				}
				owned.Store(false)
				if calls == 500 {
					finished.Done()
				} else {
					source.Arm(unix.EPOLLIN)
				}
			})
			source.Arm(unix.EPOLLIN)
		}
		finished.Wait()
	})
}

func TestABellHearsEverySignalOfItsEventfds(t *testing.T) {
	withAndWithoutSpareThreads(t, func(t *testing.T) {
		rung := make(chan struct{})
		bell := must.Get(NewBell(func(*Worker) { rung <- struct{}{} }))
		defer bell.Close()
		fd := must.Get(unix.Eventfd(0, unix.EFD_CLOEXEC))
		defer unix.Close(fd)
		must.Pass(t, bell.Add(fd))
		defer bell.Remove(fd)
		for range 100 {
			must.Get(unix.Write(fd, []byte{1, 7: 0}))
			<-rung
			bell.Ring()
			<-rung
		}
	})
}

func TestCloseOutlastsEveryHandler(t *testing.T) {
	withAndWithoutSpareThreads(t, func(t *testing.T) {
		for range 20 {
			var source *Source
			var closed atomic.Bool
			running := make(chan struct{})
			begin := sync.OnceFunc(func() { close(running) })
			source = must.Get(NewSource(must.Get(unix.Eventfd(1, unix.EFD_CLOEXEC)), func(*Worker, uint32) {
				begin()
				runtime.Gosched()
				if closed.Load() {
					t.Error("a handler ran after Close")
					return
				}
				source.Arm(unix.EPOLLIN)
			}))
			source.Arm(unix.EPOLLIN)
			<-running
			source.Close()
			closed.Store(true)
		}
	})
}
