package device

import (
	"io"
	"math/bits"

	"golang.org/x/sync/semaphore"
)

const (
	// OwnBytes of requests in progress are a disk's whatever others do: 16 reads of 256 KiB.
	// A disk's connections have equal parts of them.
	OwnBytes = 4 << 20
	// longestPart leaves most of a disk's OwnBytes to its other requests, while one is served in parts.
	longestPart = 1 << 20
	// MaxRequests is how many buffers one connection can hold. It is above a hypervisor's usual queue, and bounds the goroutines.
	MaxRequests = 256
)

// Budget is the memory that a host's requests may take beyond their disks' OwnBytes, for whoever comes first.
// No request waits for it, since a client that takes no replies holds its buffers for as long as it likes.
type Budget struct {
	shared *semaphore.Weighted
	half   int64
}

// NewBudget returns a budget of so many bytes.
func NewBudget(bytes int64) *Budget {
	return &Budget{shared: semaphore.NewWeighted(bytes), half: bytes / 2}
}

// Part is how much of requests this connection can have in progress whatever others do, for now.
// A front end keeps its own buffers within the same size.
func (s *Session) Part() int { return OwnBytes / max(s.Clients(), 1) }

// Longest is the most that Reserve gives.
func (d *Device) Longest() int {
	return powerOfTwoWithin(min(max(d.config.Budget.half, OwnBytes), MaxPayload))
}

// powerOfTwoWithin is the size of the largest buffer that fits in room.
func powerOfTwoWithin(room int64) int { return 1 << (bits.Len64(uint64(room)) - 1) }

// allowance is what one connection's requests may hold.
type allowance struct{ own, requests *semaphore.Weighted }

func newAllowance() allowance {
	return allowance{semaphore.NewWeighted(OwnBytes), semaphore.NewWeighted(MaxRequests)}
}

// Reserve returns memory for a request with size bytes of payload, and waits only for the connection's own requests.
// If size is over the Part and the host cannot spare that much now, the buffer is shorter, and a front end serves the request in parts.
// It returns io.EOF if the client has gone or the server is closing, and the Context has then ended.
func (s *Session) Reserve(size int) (*Buffer, error) {
	if s.requests.Acquire(s.serving, 1) != nil {
		return nil, s.giveUp()
	}
	part := s.Part()
	if b := s.takeAtOnce(size, part); b != nil {
		return b, nil
	}
	if bufferBytes(size) > int64(part) {
		size = min(powerOfTwoWithin(int64(part)), longestPart)
	}
	own := ownWeight(bufferBytes(size), part)
	if s.own.Acquire(s.serving, own) != nil {
		s.requests.Release(1)
		return nil, s.giveUp()
	}
	return newBuffer(size, charge{s.requests, s.own, own}), nil
}

// giveUp ends the session's context, which by itself ends a moment after the server's: long enough to send the guest an error.
func (s *Session) giveUp() error {
	s.End()
	return io.EOF
}

// TryReserve is Reserve for a caller that must not wait. It returns nil if there is no memory for the whole payload now.
func (s *Session) TryReserve(size int) *Buffer {
	if !s.requests.TryAcquire(1) {
		return nil
	}
	b := s.takeAtOnce(size, s.Part())
	if b == nil {
		s.requests.Release(1)
	}
	return b
}

// takeAtOnce needs one of s.requests, which it charges to the buffer.
func (s *Session) takeAtOnce(size, part int) *Buffer {
	if size > s.Longest() {
		return nil
	}
	shared, bytes := s.config.Budget.shared, bufferBytes(size)
	if own := ownWeight(bytes, part); own <= OwnBytes && s.own.TryAcquire(own) {
		return newBuffer(size, charge{s.requests, s.own, own})
	}
	if shared.TryAcquire(bytes) {
		return newBuffer(size, charge{s.requests, shared, bytes})
	}
	return nil
}

// ownWeight scales bytes so that a connection's allowance, whose size is fixed at OwnBytes, stands for its present part.
func ownWeight(bytes int64, part int) int64 { return bytes * OwnBytes / int64(part) }

// charge is what a buffer has taken: one of requests, and weight of memory.
type charge struct {
	requests, memory *semaphore.Weighted
	weight           int64
}

func (c charge) refund() {
	c.requests.Release(1)
	c.memory.Release(c.weight)
}
