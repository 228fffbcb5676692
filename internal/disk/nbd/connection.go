package nbd

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"

	"swarmboot/internal/disk/await"
	"swarmboot/internal/disk/device"
)

const (
	// The buffers are smaller if the session's Part is.
	inputBuffer  = 64 << 10  // brings a small write and its header in one system call
	outputBuffer = 256 << 10 // 16 small reads, as many as QEMU keeps in flight
	smallRead    = 16 << 10  // cheaper to answer than to hand to another core
)

// connection serves one client after the handshake.
//
// Whenever input arrives, a worker of package await becomes the reader. It answers at once what cannot block. A request that may block goes to
// a new goroutine, or to the queue of writes, if others are waiting behind it. If none is, the worker stops being the reader and serves it itself.
type connection struct {
	terms
	session *device.Session
	peer    io.Closer // was used for the handshake
	socket  *socket

	input  *bufio.Reader // the reader's
	output []byte        // the reader's: replies that leave together before it next waits
	ended  chan error    // the last reader says why it stopped

	batched []byte // the replies to a batch of queued writes

	borrower                // the reader's
	working  sync.WaitGroup // requests in progress; only the reader raises it from zero
	changing sync.WaitGroup // those of them that may change the disk, until they have
	helpers  sync.WaitGroup // goroutines that end with the session
	// sending is held for whole replies, and while a client that has stopped reading is waited for.
	// So it is only tried, and never waited for, during a loan.
	sending sync.Mutex
}

func newConnection(s *device.Session, peer io.Closer, socket *socket, agreed terms) *connection {
	c := &connection{
		terms: agreed, session: s, peer: peer, socket: socket,
		input: bufio.NewReaderSize(socket, min(inputBuffer, s.Part()/4)+requestSize),
		ended: make(chan error, 1),
	}
	c.lent = s.NewBorrower(c.replyWith)
	return c
}

func (c *connection) Run() error {
	_ = c.peer.Close() // in favour of the socket
	// Ending the session frees stalled reads, so that a reader finds the input's end.
	c.socket.start(c.read, c.session.End)
	c.helpers.Go(func() {
		<-c.session.Context().Done()
		c.socket.hangUp()
	})
	err := <-c.ended
	if err != nil { // after a goodbye, though, the client still gets its replies
		c.session.End()
	}
	c.changing.Wait()
	c.session.DoneWriting()
	c.working.Wait()
	return err
}

func (c *connection) Close() {
	c.helpers.Wait()
	c.socket.release()
	c.pipe.close()
	c.pipe.dropHeaders()
}

// read serves the requests that have arrived.
func (c *connection) read() {
	for {
		r, err := c.nextRequest()
		if err == nil && r.command != cmdDisconnect {
			var relieved bool
			relieved, err = c.dispatch(r)
			if relieved {
				return
			}
		}
		if err != nil || r.command == cmdDisconnect {
			c.flush()
			c.ended <- err
			return
		}
		if c.input.Buffered() == 0 {
			c.flush()
			c.socket.awaitInput()
			return
		}
	}
}

func (c *connection) nextRequest() (request, error) {
	if !c.requestWaiting() {
		c.flush()
	}
	header, err := c.input.Peek(requestSize)
	if err != nil {
		return request{}, err
	}
	_, _ = c.input.Discard(requestSize) // they are buffered
	return parseRequest(header)
}

func (c *connection) requestWaiting() bool { return c.input.Buffered() >= requestSize }

func (c *connection) dispatch(r request) (relieved bool, err error) {
	c.session.CountRequest()
	worker := c.socket.reader
	if r.command != cmdRead {
		worker.Leave()
	}
	if code, why := c.check(r); code != 0 {
		return false, c.refuse(r, code, why)
	}
	if r.command == cmdRead && (c.tryBorrow(r) || (r.length <= smallRead || !c.requestWaiting()) && c.tryRead(r)) {
		return false, nil
	}
	c.flush()
	worker.Leave()
	j, err := c.admit(r)
	if err != nil {
		return false, err
	}
	if r.command == cmdWrite {
		if j.isLong() {
			reply, err := c.writeInParts(j)
			c.finish(j, reply)
			return false, err
		}
		if _, err := io.ReadFull(c.input, j.buffer.Payload()); err != nil {
			c.finish(j, nil)
			return false, err
		}
	}
	if r.changes() {
		c.changing.Add(1)
	}
	if r.forDevice().Queueable() && (c.input.Buffered() > 0 || c.session.HasQueuedWrites()) {
		c.queue(j)
		return false, nil
	} else if c.input.Buffered() > 0 {
		c.start(j)
		return false, nil
	}
	c.working.Add(1)
	defer c.working.Done()
	c.socket.awaitInput()
	reply := c.execute(j)
	worker.Return()
	c.sendFrom(worker, reply)
	j.buffer.Release()
	return true, nil
}

