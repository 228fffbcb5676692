package diskpath

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/platform/lazy"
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

	opens   atomic.Int64
	changed chan struct{} // asks maintain to look again

	mu     sync.Mutex
	client *nbd.Client   // nil unless connected
	next   chan struct{} // closed when client changes
}

func connect(ctx context.Context, uri string, delay time.Duration, setPipeline func(*nbd.Pipeline)) *connection {
	c := &connection{uri: uri, delay: delay, gone: ctx.Done(), setPipeline: setPipeline, changed: make(chan struct{}, 1), next: make(chan struct{})}
	go c.maintain(ctx)
	return c
}

// countOpens returns the new count.
func (c *connection) countOpens(change int64) int64 {
	defer c.wake()
	return c.opens.Add(change)
}

func (c *connection) wake() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// maintain dials again after every break, even for a file that has been closed meanwhile: the node counts a process that it cut off
// as a user until that has come back and hung up.
func (c *connection) maintain(ctx context.Context) {
	for cutOff := false; ctx.Err() == nil; {
		if c.opens.Load() == 0 && !cutOff {
			c.await(nil)
			continue
		}
		client, err := nbd.Dial(ctx, c.uri)
		if err != nil {
			retry.Sleep(ctx, redialEvery)
			continue
		}
		pipeline, _ := nbd.DialPipeline(ctx, c.uri) // without it, the client takes every request
		c.setPipeline(pipeline)
		c.set(client)
		for c.opens.Load() > 0 && !client.Broken() && ctx.Err() == nil {
			c.await(time.After(watchEvery))
		}
		c.set(nil)
		c.setPipeline(nil)
		cutOff = client.Broken()
		client.Close()
	}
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

// do repeats a request until the node answers it. That is safe for a write, since the node finishes a closed connection's requests first.
func (c *connection) do(caller uint32, request func(*nbd.Client) error) fuse.Status {
	var deadline time.Time
	for {
		c.mu.Lock()
		client, next := c.client, c.next
		c.mu.Unlock()
		if client != nil {
			err := request(client)
			if errno, answered := errors.AsType[nbd.Errno](err); answered || err == nil {
				return fuse.Status(errno)
			}
			c.wake()
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(c.delay)
		}
		select {
		case <-next:
		case <-c.gone:
			return fuse.EIO
		case <-time.After(watchEvery):
			if time.Now().After(deadline) || isKilled(caller) {
				return fuse.EIO
			}
		}
	}
}

// pendingKill matches a thread's status if bit 8 of its pending signals is set, as the kernel does for every fatal signal.
var pendingKill = lazy.Regexp(`(?m)^SigPnd:\s*[0-9a-f]*[13579bdf][0-9a-f]{2}$`)

// isKilled reports whether a thread only waits for its answer in order to die. Other signals must not fail a request,
// as they would not on a disk.
func isKilled(thread uint32) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread)) // a request of the kernel's own has no thread
	return pendingKill().Match(status)
}
