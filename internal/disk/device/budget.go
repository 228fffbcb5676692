package device

import (
	"io"

	"golang.org/x/sync/semaphore"
)

const (
	// OwnBytes of requests in progress are a disk's whatever others do: 16 reads of 256 KiB. Its connections have equal parts.
	OwnBytes = 4 << 20
	// MaxRequests is how many buffers one connection can hold.
	MaxRequests = 256
)

// Budget bounds the memory of all the requests that do not fit in their connections' own allowances.
type Budget struct {
	bytes *semaphore.Weighted
	half  int64
}

// NewBudget returns a budget that admits any two requests, however small it is.
func NewBudget(bytes int64) *Budget { return &Budget{semaphore.NewWeighted(bytes), bytes / 2} }

// allowance is what one connection's requests may hold.
type allowance struct{ own, requests *semaphore.Weighted }

func newAllowance() allowance {
	return allowance{semaphore.NewWeighted(OwnBytes), semaphore.NewWeighted(MaxRequests)}
}

// Reserve waits until there is memory for a request with size bytes of payload. Only a request that is too large for the
// connection's own allowance ever waits for other connections. It returns io.EOF if the client has gone or the server is closing.
func (s *Session) Reserve(size int) (*Buffer, error) {
	if s.requests.Acquire(s.serving, 1) != nil {
		return nil, io.EOF
	}
	if b := s.takeAtOnce(size); b != nil {
		return b, nil
	}
	bytes, own, shared := s.weigh(size)
	ctx, from, weight := s.serving, s.own, own
	if bytes > OwnBytes {
		ctx, from, weight = s.ctx, s.config.Budget.bytes, shared
	}
	if from.Acquire(ctx, weight) != nil {
		s.requests.Release(1)
		return nil, io.EOF
	}
	return newBuffer(size, charge{s.requests, from, weight}), nil
}

func (s *Session) takeAtOnce(size int) *Buffer {
	bytes, own, shared := s.weigh(size)
	switch {
	case bytes <= OwnBytes && s.own.TryAcquire(own):
		return newBuffer(size, charge{s.requests, s.own, own})
	case s.config.Budget.bytes.TryAcquire(shared):
		return newBuffer(size, charge{s.requests, s.config.Budget.bytes, shared})
	}
	return nil
}

// weigh returns the memory that a payload takes, and what that counts for in the allowance and in the budget.
func (s *Session) weigh(size int) (bytes, own, shared int64) {
	bytes = 1 << bufferClass(size)
	return bytes, min(bytes*int64(s.Clients()), OwnBytes), min(bytes, s.config.Budget.half)
}

// charge is what a buffer has taken.
type charge struct {
	requests, from *semaphore.Weighted
	weight         int64
}

func (c charge) refund() {
	c.from.Release(c.weight)
	c.requests.Release(1)
}