func (c *connection) refuse(r request, code Errno, why string) error {
	c.flush()
	if r.command == cmdWrite && r.length <= maxPayload {
		if _, err := c.input.Discard(int(r.length)); err != nil {
			return err
		}
	}
	c.output = c.appendError(c.output, r, code, why)
	if r.command == cmdWrite && r.length > maxPayload {
		return fmt.Errorf("a write has %d bytes, and the limit is %d", r.length, maxPayload)
	}
	return nil
}

// tryRead adds the reply to a read to the output, if the disk has the bytes at hand.
func (c *connection) tryRead(r request) bool {
	limit := c.outputLimit()
	if int(r.length) > limit {
		return false
	}
	if len(c.output)+int(r.length) > limit {
		c.flush()
	}
	c.output = slices.Grow(c.output, device.Headroom+int(r.length))
	b := c.appendReadHeader(c.output, r)
	end := len(b) + int(r.length)
	if !c.session.TryRead(b[len(b):end:end], r.offset) {
		return false
	}
	c.output = b[:end]
	return true
}

func (c *connection) outputLimit() int { return min(outputBuffer, c.session.Part()) }

func (c *connection) start(j job) {
	c.working.Go(func() { c.finish(j, c.execute(j)) })
}

func (c *connection) queue(j job) {
	c.working.Add(1)
	write := j.forDevice()
	write.Staged = true
	var unstaged error
	c.session.QueueWrite(device.QueuedWrite{Length: write.Length, Do: func() bool {
		defer c.changing.Done()
		unstaged = c.session.Do(write, j.buffer.Payload())
		return unstaged == nil
	}, Reply: func(unacknowledged error, last bool) {
		defer c.working.Done()
		if err := cmp.Or(unstaged, unacknowledged); err != nil {
			c.batched = append(c.batched, c.failure(j, err)...)
		} else {
			c.batched = appendSimpleReply(c.batched, j.cookie, 0)
		}
		if last {
			c.finishBatch(j)
		} else {
			j.buffer.Release()
		}
	}})
}

// finishBatch sends a batch's replies without waiting for the client, since the disk's other connections may be waiting for the
// writes that are queued behind it. Replies that must wait keep the last job's buffer, which bounds their number.
func (c *connection) finishBatch(last job) {
	unsent, locked := c.batched, c.sending.TryLock()
	c.batched = c.batched[:0]
	if locked {
		unsent = unsent[c.socket.tryWrite(unsent):]
	}
	if locked && len(unsent) == 0 {
		c.sending.Unlock()
		last.buffer.Release()
		return
	}
	rest := slices.Clone(unsent)
	c.working.Go(func() {
		if !locked {
			c.sending.Lock()
		}
		c.write(rest)
		c.sending.Unlock()
		last.buffer.Release()
	})
}

func (c *connection) finish(j job, reply []byte) {
	c.send(reply)
	j.buffer.Release()
}

func (c *connection) flush() {
	c.sendFrom(c.socket.reader, c.output)
	c.output = c.output[:0]
	if cap(c.output) > 2*c.session.Part() { // it grew when the disk had fewer connections
		c.output = nil
	}
}

func (c *connection) send(replies []byte) {
	if len(replies) == 0 {
		return
	}
	c.sending.Lock()
	defer c.sending.Unlock()
	c.write(replies)
}

// sendFrom is send for a worker, which leaves the pool only if it must wait.
func (c *connection) sendFrom(worker *await.Worker, replies []byte) {
	if len(replies) == 0 {
		return
	}
	if !c.sending.TryLock() {
		worker.Leave()
		c.sending.Lock()
	}
	defer c.sending.Unlock()
	if rest := replies[c.socket.tryWrite(replies):]; len(rest) > 0 {
		worker.Leave()
		c.write(rest)
	}
}

// write needs c.sending.
func (c *connection) write(replies []byte) {
	if _, err := c.socket.Write(replies); err != nil {
		c.socket.hangUp() // nothing may follow half a reply
	}
}

// Presence implements device.Connection.
func (c *connection) Presence() device.Presence { return device.PresenceOn(c.socket.fd) }
