package vhostuser

import (
	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/vhostuser/protocol"
)

// outcome is what came of a request that may block.
type outcome struct {
	ok     bool
	buffer *device.Buffer // of its last part; may be nil
}

// perform may block, and so does not hold the lock. A driver may send a read or write of any length, so it takes a long one in parts.
func (c *connection) perform(r *request) outcome {
	if code, _ := c.session.Check(r.Request); code != 0 {
		return outcome{}
	}
	if r.Op != device.Read && r.Op != device.Write {
		return outcome{ok: !c.ended() && c.session.Do(r.Request, nil) == nil}
	}
	for {
		o := c.performPart(r)
		if !o.ok || r.Length-r.done == uint64(len(o.buffer.Payload())) {
			return o
		}
		if r.Op == device.Read {
			c.locked(func() error { return c.memory.Scatter(&r.chain.Writable, r.done, o.buffer.Payload()) })
		}
		r.done += uint64(len(o.buffer.Payload()))
		o.buffer.Release()
	}
}

// performPart shows the disk only a private copy of the bytes, in one piece:
// a guest that changes its buffers cannot spoil a checksum, and a read in many segments has one deadline.
func (c *connection) performPart(r *request) outcome {
	buffer, err := c.session.Reserve(int(min(r.Length-r.done, uint64(c.session.Longest()))))
	if err != nil {
		return outcome{}
	}
	part := r.Request
	part.Offset, part.Length = r.Offset+r.done, uint64(len(buffer.Payload()))
	if r.Op == device.Write {
		c.locked(func() error { return c.memory.Gather(buffer.Payload(), &r.chain.Readable, protocol.HeaderSize+r.done) })
	}
	// The payload may be incomplete if the connection has ended.
	return outcome{!c.ended() && c.session.Do(part, buffer.Payload()) == nil, buffer}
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
	if c.crowded {
		c.crowded = false
		c.kicks.Ring()
	}
	c.slow--
	r.queue.slow--
	if r.queue.slow == 0 {
		c.finished.Broadcast()
	}
}
