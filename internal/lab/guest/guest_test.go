package guest

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fake is an NBD server over memory, which a test can restart and tamper with.
type fake struct {
	device.Disk // only the methods below are used
	t           *testing.T
	socket      string
	server      *device.Server
	onRead      func(context.Context) error

	mu   sync.Mutex
	data []byte
}

func (f *fake) Size() int64                { return int64(len(f.data)) }
func (*fake) TryReadAt([]byte, int64) bool { return false }
func (*fake) Flush() error                 { return nil }

func (f *fake) ReadAt(ctx context.Context, p []byte, off int64) error {
	err := f.onRead(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	copy(p, f.data[off:])
	return err
}

func (f *fake) WriteAt(p []byte, off int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	copy(f.data[off:], p)
	return nil
}

func (f *fake) start() {
	listener, err := net.Listen("unix", f.socket)
	if err != nil {
		f.t.Fatal(err)
	}
	f.server = nbd.Serve(listener, device.New(device.Config{Disk: f}))
}

// newFake returns the fake, which has not started, a guest's view of it, and the image.
func newFake(t *testing.T) (*fake, Config, []byte) {
	dir, err := os.MkdirTemp("", "g")
	if err != nil {
		t.Fatal(err)
	}
	image := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(image)
	f := &fake{t: t, socket: filepath.Join(dir, "s"), data: bytes.Clone(image), onRead: func(context.Context) error { return nil }}
	t.Cleanup(func() {
		if f.server != nil {
			f.server.Close()
		}
		os.RemoveAll(dir)
	})
	return f, Config{Image: bytes.NewReader(image), Attach: func(context.Context) (string, error) { return nbd.URI("", f.socket), nil }}, image
}

func read(off int64) trace.Op  { return trace.Op{Kind: trace.Read, Offset: off, Length: 4096} }
func write(off int64) trace.Op { return trace.Op{Kind: trace.Write, Offset: off, Length: 4096} }

func TestOverlappingRequestsSurviveRestarts(t *testing.T) {
	for _, depth := range []int{1, 16} {
		f, config, _ := newFake(t)
		random, boot, reads := rand.New(rand.NewPCG(1, 1)), trace.Trace{}, int64(0)
		for range 3000 {
			op := trace.Op{Kind: "RRRW"[random.IntN(4)], Offset: random.Int64N(100000), Length: 1 + random.Int32N(9000)}
			if boot = append(boot, op); op.Kind == trace.Read {
				reads++
			}
		}
		stalled, seen := make(chan struct{}), 0
		f.onRead = func(ctx context.Context) error {
			f.mu.Lock()
			seen++
			stall := seen == 500 || seen == 1500
			f.mu.Unlock()
			if stall {
				stalled <- struct{}{}
				<-ctx.Done()
			}
			return nil
		}
		f.start()
		config.Depth = depth
		done := make(chan Result)
		go func() { done <- Boot(t.Context(), config, time.Now(), boot) }()
		for range 2 {
			<-stalled
			f.server.Close()
			f.start()
		}
		if r := <-done; r.Err() != nil || r.Reconnects != 2 || r.Reads.Summary().Count != reads {
			t.Errorf("depth %d: %v after %d reconnects and %d reads", depth, r.Err(), r.Reconnects, r.Reads.Summary().Count)
		}
	}
}

func TestDepthIsReached(t *testing.T) {
	f, config, _ := newFake(t)
	var arrived sync.WaitGroup
	arrived.Add(8)
	f.onRead = func(context.Context) error { arrived.Done(); arrived.Wait(); return nil }
	f.start()
	config.Depth = 8
	if err := Boot(t.Context(), config, time.Now(), slices.Repeat(trace.Trace{read(0)}, 8)).Err(); err != nil {
		t.Error(err)
	}
}

func TestAWriteLostInARestartIsWrongUnlessThePowerFailedFirst(t *testing.T) {
	for _, c := range []struct{ powerLoss, flushed, wrong bool }{{false, false, true}, {true, false, false}, {true, true, true}} {
		f, config, image := newFake(t)
		f.start()
		config.PowerLoss = c.powerLoss
		g, boot := New(config), trace.Trace{write(8192)}
		if c.flushed {
			boot = append(boot, trace.Op{Kind: trace.Flush})
		}
		g.Replay(t.Context(), time.Now(), boot)
		f.server.Close()
		copy(f.data, image)
		f.start()
		if r := g.Audit(t.Context()); !r.Finished || (r.WrongBytes > 0) != c.wrong {
			t.Errorf("%+v: %+v", c, r)
		}
		g.Close()
	}
}

func TestADiskThatIsNotTheImageIsNotWrittenTo(t *testing.T) {
	f, config, _ := newFake(t)
	f.data[100] ^= 1
	before := bytes.Clone(f.data)
	f.start()
	config.StopIfWrong = true
	r := Boot(t.Context(), config, time.Now(), trace.Trace{read(0), write(0)})
	if f.server.Close(); r.WrongBytes != 1 || !strings.Contains(r.Err().Error(), "offset 100,") || !bytes.Equal(f.data, before) {
		t.Errorf("got %v", r.Err())
	}
}

func TestFailedAndUnansweredReadsFailTheGuest(t *testing.T) {
	f, config, _ := newFake(t)
	config.Timeout = 100 * time.Millisecond
	if r := Boot(t.Context(), config, time.Now(), trace.Trace{read(0)}); r.Finished || r.Err() == nil {
		t.Errorf("with no server: %+v", r)
	}
	ctx, cancel := context.WithCancel(t.Context())
	first := make(chan error, 1)
	first <- errors.New("no source")
	f.onRead = func(ctx context.Context) error {
		select {
		case err := <-first:
			return err
		default:
			cancel()
			<-ctx.Done()
			return ctx.Err()
		}
	}
	f.start()
	config.Timeout = 0
	if r := Boot(ctx, config, time.Now(), trace.Trace{read(0), read(4096)}); r.Finished || r.FailedReads != 1 || r.Reads.Summary().Count != 2 {
		t.Errorf("with a failing server: %+v", r)
	}
}

func TestCheckingTimeIsPaidBackOutOfThinkTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		p := pacer{idleSince: start}
		for i := range 100 {
			time.Sleep(time.Duration(i%2) * 15 * time.Millisecond) // more than the think time
			p.think(t.Context(), 10*time.Millisecond)
			p.idleSince = time.Now()
		}
		if took := time.Since(start); took-p.debt != time.Second || p.debt != 5*time.Millisecond {
			t.Errorf("1 s of think time took %v, with a debt of %v", took, p.debt)
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	image, _ := synth.Spec{Size: 28 << 30, Seed: 1, Release: 1}.Build()
	m, got := newModel(image, 0), make([][]byte, 64)
	offset := func(i int) int64 { return int64(synth.Mix(uint64(i))%7e6) * synth.BlockSize }
	for i := range got {
		got[i] = make([]byte, 64<<10)
		_, _ = image.ReadAt(got[i], offset(i))
	}
	b.SetBytes(64 << 10)
	for i := 0; b.Loop(); i = (i + 1) % len(got) {
		if wrong, _, _ := m.check(got[i], offset(i)); wrong != 0 {
			b.Fatal("wrong bytes")
		}
	}
}
