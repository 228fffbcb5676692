package vhostuser

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/disk/await"
	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/internal/disk/vhostuser/virtqueue"
	"swarmboot/internal/platform/retry"
)

const (
	// maxQueues is for QEMU, which asks for one for each processor of the guest unless it is told otherwise.
	maxQueues = 64
	// unblockPause is far longer than a connection takes to end, unless it is stuck.
	unblockPause = 100 * time.Millisecond
)

// connection serves one front end.
type connection struct {
	session *device.Session
	socket  *net.UnixConn
	first   *protocol.Message
	kicks   *await.Bell    // calls serveRings
	watched atomic.Bool    // a worker will look at the rings again, with no kick
	working sync.WaitGroup // the goroutines that use the rings or the disk
	drained chan struct{}  // closed once there are none

	ending sync.Once
	cause  error

	// mu guards what follows, and every access to the guest's memory. It is never held while the disk is waited for.
	// A read whose bytes are at hand is done under it, so it comes before all of the disk's locks.
	mu       sync.Mutex
	finished sync.Cond // a queue has no slow request left
	features uint64
	memory   *virtqueue.Memory
	records  *virtqueue.Records // nil if the front end keeps none
	queues   [maxQueues]queue
	serving  []*queue // those that are started and enabled
	slow     int      // requests in progress, over all queues
	crowded  bool     // a request has been left in its ring, for lack of a place among those
	fastPath
}

func newConnection(s *device.Session, socket *net.UnixConn, first *protocol.Message) (*connection, error) {
	c := &connection{session: s, socket: socket, first: first, drained: make(chan struct{}), memory: new(virtqueue.Memory)}
	if err := s.AwaitDescriptors(func() (err error) {
		c.kicks, err = await.NewBell(c.serveRings)
		return err
	}); err != nil {
		return nil, err
	}
	c.finished.L = &c.mu
	c.borrower = s.NewBorrower(c.copyLoan)
	return c, nil
}

func (c *connection) Run() error {
	defer close(c.drained)
	messages := make(chan *protocol.Message)
	c.working.Go(func() { c.receive(messages) })
	c.working.Go(func() {
		for m := range messages {
			if err := c.control(m); err != nil {
				c.end(err)
			}
		}
	})
	c.working.Go(func() { // which stands for the pool's workers
		<-c.session.Context().Done()
		c.kicks.Stop()
	})

	<-c.session.Context().Done()
	c.end(net.ErrClosed)
	c.awaitWorkers()
	return c.cause
}

// receive has a goroutine of its own, so that a hang-up is noticed while a message waits for a stalled read.
func (c *connection) receive(messages chan<- *protocol.Message) {
	defer close(messages)
	m, err := c.first, error(nil)
	for ; err == nil; m, err = nextMessage(c.session, c.socket) {
		c.handOn(m, messages)
	}
	c.end(err)
}

// handOn looks for a hang-up while an earlier message waits, since the socket is not being read.
func (c *connection) handOn(m *protocol.Message, messages chan<- *protocol.Message) {
	for {
		select {
		case messages <- m:
			return
		case <-time.After(unblockPause):
			c.broken() // which ends the wait
		}
	}
}

func nextMessage(s *device.Session, socket *net.UnixConn) (m *protocol.Message, err error) {
	err = s.AwaitDescriptors(func() (err error) {
		m, err = protocol.Receive(socket)
		return err
	})
	return m, err
}

// end drops the front end. Whatever is unfinished stays in its rings, for the next connection.
func (c *connection) end(cause error) {
	c.ending.Do(func() { c.cause = cause })
	c.session.End()
}

func (c *connection) ended() bool { return c.session.Context().Err() != nil }

// broken reports whether the connection has ended, or is about to find out that it has.
func (c *connection) broken() bool {
	if c.Presence() != device.Connected {
		c.end(net.ErrClosed)
	}
	return c.ended()
}

// awaitWorkers frees any that a front end holds up with a full eventfd.
func (c *connection) awaitWorkers() {
	ctx, done := context.WithCancel(context.Background())
	go func() {
		c.working.Wait()
		done()
	}()
	for retry.Sleep(ctx, unblockPause) {
		for i := range c.queues {
			c.queues[i].call.empty()
		}
	}
}

func (c *connection) Close() {
	for i := range c.queues {
		c.stopListening(&c.queues[i])
		c.queues[i].kick.close()
		c.queues[i].call.close()
	}
	c.kicks.Close()
	c.memory.Unmap()
	c.records.Close()
}

// Presence implements device.Connection. The socket is closed as soon as the session ends.
func (c *connection) Presence() device.Presence { return device.PresenceOf(c.socket) }
