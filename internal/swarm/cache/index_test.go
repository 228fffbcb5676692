package cache

import (
	"encoding/binary"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The count is just past the point where Go's map doubles.
func TestAPieceOnDiskTakesNoMoreMemoryThanIsBudgeted(t *testing.T) {
	const count = 62_000
	before := liveHeap()
	c, err := Open(Config{Dir: t.TempDir(), Limit: 20 << 30})
	must.Pass(t, err)
	for i := range uint64(count) {
		stored := binary.LittleEndian.AppendUint64(nil, i)
		c.Put(piece.Sum(stored), stored, Used)
		for i%1000 == 0 && c.Congested() {
			time.Sleep(time.Millisecond)
		}
	}
	for len(c.Durable(count)) < count {
		time.Sleep(20 * time.Millisecond)
	}
	must.Pass(t, c.Close())
	<-c.stopped
	c.recent, c.unwritten, c.buffer, c.news = recent{}, nil, fifo{}, nil // these have bounds of their own
	took := liveHeap() - before
	if took > count*PieceCost || c.Stats().Pieces != count {
		t.Errorf("%d bytes a piece: %+v", took/count, c.Stats())
	}
	t.Logf("%d bytes a piece", took/count)
}

func TestTheNumberOfPiecesIsBoundedAlsoAfterARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		atMost := func(pieces int) func(*Config) { return func(c *Config) { c.MaxPieces = pieces } }
		r := openRig(t, disk, 1<<30, atMost(1500))
		r.fill(1, 2000, 100, Used)
		newest := r.fill(2, 100, 100, Used)
		settle()
		r.holds(newest)
		if got := r.Stats().Pieces; got > 1500 || got < 1350 || r.Room() > r.Stats().Bytes*10/9 {
			t.Errorf("%d pieces, and room for %d bytes", got, r.Room())
		}
		must.Pass(t, r.Close())
		if got := openRig(t, disk, 1<<30, atMost(300)).Stats().Pieces; got > 300 || got < 200 {
			t.Errorf("%d pieces after a restart with less memory", got)
		}
	})
}
