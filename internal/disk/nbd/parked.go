package nbd

import "swarmboot/internal/disk/await"

// park leaves an idle connection to a shared thread, until a request needs the reader.
func (c *connection) park() {
	c.socket.impatient = true
	await.Park(c.socket.fd, c.serveAtOnce)
	c.socket.impatient = false
	if c.locked {
		c.sendRest()
	}
	c.flush()
}

// serveAtOnce answers a lone read whose bytes can be lent, and reports whether that left nothing for the reader to do.
func (c *connection) serveAtOnce() bool {
	header, err := c.input.Peek(requestSize)
	if err != nil || c.input.Buffered() > requestSize {
		return false
	}
	r, err := parseRequest(header)
	if err != nil || r.command != cmdRead || int(r.length) > c.session.Part() {
		return false
	}
	if code, _ := c.check(r); code != 0 {
		return false
	}
	c.current = r
	if !c.lent.TryRead(r.forDevice()) {
		return false
	}
	c.session.CountRequest()
	_, _ = c.input.Discard(requestSize) // they are buffered
	if len(c.output) > 0 {
		return false
	}
	c.locked = false
	c.sending.Unlock()
	return true
}
