package device

import "context"

// OrdinaryReads in flight are what a guest is promised, each of up to a sixteenth of OwnBytes.
const OrdinaryReads = 16

// Fetcher is a Disk that can get bytes ready with no buffer to put them in.
type Fetcher interface {
	// Fetch returns once a read of the range would need no network, or it has failed.
	Fetch(ctx context.Context, off, length int64)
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
	if b != nil || !fetches || s.Part() >= OwnBytes {
		return b, false
	}
	weight := max(int64(r.Length), OwnBytes/OrdinaryReads)
	var c charge
	if !c.tryAdd(taken{s.ahead, weight}, taken{s.config.Budget.ahead, weight}) {
		return nil, false
	}
	s.fetches.Go(func() {
		defer c.refund()
		disk.Fetch(s.ctx, int64(r.Offset), int64(r.Length))
	})
	return nil, true
}
