package nbd

import (
	"io"

	"golang.org/x/sync/semaphore"
)

const (
	// ownBytes of requests in progress are a disk's whatever others do: 16 reads of 256 KiB. Its connections have equal parts.
	ownBytes    = 4 << 20
	maxRequests = 256 // in progress on one connection
)

// Budget bounds the memory of all the requests that do not fit in their connections' own allowances.
type Budget struct {
	bytes *semaphore.Weighted
	half  int64
}

// NewBudget returns a budget that admits any two requests, however small it is.
func NewBudget(bytes int64) *Budget { return &Budget{semaphore.NewWeighted(bytes), bytes / 2} }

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
	weight int64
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
	bytes := int64(1) << bufferClass(size)
	own, shared := min(bytes*int64(c.server.Clients()), ownBytes), min(bytes, c.server.export.Budget.half)
	j := job{request: r, from: c.own, weight: own}
	switch {
	case err != nil:
	case bytes > ownBytes:
		j.from, j.weight, err = c.shared, shared, c.shared.Acquire(c.ctx, shared)
	case c.own.TryAcquire(own):
	case c.shared.TryAcquire(shared):
		j.from, j.weight = c.shared, shared
	default:
		err = c.own.Acquire(c.server.ctx, own)
	}
	if err != nil {
		return job{}, io.EOF // the client has gone, or the server is closing
	}
	j.buffer = newBuffer(size)
	return j, nil
}

func (c *connection) release(j job) {
	j.buffer.release()
	j.from.Release(j.weight)
	c.requests.Release(1)
}
