package overlay

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

// history is what a guest may find on its disk.
type history struct {
	states    [][]byte // the disk at the last flush, and after each write since
	uncertain [][]byte // the disk as each failed write since would have left it
}

func newHistory(start []byte) *history { return &history{states: [][]byte{start}} }

func (h *history) latest() []byte { return h.states[len(h.states)-1] }

// stepwise stops d's goroutine, so that the order of disk operations depends only on the seed.
func stepwise(d *Disk) *Disk {
	close(d.stop)
	d.background.Wait()
	d.stop = make(chan struct{})
	return d
}

// step does one random operation, and whatever maintenance falls due.
func (h *history) step(d *Disk, random *rand.Rand) error {
	end := d.logEnd()
	if err := h.change(d, random); err != nil || d.logEnd() == end {
		return err
	}
	return d.maintainIf(d.due)
}

// change does one random write, zeroing or flush.
func (h *history) change(d *Disk, random *rand.Rand) (err error) {
	off := random.Int64N(diskSize - 1)
	end := min(diskSize, off+1+random.Int64N([]int64{700, 700, 5000, 20000}[random.IntN(4)]))
	next := bytes.Clone(h.latest())
	switch n := random.IntN(10); {
	case n < 2:
		if err = d.Flush(); err == nil {
			h.states = [][]byte{next}
		}
		return err
	case n < 3:
		clear(next[off:end])
		err = d.Zero(off, end-off)
	default:
		copy(next[off:], noise(random.Uint64(), end-off))
		err = writeEitherWay(d, next[off:end], off)
	}
	if err != nil {
		h.uncertain = append(h.uncertain, next)
		return err
	}
	h.states = append(h.states, next)
	return nil
}

// run steps until the first error.
func (h *history) run(d *Disk, seed uint64, steps int) (err error) {
	random := rand.New(rand.NewPCG(seed, 1))
	for i := 0; i < steps && err == nil; i++ {
		err = h.step(d, random)
	}
	return err
}

func expectSectorsFrom(t *testing.T, got []byte, allowed ...[]byte) {
	t.Helper()
	for at := 0; at < len(got); at += crashfs.SectorSize {
		end := at + crashfs.SectorSize
		if !slices.ContainsFunc(allowed, func(state []byte) bool { return bytes.Equal(state[at:end], got[at:end]) }) {
			t.Fatalf("the sector at %d is none of the %d that it may be", at, len(allowed))
		}
	}
}

func (h *history) expectAfterKill(t *testing.T, got []byte) {
	t.Helper()
	expectSectorsFrom(t, got, append([][]byte{h.latest()}, h.uncertain...)...)
}

func (h *history) expectAfterCrash(t *testing.T, got []byte) {
	t.Helper()
	expectSectorsFrom(t, got, slices.Concat(h.states, h.uncertain)...)
}

// recovered opens the overlay, and checks that it then stays as it was found, under new writes
// and another power loss.
func recovered(t *testing.T, disk *crashfs.FS, p policy) []byte {
	t.Helper()
	d := stepwise(opened(t, disk, p))
	defer d.Close()
	found := contents(t, d)
	h := newHistory(found)
	must.Pass(t, h.run(d, uint64(disk.Used()), 3))
	again := opened(t, disk.Crash(), p)
	defer again.Close()
	h.expectAfterCrash(t, contents(t, again))
	return found
}

// underLimit makes writes wait for compaction.
var underLimit = policy{limit: 110 << 10, segmentSize: 4 << 10, recordSize: 4 << 10, slack: 1 << 20, pageExtents: 8, budget: crowded}

func TestCrashAtEveryStep(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed, p := range []policy{tiny, tiny, underLimit} {
		removals := 0
		created(t, uint64(seed)).CrashEach(func(disk *crashfs.FS) {
			h := newHistory(blankDisk())
			d, err := open(disk, dir, image, diskSize, p)
			if err == nil {
				err = errors.Join(h.run(stepwise(d), uint64(seed), 70), d.Close())
				removals = int(d.end - d.tally.log)
			}
			if err != nil && !errors.Is(err, crashfs.ErrPowerLost) {
				t.Fatal(err)
			}
			h.expectAfterKill(t, recovered(t, disk.Kill(), p))
			h.expectAfterCrash(t, recovered(t, disk.Crash(), p))
			h.expectAfterCrash(t, recovered(t, disk.Crash(), p))
		})
		if removals == 0 {
			t.Fatalf("workload %d never compacted", seed)
		}
	}
}

