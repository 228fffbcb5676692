package vhostuser

import (
	"errors"
	"fmt"
	"slices"

	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/internal/disk/vhostuser/virtqueue"
)

var errNeedsOneFD = errors.New("it must bring one file descriptor")

// queue is one ring, and what the front end has said of it. The connection's lock guards it.
type queue struct {
	layout     virtqueue.Layout
	kick, call eventFD
	disabled   bool            // not at first, since some front ends never enable a block device's queues
	ring       *virtqueue.Ring // nil while stopped
	position   uint16          // where the ring last stopped
	known      bool            // it has been started on this connection
	slow       int             // requests in progress
	batch      batcher
}

func (c *connection) queue(index uint32) (*queue, error) {
	if index >= maxQueues {
		return nil, fmt.Errorf("a disk may have %d queues at most", maxQueues)
	}
	return &c.queues[index], nil
}

func (c *connection) setQueueState(m, reply *protocol.Message) error {
	var state protocol.VringState
	if err := m.Decode(&state); err != nil {
		return err
	}
	q, err := c.queue(state.Index)
	if err != nil {
		return err
	}
	switch m.Kind {
	case protocol.SetVringEnable:
		q.disabled = state.Num == 0
		c.list(q)
		if q.disabled { // which is all that Cloud Hypervisor says when a guest resets the device, and takes its buffers back
			c.settle(q)
		}
	case protocol.SetVringNum:
		c.stop(q)
		q.layout.Size = int(state.Num)
	case protocol.SetVringBase:
		// After a crash, a front end can only guess this number. The ring and its record know it.
	case protocol.GetVringBase:
		c.stop(q)
		reply.Body = protocol.Encode(protocol.VringState{Index: state.Index, Num: uint32(q.position)})
	}
	return nil
}

func (c *connection) placeQueue(m *protocol.Message) error {
	var at protocol.VringAddr
	if err := m.Decode(&at); err != nil {
		return err
	}
	q, err := c.queue(at.Index)
	if err != nil {
		return err
	}
	c.stop(q)
	q.layout.Addresses = at
	return nil
}

func (c *connection) setEventFD(m *protocol.Message) error {
	var word uint64
	if err := m.Decode(&word); err != nil {
		return err
	}
	q, err := c.queue(uint32(word % protocol.NoFD))
	switch {
	case err != nil:
		return err
	case m.Kind == protocol.SetVringErr, m.Kind == protocol.SetVringCall && word&protocol.NoFD != 0:
		return nil // an error ends the connection, and a front end that polls is not hurt by signals
	case len(m.FDs) != 1:
		return errNeedsOneFD
	case m.Kind == protocol.SetVringCall:
		err = c.session.AwaitDescriptors(func() error { return q.call.set(m.FDs[0]) })
	default:
		err = c.session.AwaitDescriptors(func() error { return c.listen(q, m.FDs[0]) })
		if err == nil && q.ring == nil {
			err = c.start(q)
		}
	}
	if q.ring != nil {
		q.call.signal() // an earlier back end may have died between an answer and its interrupt
	}
	return err
}

// listen puts from in the place of a queue's kick.
func (c *connection) listen(q *queue, from int) error {
	c.stopListening(q)
	if err := q.kick.set(from); err != nil {
		return err
	}
	fd, _ := q.kick.fd()
	return c.kicks.Add(fd)
}

func (c *connection) stopListening(q *queue) {
	if fd, held := q.kick.fd(); held {
		c.kicks.Remove(fd)
	}
}

func (c *connection) start(q *queue) error {
	q.layout.EventIndex = c.features&protocol.EventIndex != 0
	ring, err := virtqueue.Start(c.memory, q.layout, c.records)
	if err != nil {
		return err
	}
	waiting, err := ring.Waiting()
	if err != nil {
		return err
	}
	if c.records == nil && !q.known && ring.Position() != 0 && waiting > 0 {
		// A guess could repeat a finished write, from a buffer that the guest has since reused.
		return errors.New("the front end reconnected with requests in flight, but has kept no record of which they are")
	}
	q.ring, q.known = ring, true
	c.list(q)
	return nil
}

// list brings c.serving up to date, and has the rings looked at: a kick may have come before anybody listened.
func (c *connection) list(q *queue) {
	c.unlist(q)
	if q.ring != nil && !q.disabled {
		c.serving = append(c.serving, q)
		c.kicks.Ring()
	}
}

func (c *connection) unlist(q *queue) {
	c.serving = slices.DeleteFunc(c.serving, func(other *queue) bool { return other == q })
}

// settle waits for the requests in progress of a queue that is not listed, and lets go of the lock meanwhile.
func (c *connection) settle(q *queue) {
	for q.slow > 0 {
		c.finished.Wait()
	}
}

func (c *connection) stop(q *queue) {
	c.unlist(q)
	c.settle(q)
	if q.ring != nil {
		q.ring, q.position = nil, q.ring.Position()
	}
}

func (c *connection) stopAll() {
	for i := range c.queues {
		c.stop(&c.queues[i])
	}
}
