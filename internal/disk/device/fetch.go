package device

import (
	"context"
	"sync"
)

// OrdinaryReads in flight are what a guest is promised, each of up to a sixteenth of OwnBytes.
const OrdinaryReads = 16

const ordinaryRead = OwnBytes / OrdinaryReads

// Fetcher is a Disk that can get bytes ready with no buffer to put them in.
type Fetcher interface {
	// Fetch returns once a read of the range would need no network, or it has failed.
	Fetch(ctx context.Context, off, length int64)
}

// fetchQueue holds a connection's fetches, which start in order. The disks that are fetching have equal shares of Budget.fetches,
// and each connection can run one, so no guest's fetches wait for another's.
type fetchQueue struct {
	mu      sync.Mutex
	waiting []Request
	running int
	done    sync.WaitGroup // they end with the session's context
}

// TryReserveRead is TryReserve for a checked read. If there is no memory only because the connection's Part is less than OwnBytes,
// it has the disk fetch the range meanwhile. So a crowded host's reads wait for the network together, although they take memory in turn.
// A fetch never waits for a client, so one that has stalled holds up no other.
func (s *Session) TryReserveRead(r Request) (b *Buffer, fetching bool) {
	if r.Length > MaxPayload {
		return nil, false
	}
	b = s.TryReserve(int(r.Length))
	disk, fetches := s.config.Disk.(Fetcher)
	if b != nil || !fetches || s.Part() >= OwnBytes || !s.ahead.TryAcquire(aheadWeight(r)) {
		return b, false
	}
	s.fetches.mu.Lock()
	defer s.fetches.mu.Unlock()
	s.fetches.waiting = append(s.fetches.waiting, r)
	s.startFetches(disk)
	return nil, true
}

func aheadWeight(r Request) int64 { return max(int64(r.Length), ordinaryRead) }

// startFetches needs s.fetches.mu.
func (s *Session) startFetches(disk Fetcher) {
	q, budget := &s.fetches, s.config.Budget
	for len(q.waiting) > 0 && (q.running == 0 || s.fetching.Load() < budget.fetches/max(budget.fetchingDisks.Load(), 1)) {
		r := q.waiting[0]
		q.waiting, q.running = q.waiting[1:], q.running+1
		if s.fetching.Add(1) == 1 {
			budget.fetchingDisks.Add(1)
		}
		q.done.Go(func() { s.fetch(disk, r) })
	}
}

func (s *Session) fetch(disk Fetcher, r Request) {
	disk.Fetch(s.ctx, int64(r.Offset), int64(r.Length))
	s.ahead.Release(aheadWeight(r))
	s.fetches.mu.Lock()
	defer s.fetches.mu.Unlock()
	s.fetches.running--
	if s.fetching.Add(-1) == 0 {
		s.config.Budget.fetchingDisks.Add(-1)
	}
	s.startFetches(disk)
}