func TestCrashAtEveryStepOfRecovery(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range uint64(20) {
		disk, h := created(t, seed), newHistory(blankDisk())
		d := stepwise(opened(t, disk, tiny))
		must.Pass(t, h.run(d, seed, 20+int(seed)))
		for _, start := range []*crashfs.FS{disk.Crash(), disk.Kill()} {
			start.CrashEach(func(disk *crashfs.FS) {
				if d, err := open(disk, dir, image, diskSize, tiny); err == nil {
					defer d.Close()
				}
				h.expectAfterCrash(t, recovered(t, disk.Crash(), tiny))
				h.expectAfterCrash(t, recovered(t, disk.Kill(), tiny))
			})
		}
		must.Pass(t, d.Close())
	}
}

func TestCrashAtEveryStepOfCreate(t *testing.T) {
	t.Parallel()
	crashfs.New(1).CrashEach(func(disk *crashfs.FS) {
		err := Create(disk, dir)
		for range 20 {
			after := disk.Crash()
			if err != nil {
				must.Pass(t, Create(after, dir))
			}
			expectSectorsFrom(t, recovered(t, after, tiny), blankDisk())
			if err := Create(after, dir); !errors.Is(err, fs.ErrExist) {
				t.Fatalf("creating over a used overlay: %v", err)
			}
		}
	})
}

// After one failed operation, the overlay either goes on or refuses to flush. Reopening it, with
// the page cache intact, must not turn a failed sync into a success.
func TestErrorAtEveryStep(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	created(t, 1).FailEach(syscall.EIO, func(disk *crashfs.FS) {
		d, err := open(disk, dir, image, diskSize, tiny)
		if err != nil {
			d = opened(t, disk, tiny)
		}
		defer d.Close()
		h := newHistory(blankDisk())
		if h.run(stepwise(d), 1, 60) != nil && d.syncFailure() == nil {
			got := contents(t, d)
			h.expectAfterKill(t, got)
			h.states = append(h.states, got)
			must.Pass(t, h.run(d, 2, 10))
		}
		if d.syncFailure() != nil && (d.Flush() == nil || d.WriteAt([]byte{1}, 0) == nil) {
			t.Fatal("a failed sync was forgotten")
		}
		h.expectAfterCrash(t, recovered(t, disk.Crash(), tiny))
		h.expectAfterKill(t, recovered(t, disk.Kill(), tiny))
	})
}

// Records of one size fall where those of the torn tail were.
func TestTornTailNeverReturns(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		disk := created(t, seed)
		d := opened(t, disk, tiny)
		for i := range int64(20) {
			must.Pass(t, d.WriteAt(noise(1, 1000), i*1024))
		}
		disk = disk.Crash()
		must.Pass(t, d.Close())
		d = opened(t, disk, tiny)
		want := contents(t, d)
		copy(want[30<<10:], noise(2, 1000))
		for full := false; !full; full = seed%2 == 0 || d.end >= tiny.segmentSize {
			must.Pass(t, d.WriteAt(noise(2, 1000), 30<<10), d.Flush())
		}
		expectSectorsFrom(t, recovered(t, disk.Crash(), tiny), want)
		must.Pass(t, d.Close())
	}
}

// The process dies while compacting, and the power goes during the restart.
func TestKillThenCrashAtEveryStep(t *testing.T) {
	t.Parallel()
	killThenCrash(t, 0)
	killThenCrash(t, 100)
}

func killThenCrash(t *testing.T, bytesToMove int64) {
	start, want := created(t, 1), blankDisk()
	d := stepwise(opened(t, start, tiny))
	defer d.Close()
	must.Pass(t, d.WriteAt(want[baseSize-bytesToMove:baseSize], baseSize-bytesToMove))
	for i := range uint64(4) {
		copy(want, noise(i, 14000))
		must.Pass(t, d.WriteAt(want[:14000], 0)) // fills a segment
	}
	must.Pass(t, d.Flush())
	calm := tiny
	calm.slack = 1 << 20
	start.CrashEach(func(disk *crashfs.FS) {
		if d, err := open(disk, dir, image, diskSize, calm); err == nil {
			defer d.Close()
			_, _ = d.compact(4) // fails when the power goes
		}
		disk.Kill().CrashEach(func(disk *crashfs.FS) {
			if d, err := open(disk, dir, image, diskSize, calm); err == nil {
				defer d.Close()
			}
			for range 8 {
				d := opened(t, disk.Crash(), calm)
				expectContents(t, d, want)
				must.Pass(t, d.Close())
			}
		})
	})
}

// writeEitherWay stages about half of all writes, as a queue does.
func writeEitherWay(d *Disk, p []byte, off int64) error {
	if len(p) == 0 || p[0]%2 == 0 {
		return d.WriteAt(p, off)
	} else if err := d.StageAt(p, off); err != nil {
		return err
	}
	return d.Acknowledge()
}
