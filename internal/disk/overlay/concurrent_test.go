package overlay

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestConcurrentGuestsSeeTheirWritesDuringCompaction(t *testing.T) {
	const workers, share = 8, diskSize / 8
	for name, disk := range map[string]vfs.FS{dir: crashfs.New(1), t.TempDir(): vfs.OS} {
		must.Pass(t, Create(disk, name))
		d, err := open(disk, name, image, diskSize, tiny)
		must.Pass(t, err)
		model := blankDisk()
		var all sync.WaitGroup
		for worker := range int64(workers) {
			all.Go(func() {
				random, got := rand.New(rand.NewPCG(uint64(worker), 0)), make([]byte, share)
				start := worker * share
				for i := range 200 {
					off := start + random.Int64N(share)
					p := model[off : off+random.Int64N(start+share-off)]
					var err error
					switch i % 20 {
					case 0:
						err = d.Flush()
					case 1, 11:
						clear(p)
						err = d.Zero(off, int64(len(p)))
					default:
						copy(p, noise(random.Uint64(), int64(len(p))))
						err = d.WriteAt(p, off)
					}
					if err == nil && (i%2 == 0 || !d.TryReadAt(got, start)) {
						err = d.ReadAt(t.Context(), got, start)
					}
					if err != nil || !bytes.Equal(got, model[start:start+share]) {
						t.Errorf("worker %d, step %d: wrong bytes, or %v", worker, i, err)
						return
					}
				}
			})
		}
		all.Wait()
		must.Pass(t, d.Close())
		d, err = open(disk, name, image, diskSize, tiny)
		must.Pass(t, err)
		expectContents(t, d, model)
		must.Pass(t, d.Close())
	}
}

// pauseAt makes the next operation of a kind wait. It closes reached, and waits for resume.
func pauseAt(disk *crashfs.FS, kind crashfs.Kind) (reached, resume chan struct{}, count *atomic.Int64) {
	reached, resume, count = make(chan struct{}), make(chan struct{}), new(atomic.Int64)
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind == kind && count.Add(1) == 1 {
			close(reached)
			<-resume
		}
		return nil
	})
	return reached, resume, count
}

func TestFlushesShareSyncsAndBlockNoWrite(t *testing.T) {
	disk := created(t, 1)
	d := opened(t, disk, newPolicy(0))
	defer d.Close()
	must.Pass(t, d.WriteAt([]byte{1}, 0), d.Flush())
	reached, resume, syncs := pauseAt(disk, crashfs.Sync)
	must.Pass(t, d.Flush(), d.WriteAt([]byte{1}, 0))
	var flushes errgroup.Group
	flushes.Go(d.Flush)
	<-reached
	for i := range int64(10) {
		must.Pass(t, d.WriteAt([]byte{2}, i))
		flushes.Go(d.Flush)
	}
	close(resume)
	must.Pass(t, flushes.Wait(), d.Flush())
	if syncs.Load() != 4 { // two of the log, each followed by one of the mark
		t.Fatalf("%d syncs", syncs.Load())
	}
	expectSectorsFrom(t, recovered(t, disk.Crash(), tiny), contents(t, d))
}

// The first is a guest's read whose segment goes, the second a compaction whose data is overwritten.
func TestSlowReadsOfTheLogDisturbNothing(t *testing.T) {
	for _, guestIsSlow := range []bool{true, false} {
		disk, want := created(t, 1), blankDisk()
		d := stepwise(opened(t, disk, tiny))
		write := func(off, length int64, seed uint64) {
			copy(want[off:], noise(seed, length))
			must.Pass(t, d.WriteAt(want[off:off+length], off))
		}
		write(0, 2000, 1)
		write(20000, 12000, 2)
		write(20000, 12000, 3)
		compact := func() error {
			_, err := d.compact(2)
			return err
		}
		reached, resume, _ := pauseAt(disk, crashfs.Read)
		var slow errgroup.Group
		got := bytes.Clone(want)
		if guestIsSlow {
			clear(got)
			slow.Go(func() error { return d.ReadAt(t.Context(), got, 0) })
			<-reached
			must.Pass(t, compact())
		} else {
			slow.Go(compact)
			<-reached
			write(500, 500, 4)
			copy(got, want)
		}
		close(resume)
		must.Pass(t, slow.Wait())
		if d.segments[0].start == 0 || !bytes.Equal(got, want) {
			t.Fatal("the segment stayed, or the read was wrong")
		}
		expectContents(t, d, want)
		must.Pass(t, d.Close())
	}
}

// unreachableBase reports each read, which then waits until it is cancelled.
type unreachableBase struct {
	memoryBase
	asked chan span
}

func (unreachableBase) TryReadAt([]byte, int64) bool { return false }

func (b unreachableBase) ReadAt(ctx context.Context, p []byte, off int64) error {
	b.asked <- span{off, off + int64(len(p))}
	<-ctx.Done()
	return ctx.Err()
}

func TestOnlyUncoveredRangesWaitForTheBase(t *testing.T) {
	base := unreachableBase{image, make(chan span)}
	d, err := open(created(t, 1), dir, base, diskSize, tiny)
	must.Pass(t, err)
	must.Pass(t, d.WriteAt(noise(1, 100), 10), d.Zero(110, 90), d.ReadAt(t.Context(), make([]byte, 190), 10))
	ctx, cancel := context.WithCancel(t.Context())
	var read errgroup.Group
	read.Go(func() error { return d.ReadAt(ctx, make([]byte, diskSize), 0) })
	if asked := map[span]bool{<-base.asked: true, <-base.asked: true}; !asked[span{0, 10}] || !asked[span{200, baseSize}] {
		t.Errorf("the base was asked for %v", asked)
	}
	must.Pass(t, newHistory(blankDisk()).run(d, 1, 100), d.Close())
	if cancel(); read.Wait() == nil {
		t.Fatal("the base's error was lost")
	}
}
