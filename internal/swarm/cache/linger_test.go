package cache

import (
	"bytes"
	"maps"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/slab"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// withLinger runs a test on a cache in which 48 MiB may linger, which is more than its write buffer.
func withLinger(t *testing.T, test func(r *rig, allowed *atomic.Int64)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var allowed atomic.Int64
		allowed.Store(48 << 20)
		test(openRig(t, crashfs.New(1), 256<<20, func(c *Config) { c.Linger = allowed.Load }), &allowed)
	})
}

func TestLingeringPiecesAreReadableButNotAdvertised(t *testing.T) {
	withLinger(t, func(r *rig, allowed *atomic.Int64) {
		all := r.fill(1, 160, piece.MaxPlain, Used)
		settle()
		if r.holds(all); r.Stats().Bytes != 0 || len(r.everClaimed()) != 0 || r.Congested() {
			r.t.Fatalf("%d advertised; %+v", len(r.everClaimed()), r.Stats())
		}
		allowed.Store(0)
		r.fill(2, 10, piece.MaxPlain, Used)
		settle()
		if r.holds(all); len(r.claims()) != 170 {
			r.t.Fatalf("%d advertised; %+v", len(r.claims()), r.Stats())
		}
	})
}

func TestLingeringIsBoundedInBytesAndTime(t *testing.T) {
	withLinger(t, func(r *rig, allowed *atomic.Int64) {
		all := r.fill(1, 240, piece.MaxPlain, Used)
		settle()
		if r.holds(all); r.Stats().Buffered > allowed.Load() || r.Stats().Buffered == 0 {
			r.t.Fatalf("%+v", r.Stats())
		}
		if time.Sleep(longestLinger); len(r.claims()) != len(all) {
			r.t.Fatalf("%d advertised; %+v", len(r.claims()), r.Stats())
		}
	})
}

func TestPiecesThatHaveLingeredBypassThePageCache(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := &directDisk{FS: crashfs.New(1)}
		r := openRig(t, disk, 1<<30, func(c *Config) { c.InMemory, c.Linger = nil, func() int64 { return 1 << 30 } })
		all := r.fill(1, 10, piece.MaxPlain, Share)
		time.Sleep(longestLinger + time.Second)
		if r.holds(all); disk.opened.Load() == 0 {
			t.Fatalf("nothing was written directly: %+v", r.Stats())
		}
	})
}

func TestLingeringPiecesLeaveTheHeapAndGiveTheirSlabsBack(t *testing.T) {
	withLinger(t, func(r *rig, allowed *atomic.Int64) {
		const count = 500
		all, read := newPieces(1, count), pieces{}
		r.give(all)
		settle()
		reuseBuffers()
		if taken, _ := r.config.Slabs.Bytes(); taken < count*givenSize || taken > count*givenSize+2*slab.Size {
			r.t.Fatalf("%d bytes of slabs hold %d", taken, count*givenSize)
		}
		for name := range all {
			read[name], _ = r.Get(name, nil)
		}
		allowed.Store(0)
		settle()
		if taken, _ := r.config.Slabs.Bytes(); taken != 0 {
			r.t.Fatalf("%d bytes of slabs are still taken", taken)
		}
		if r.holds(all); !maps.EqualFunc(read, all, bytes.Equal) {
			r.t.Fatal("bytes changed under their reader")
		}
	})
}

func TestParkedPiecesThatTheDiskRefusesGiveTheirSlabsBack(t *testing.T) {
	withLinger(t, func(r *rig, allowed *atomic.Int64) {
		all := r.fill(1, 160, piece.MaxPlain, Used)
		r.config.FS.(*crashfs.FS).SetHook(func(crashfs.Op) error { return syscall.EIO })
		allowed.Store(0)
		newest := r.fill(2, 160, piece.MaxPlain, Used) // pushes older ones out
		if r.hits(all) == len(all) || r.hits(newest) == 0 {
			r.t.Fatalf("%+v", r.Stats())
		}
		must.Pass(r.t, r.Close())
		if taken, _ := r.config.Slabs.Bytes(); taken != 0 {
			r.t.Fatalf("%d bytes of slabs are still taken", taken)
		}
	})
}

func TestClosingWritesWhatLingers(t *testing.T) {
	withLinger(t, func(r *rig, _ *atomic.Int64) {
		all := r.fill(1, 20, piece.MaxPlain, Used)
		must.Pass(r.t, r.Close())
		openRig(r.t, r.config.FS, r.config.Limit).holds(all)
	})
}
