package diskfile

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/platform/retry"
)

const redialEvery = 50 * time.Millisecond

// connection keeps a file connected to the node for as long as the file is open.
type connection struct {
	uri   string
	delay time.Duration // for which a request waits for the node
	gone  <-chan struct{}
	// setPipeline is given a second connection that lasts no longer than the client, and then nil.
	setPipeline func(*nbd.Pipeline)

	waiting *waiting
	cutOff  atomic.Bool // the node has dropped it, and it has not hung up since
	opens   atomic.Int64
	changed chan struct{} // asks maintain to look again

	connected sync.Mutex  // held by maintain from when it has a client until that has hung up
	last      *nbd.Client // keeps the garbage collector from closing it; see leave

	mu     sync.Mutex
	client *nbd.Client   // nil unless connected
	next   chan struct{} // closed when client changes
}

func newConnection(ctx context.Context, f File, setPipeline func(*nbd.Pipeline)) *connection {
	return &connection{
		uri: nbd.URI("", f.Socket), delay: time.Duration(f.DelaySeconds) * time.Second, gone: ctx.Done(), setPipeline: setPipeline,
		waiting: newWaiting(), changed: make(chan struct{}, 1), next: make(chan struct{}),
	}
}

func (c *connection) isOpen() bool   { return c.opens.Load() > 0 }
func (c *connection) isCutOff() bool { return c.cutOff.Load() }

func (c *connection) isDialling() bool {
	client, _ := c.current()
	return client == nil && (c.isOpen() || c.isCutOff())
}

func (c *connection) countOpens(change int64) {
	c.opens.Add(change)
	c.wake()
}

func (c *connection) wake() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// maintain dials again after every break, even for a file that has been closed meanwhile: the node counts a process that it cut off
// as a user until that has come back and hung up.
//
// The node knows nothing of a killed server's successor until that has connected, and may meanwhile serve the disk without writes
// that the guest counts on. Nor does it know how old that guest is.
// So a file that is open from the start needs a check, which ends ctx in doubt. Each new client is used only after prepare.
func (c *connection) maintain(ctx context.Context, takenOver bool, check, prepare func()) {
	for ctx.Err() == nil {
		if !c.isOpen() && !c.isCutOff() && !takenOver { // the node must hear that an open file has not stayed without a server
			c.await(nil)
			continue
		}
		client, err := nbd.Dial(ctx, c.uri)
		if err != nil {
			retry.Sleep(ctx, redialEvery)
			continue
		}
		if takenOver {
			check()
		}
		if ctx.Err() != nil {
			c.leave(client)
			return
		}
		if takenOver && client.Broken() { // the check may have met a later run of the node, which had no disk to judge by
			c.cutOff.Store(true)
			client.Close()
			continue
		}
		takenOver = false
		prepare()
		pipeline, _ := nbd.DialPipeline(ctx, c.uri) // without it, the client takes every request
		c.connected.Lock()
		c.setPipeline(pipeline)
		c.set(client)
		for !client.Broken() && ctx.Err() == nil {
			withdrawn := c.withdrawIfClosed()
			if withdrawn {
				break
			}
			c.await(time.After(watchEvery))
		}
		c.set(nil)
		c.setPipeline(nil)
		c.cutOff.Store(client.Broken())
		if ctx.Err() != nil {
			c.leave(client)
		} else {
			client.Close()
		}
		c.connected.Unlock()
	}
}

// leave is for a server that is ending. A hang-up would tell the node that the file has been closed, so an open file's client ends
// only with the process.
func (c *connection) leave(client *nbd.Client) {
	if c.isOpen() {
		c.last = client
	} else {
		client.Close()
	}
}

// hangUp is for a file that gets no more requests, and whose last release may so never come. A server that ends without it has failed a guest.
func (c *connection) hangUp() {
	c.opens.Store(0)
	c.wake()
	c.connected.Lock()
	defer c.connected.Unlock()
}

// awaitSignOff follows hangUp. It returns once a node that had dropped the connection has seen it come back and end, or ctx has ended.
func (c *connection) awaitSignOff(ctx context.Context) {
	for c.isCutOff() {
		if !retry.Sleep(ctx, redialEvery) {
			return
		}
	}
	c.hangUp() // which waits for the goodbye
}

// withdrawIfClosed is one step, so that no open returns on the strength of a client that is about to hang up.
func (c *connection) withdrawIfClosed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isOpen() {
		c.client = nil
	}
	return c.client == nil
}

func (c *connection) await(timeout <-chan time.Time) {
	select {
	case <-c.changed:
	case <-c.gone:
	case <-timeout:
	}
}

func (c *connection) set(client *nbd.Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.next)
	c.client, c.next = client, make(chan struct{})
}

func (c *connection) current() (_ *nbd.Client, changed <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.client, c.next
}

// do repeats a request until the node answers it. That is safe for a write, since the node finishes a closed connection's requests first.
func (c *connection) do(id uint64, request func(*nbd.Client) error) fuse.Status {
	var deadline time.Time
	for {
		client, next := c.current()
		abandoned, held := c.waiting.state(id)
		if abandoned {
			return fuse.EIO
		}
		if client != nil && !held {
			err := request(client)
			if errno, answered := errors.AsType[nbd.Errno](err); answered || err == nil {
				return fuse.Status(errno)
			}
			c.wake()
		}
		if deadline.IsZero() || held {
			deadline = time.Now().Add(c.delay)
		}
		select {
		case <-next:
		case <-c.gone:
			return fuse.EIO
		case <-time.After(watchEvery):
			if time.Now().After(deadline) {
				return fuse.EIO
			}
		}
	}
}
