package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"swarmboot/internal/base"
	"swarmboot/internal/farm"
	"swarmboot/internal/swarm"
)

const (
	slowRead = 2 * time.Second        // the promised bound on a read
	stall    = 100 * time.Millisecond // a wait this long extends a boot, even if its piece is not new
)

// readStats counts one guest's reads.
type readStats struct {
	mu           sync.Mutex
	micros       *hdrhistogram.Histogram
	slow, failed int64
	longest      time.Duration
}

func newReadStats() *readStats {
	return &readStats{micros: hdrhistogram.New(1, time.Hour.Microseconds(), 2)}
}

func (s *readStats) add(_ int, took time.Duration, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.micros.RecordValue(min(took, time.Hour).Microseconds()) // always in range
	s.longest = max(s.longest, took)
	if took > slowRead {
		s.slow++
	}
	if err != nil {
		s.failed++
	}
}

func (s *readStats) fill(out *farm.VM) {
	s.mu.Lock()
	defer s.mu.Unlock()
	out.Reads, out.SlowReads, out.FailedReads, out.ReadMax = s.micros.TotalCount(), s.slow, s.failed, s.longest
	out.ReadP50 = min(time.Duration(s.micros.ValueAtQuantile(50))*time.Microsecond, s.longest)
	out.ReadP99 = min(time.Duration(s.micros.ValueAtQuantile(99))*time.Microsecond, s.longest)
}

// meteredBase charges the reads that have to wait to one VM. Those that need not wait pass untouched.
type meteredBase struct {
	*base.Disk
	account swarm.Account
	waiting atomic.Int32
	ended   atomic.Int64 // when the latest stall ended, in Unix nanoseconds
}

func (m *meteredBase) ReadAt(ctx context.Context, p []byte, off int64) error {
	m.waiting.Add(1)
	defer m.waiting.Add(-1)
	start := time.Now()
	err := m.Disk.ReadAt(swarm.WithAccount(ctx, &m.account), p, off)
	if took := time.Since(start); took > stall {
		m.ended.Store(start.Add(took).UnixNano())
	}
	return err
}

func (m *meteredBase) lastWait() time.Time {
	if m.waiting.Load() > 0 {
		return time.Now()
	}
	return time.Unix(0, m.ended.Load())
}

// waitedWithin tells a guest that is stalled from one that has finished booting.
func (m *meteredBase) waitedWithin(span time.Duration) bool { return time.Since(m.lastWait()) < span }

func (m *meteredBase) fill(out *farm.VM) {
	out.WaitPeer = time.Duration(m.account.Peer.Load())
	out.WaitOrigin = time.Duration(m.account.Origin.Load())
	out.WaitDisk = time.Duration(m.account.Disk.Load())
}
