package device

import (
	"context"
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
	// MaxRequests is how many buffers one connection can hold. It is above a hypervisor's usual queue, and bounds the goroutines.
	MaxRequests = 256
)

// Budget bounds the memory of a host's requests in progress. Each of three kinds gets the same number of bytes.
// A request takes its connection's allowance and its disk's before any of the host's, so one that waits for either holds up no other disk.
type Budget struct {
	own      int64               // is divided among the disks
	oversize *semaphore.Weighted // for requests that exceed their connection's part; each disk may take its share, or one request
	shared   *semaphore.Weighted // for whoever comes first
	half     int64               // of shared
	disks    atomic.Int64        // that have a connection
}

// NewBudget returns a budget that admits a request of OwnBytes, however small it is.
func NewBudget(bytes int64) *Budget {
	own := max(bytes, OwnBytes)
	return &Budget{own: own, oversize: semaphore.NewWeighted(own), shared: semaphore.NewWeighted(bytes), half: bytes / 2}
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

// Longest is the most that Reserve takes. A front end serves a longer request in parts.
func (d *Device) Longest() int {
	room := min(max(d.config.Budget.half, OwnBytes), MaxPayload)
	return 1 << (bits.Len64(uint64(room)) - 1) // as buffers' sizes are
}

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

// Reserve waits until there is memory for a request with size bytes of payload. Only a request that is too large for the
// connection's Part ever waits for other connections. It returns io.EOF if the client has gone or the server is closing,
// and the Context has then ended.
func (s *Session) Reserve(size int) (*Buffer, error) {
	if s.requests.Acquire(s.serving, 1) != nil {
		return nil, s.giveUp()
	}
	if b := s.takeAtOnce(size); b != nil {
		return b, nil
	}
	c := charge{{s.requests, 1}}
	if err := s.await(&c, size); err != nil {
		c.refund()
		return nil, s.giveUp()
	}
	return newBuffer(size, c), nil
}

// giveUp ends the session's context, which by itself ends a moment after the server's: long enough to send the guest an error.
func (s *Session) giveUp() error {
	s.End()
	return io.EOF
}

// TryReserve is Reserve for a caller that must not wait. It returns nil if there is no memory now.
func (s *Session) TryReserve(size int) *Buffer {
	if !s.requests.TryAcquire(1) {
		return nil
	}
	b := s.takeAtOnce(size)
	if b == nil {
		s.requests.Release(1)
	}
	return b
}

func (s *Session) await(c *charge, size int) error {
	budget := s.config.Budget
	bytes, own, fits := s.weigh(size)
	if bytes > OwnBytes {
		return c[1].acquire(s.ctx, budget.shared, bytes)
	}
	if err := c[1].acquire(s.serving, s.own, own); err != nil || fits {
		return err
	}
	if err := c[2].acquire(s.serving, s.oversize, min(bytes*OwnBytes/s.share(), OwnBytes)); err != nil {
		return err
	}
	return c[3].acquire(s.serving, budget.oversize, bytes)
}

// takeAtOnce needs one of s.requests, which it charges to the buffer.
func (s *Session) takeAtOnce(size int) *Buffer {
	budget := s.config.Budget
	bytes, own, fits := s.weigh(size)
	switch {
	case fits && s.own.TryAcquire(own):
		return newBuffer(size, charge{{s.requests, 1}, {s.own, own}})
	case budget.shared.TryAcquire(bytes):
		return newBuffer(size, charge{{s.requests, 1}, {budget.shared, bytes}})
	}
	return nil
}

// weigh returns the memory that a payload takes, what that counts for in the allowance, and whether it is within the Part.
func (s *Session) weigh(size int) (bytes, own int64, fits bool) {
	bytes, part := int64(1)<<bufferClass(size), int64(s.Part())
	return bytes, min(bytes*OwnBytes/part, OwnBytes), bytes <= part
}

// charge is what a buffer has taken.
type charge [4]taken

type taken struct {
	from   *semaphore.Weighted // nil if nothing
	weight int64
}

func (t *taken) acquire(ctx context.Context, from *semaphore.Weighted, weight int64) error {
	if err := from.Acquire(ctx, weight); err != nil {
		return err
	}
	*t = taken{from, weight}
	return nil
}

func (c *charge) refund() {
	for _, t := range c {
		if t.from != nil {
			t.from.Release(t.weight)
		}
	}
}
