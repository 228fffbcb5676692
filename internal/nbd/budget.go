package nbd

import (
	"io"

	"golang.org/x/sync/semaphore"
)

const (
	// ownBytes of requests in progress are a connection's whatever others do: 16 reads of 256 KiB.
	ownBytes    = 4 << 20
	maxRequests = 256 // in progress on one connection
)

// Budget bounds the memory of all the requests that do not fit in their connections' own allowances.
type Budget struct{ bytes *semaphore.Weighted }

// NewBudget returns a budget of at least two of the largest requests.
func NewBudget(bytes int64) *Budget {
	return &Budget{semaphore.NewWeighted(max(bytes, 2*maxPayload))}
}

// allowance is what one connection's requests may hold.
type allowance struct{ own, shared, requests *semaphore.Weighted }

func newAllowance(budget *Budget) allowance {
	return allowance{semaphore.NewWeighted(ownBytes), budget.bytes, semaphore.NewWeighted(maxRequests)}
}

// job is a request that has been given memory.
type job struct {
	request
	buffer *buffer
	from   *semaphore.Weighted
}

// admit waits until there is memory for r. Only a request that is too large for the connection's
// own allowance ever waits for other connections.
func (c *connection) admit(r request) (job, error) {
	size := 0
	switch r.command {
	case cmdRead, cmdWrite:
		size = int(r.length)
	case cmdBlockStatus:
		size = maxExtents * extentSize
	}
	err := c.requests.Acquire(c.server.ctx, 1)
	j, bytes := job{request: r, from: c.own}, int64(1)<<bufferClass(size)
	switch {
	case err != nil || c.own.TryAcquire(bytes):
	case bytes > ownBytes:
		j.from, err = c.shared, c.shared.Acquire(c.ctx, bytes)
	case c.shared.TryAcquire(bytes):
		j.from = c.shared
	default:
		err = c.own.Acquire(c.server.ctx, bytes)
	}
	if err != nil {
		return job{}, io.EOF // the client has gone, or the server is closing
	}
	j.buffer = newBuffer(size)
	return j, nil
}

func (c *connection) release(j job) {
	bytes := int64(1) << j.buffer.class
	j.buffer.release()
	j.from.Release(bytes)
	c.requests.Release(1)
}
