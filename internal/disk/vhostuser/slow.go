package vhostuser

import (
	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/vhostuser/protocol"
)

// outcome is what came of a request that may block.
type outcome struct {
	ok     bool
	buffer *device.Buffer // may be nil
}

// perform may block, and so does not hold the lock. The disk sees only a private copy of the request's bytes, in one piece:
// a guest that changes its buffers cannot spoil a checksum, and a read in many segments has one deadline.
func (c *connection) perform(r *request) (o outcome) {
	if code, _ := c.session.Check(r.Request); code != 0 {
		return o
	}
	var payload []byte
	if r.Op == device.Read || r.Op == device.Write {
		var err error
		o.buffer, err = c.session.Reserve(int(r.Length))
		if err != nil {
			return o
		}
		payload = o.buffer.Payload()
	}
	if r.Op == device.Write {
		c.locked(func() error { return c.memory.Gather(payload, &r.chain.Readable, protocol.HeaderSize) })
	}
	// The payload may be incomplete if the connection has ended.
	o.ok = !c.ended() && c.session.Do(r.Request, payload) == nil
	return o
}

// finish answers a slow request, unless the connection has ended.
func (c *connection) finish(r *request, o outcome) {
	c.locked(func() (err error) {
		switch {
		case !o.ok:
			err = c.answer(r, protocol.StatusError)
		case r.Op == device.Read:
			err = c.answer(r, protocol.StatusOK, o.buffer.Payload())
		default:
			err = c.answer(r, protocol.StatusOK)
		}
		if err != nil {
			return err
		}
		return r.queue.interrupt()
	})
	if o.buffer != nil {
		o.buffer.Release()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.slow == maxSlow {
		c.kicks.poke()
	}
	c.slow--
	r.queue.slow--
	if r.queue.slow == 0 {
		c.finished.Broadcast()
	}
}
