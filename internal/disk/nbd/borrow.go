package nbd

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/device"
)

// borrower is the reader's state for a read that it answers with lent bytes.
type borrower struct {
	lent *device.Borrower // calls connection.replyWith

	current request
	locked  bool // replyWith has taken connection.sending
	vector  []unix.Iovec
	pipe    pipe
}

// tryBorrow answers a read, if the disk lends the bytes.
func (c *connection) tryBorrow(r request) bool {
	c.current = r
	if int(r.length) > c.session.Part() || !c.lent.TryRead(r.forDevice()) {
		return false
	}
	if c.locked {
		if len(c.output) > 0 {
			c.socket.reader.Leave()
			c.write(c.output)
		}
		c.output, c.locked = c.output[:0], false
		c.sending.Unlock()
	} else if len(c.output) > c.outputLimit()-smallRead {
		c.flush()
	}
	return true
}

// replyWith gives the kernel what it takes without waiting, and copies the rest to the output.
// So a client that has stopped reading holds no loan. Small replies are copied, to leave with those that follow.
func (c *connection) replyWith(parts [][]byte, lasting bool) {
	c.output = c.appendReadHeader(c.output, c.current)
	sent := 0
	c.locked = (c.current.length > smallRead || !c.requestWaiting()) && c.sending.TryLock()
	if c.locked {
		sent = c.trySend(parts, lasting)
	}
	skip := min(sent, len(c.output))
	c.output, sent = append(c.output[:0], c.output[skip:]...), sent-skip
	for _, part := range parts {
		skip = min(sent, len(part))
		c.output, sent = append(c.output, part[skip:]...), sent-skip
	}
}

// trySend returns how much of the output and then the parts the socket took. The next write meets any error again.
func (c *connection) trySend(parts [][]byte, lasting bool) int {
	c.vector = append(c.vector[:0], vectorOf(c.output))
	for _, part := range parts {
		c.vector = append(c.vector, vectorOf(part))
	}
	defer clear(c.vector)
	if onlyHeader := len(c.output) <= device.Headroom; onlyHeader && lasting && c.current.length <= pipeSize && c.pipe.ready() {
		if header := c.pipe.keep(c.output); header != nil {
			c.vector[0] = vectorOf(header)
			return c.pipe.send(c.socket.fd, c.vector)
		}
	}
	message := unix.Msghdr{Iov: &c.vector[0]}
	message.SetIovlen(len(c.vector))
	return count(unix.RawSyscall(unix.SYS_SENDMSG, uintptr(c.socket.fd), uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL))
}

func vectorOf(bytes []byte) unix.Iovec {
	vector := unix.Iovec{Base: unsafe.SliceData(bytes)}
	vector.SetLen(len(bytes))
	return vector
}
