package nbd

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Lender is a Disk whose bytes can go to the client straight from where they lie in memory.
type Lender interface {
	// Lend calls use with the range's bytes, if they are at hand. They may change once use returns, and use must not wait.
	// If they are lasting, though, their pages may be unmapped but are never changed, so the kernel may hold on to them.
	Lend(off, length int64, use func(parts [][]byte, lasting bool)) bool
}

// borrower is the reader's state for a read that it answers with lent bytes.
type borrower struct {
	lender Lender                             // nil if the disk is none
	use    func(parts [][]byte, lasting bool) // connection.replyWith

	current request
	began   time.Duration
	locked  bool // replyWith has taken connection.sending
	vector  []unix.Iovec
	pipe    pipe
}

// tryBorrow answers a read, if the disk lends the bytes.
func (c *connection) tryBorrow(r request) bool {
	if c.lender == nil {
		return false
	}
	c.current, c.began = r, c.now()
	if !c.lender.Lend(int64(r.offset), int64(r.length), c.use) {
		return false
	}
	if c.locked {
		c.write(c.output)
		c.output, c.locked = c.output[:0], false
		c.sending.Unlock()
	} else if len(c.output) > outputBuffer-headroom-smallRead {
		c.flush()
	}
	return true
}

// replyWith gives the kernel what it takes without waiting, and copies the rest to the output.
// So a client that has stopped reading holds no loan. Small replies are copied, to leave with those that follow.
func (c *connection) replyWith(parts [][]byte, lasting bool) {
	c.reportRead(c.current, c.began, nil)
	c.output = c.appendReadHeader(c.output, c.current)
	sent := 0
	if c.locked = (c.current.length > smallRead || !c.requestWaiting()) && c.sending.TryLock(); c.locked {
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
	if length := c.current.length; lasting && length > worthPiping && length <= pipeSize && c.pipe.ready() {
		return c.pipe.send(c.socket.fd, c.output, c.vector[1:])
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
