package device

import (
	"io"
	"math/bits"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// OwnBytes of requests in progress are a disk's whatever others do: 16 reads of 256 KiB. They are fewer if the host has
	// more disks in use than its Budget allows for. A disk's connections have equal parts of them.
	OwnBytes = 4 << 20
	// leastPart fits most requests of a boot, and a thousand connections in a quarter of the least default budget.
	leastPart = 32 << 10
	// longestPart leaves most of a disk's OwnBytes to its other requests, while one is served in parts.
	longestPart = 1 << 20
	// MaxRequests is how many buffers one connection can hold. It is above a hypervisor's usual queue, and bounds the goroutines.
	MaxRequests = 256
)

// Budget bounds the memory of a host's requests in progress. Each of three kinds gets the same number of bytes, and as many may be fetched ahead.
// No request waits for the two that disks share, since a client that takes no replies holds its buffers for as long as it likes.
type Budget struct {
	own      int64               // is divided among the disks
	oversize *semaphore.Weighted // for requests that exceed their connection's part; each disk may take its share, or one request
	shared   *semaphore.Weighted // for whoever comes first
	half     int64               // of shared
	disks    atomic.Int64        // that have a connection

	fetches       int64 // at once, for reads that have no memory yet; they are divided among fetchingDisks
	fetchingDisks atomic.Int64
}

// NewBudget returns a budget that admits a request of OwnBytes, however small it is.
func NewBudget(bytes int64) *Budget {
	own := max(bytes, OwnBytes)
	return &Budget{own: own, oversize: semaphore.NewWeighted(own), shared: semaphore.NewWeighted(bytes), half: bytes / 2,
		fetches: own / ordinaryRead}
}

// Part is how much of requests this connection can have in progress whatever others do, for now.
// A front end keeps its own buffers within the same size.
func (s *Session) Part() int {
	return int(max(s.share()/int64(max(s.Clients(), 1)), leastPart))
}

// share is the disk's part of the host's budget. Other disks' connections do not change it, however many they are.
func (d *Device) share() int64 {
	budget := d.config.Budget
	return max(min(OwnBytes, budget.own/max(budget.disks.Load(), 1)), leastPart)
}

// Longest is the most that Reserve gives.
func (d *Device) Longest() int {
	return powerOfTwoWithin(min(max(d.config.Budget.half, OwnBytes), MaxPayload))
}

// powerOfTwoWithin is the size of the largest buffer that fits in room.
func powerOfTwoWithin(room int64) int { return 1 << (bits.Len64(uint64(room)) - 1) }

// join counts a new connection.
func (d *Device) join() {
	if d.clients.Add(1) == 1 {
		d.config.Budget.disks.Add(1)
	}
}

// leave undoes join.
func (d *Device) leave() {
	if d.clients.Add(-1) == 0 {
		d.config.Budget.disks.Add(-1)
	}
}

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
	own := scaled(bufferBytes(size), int64(part))
	if s.own.Acquire(s.serving, own) != nil {
		s.requests.Release(1)
		return nil, s.giveUp()
	}
	return newBuffer(size, charge{{s.requests, 1}, {s.own, own}}), nil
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
	budget, bytes := s.config.Budget, bufferBytes(size)
	own, fits := taken{s.own, scaled(bytes, int64(part))}, bytes <= int64(part)
	c := charge{{s.requests, 1}}
	if fits && c.tryAdd(own) || c.tryAdd(taken{budget.shared, bytes}) ||
		!fits && bytes <= OwnBytes && c.tryAdd(own, taken{s.oversize, scaled(bytes, s.share())}, taken{budget.oversize, bytes}) {
		return newBuffer(size, c)
	}
	return nil
}

// scaled is what bytes count for in an allowance of OwnBytes that stands for whole. More than that takes it all.
func scaled(bytes, whole int64) int64 { return min(bytes*OwnBytes/whole, OwnBytes) }

// charge is what a buffer has taken. The first is its place among the requests.
type charge [4]taken

type taken struct {
	from   *semaphore.Weighted // nil if nothing
	weight int64
}

// tryAdd takes all that is wanted, or none of it.
func (c *charge) tryAdd(wanted ...taken) bool {
	var got charge
	for i, t := range wanted {
		if !t.from.TryAcquire(t.weight) {
			got.refund()
			return false
		}
		got[i] = t
	}
	copy(c[1:], wanted)
	return true
}

func (c *charge) refund() {
	for _, t := range c {
		if t.from != nil {
			t.from.Release(t.weight)
		}
	}
}
