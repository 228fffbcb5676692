package nbd

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"swarmboot/internal/disk/device"
)

const (
	clientBuffer   = 16<<10 + simpleReplySize // a small read's reply takes one system call
	maxZero        = 1 << 30                  // in one request, whose length has 32 bits
	goodbyeTimeout = time.Second              // a working server hangs up at once, and a stopped one must not hold Close up
)

// Client is one connection, safe for concurrent use. An Errno leaves it usable; any other error means that it broke.
//
// It has no goroutine: one of the waiting callers reads replies, for the others too, until its own arrives.
type Client struct {
	offer
	conn net.Conn

	turn  chan struct{} // holds a token while nobody reads
	input *bufio.Reader // belongs to whoever took the token

	sending sync.Mutex // held while a request is written; guards the next three
	header  [requestSize]byte
	parts   [2][]byte
	unsent  net.Buffers

	mu      sync.Mutex // guards the rest; never held with sending, or while the server is waited for
	cookie  uint64     // the last one used
	pending map[uint64]*call
	broken  error // once set, never changes
}

type call struct {
	into []byte     // for a read's payload; the caller's, and not written once done has its result
	done chan error // gets one result, from whoever took the call out of pending
}

var calls = sync.Pool{New: func() any { return &call{done: make(chan error, 1)} }}

func newClient(conn net.Conn, o offer) *Client {
	c := &Client{
		offer: o, conn: conn, turn: make(chan struct{}, 1),
		input: bufio.NewReaderSize(conn, clientBuffer), pending: map[uint64]*call{},
	}
	c.turn <- struct{}{}
	return c
}

// Size is the export's length in bytes.
func (c *Client) Size() int64 { return c.size }

// Broken reports whether the connection has ended, even if no call has noticed yet.
func (c *Client) Broken() bool { return device.PresenceOf(c.conn) != device.Connected }

// ReadAt fills p from the export.
func (c *Client) ReadAt(p []byte, off int64) error {
	return inSteps(int64(len(p)), maxPayload, func(from, to int64) error {
		return c.do(cmdRead, 0, off+from, to-from, nil, p[from:to])
	})
}

// WriteAt stores p in the export.
func (c *Client) WriteAt(p []byte, off int64) error { return c.write(p, off, 0) }

// WriteDurablyAt stores p as if a Flush followed. The server must offer FUA.
func (c *Client) WriteDurablyAt(p []byte, off int64) error { return c.write(p, off, flagFUA) }

func (c *Client) write(p []byte, off int64, flags uint16) error {
	return inSteps(int64(len(p)), maxPayload, func(from, to int64) error {
		return c.do(cmdWrite, flags, off+from, to-from, p[from:to], nil)
	})
}

// Zero makes a range read as zeros.
func (c *Client) Zero(off, length int64) error {
	return inSteps(length, maxZero, func(from, to int64) error { return c.do(cmdZero, 0, off+from, to-from, nil, nil) })
}

// Flush makes completed writes durable. A server that offers no flush claims that they already are.
func (c *Client) Flush() error {
	if c.flags&canFlush == 0 {
		return nil
	}
	return c.do(cmdFlush, 0, 0, 0, nil, nil)
}

// Close fails the calls in progress. If there are none, it says goodbye and gives the server a moment to hang up,
// so that the disk is no longer in use afterwards. It can be repeated.
func (c *Client) Close() error {
	c.mu.Lock()
	idle := c.broken == nil && len(c.pending) == 0
	if c.broken == nil {
		c.broken = fmt.Errorf("nbd: %w", net.ErrClosed)
	}
	c.mu.Unlock()
	if idle && c.conn.SetDeadline(time.Now().Add(goodbyeTimeout)) == nil && c.send(request{command: cmdDisconnect}, nil) == nil {
		_, _ = c.conn.Read(make([]byte, 1)) // nothing depends on the answer
	}
	c.conn.Close()
	return nil
}

func inSteps(length, step int64, do func(from, to int64) error) error {
	for from := int64(0); from < length; from += step {
		if err := do(from, min(from+step, length)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) do(command, flags uint16, off, length int64, payload, into []byte) error {
	mine := calls.Get().(*call)
	mine.into = into
	defer func() { mine.into = nil; calls.Put(mine) }()

	c.mu.Lock()
	c.cookie++
	cookie, broken := c.cookie, c.broken
	if broken == nil {
		c.pending[cookie] = mine
	}
	c.mu.Unlock()
	if broken != nil {
		return broken
	}
	if err := c.send(request{flags, command, cookie, uint64(off), uint32(length)}, payload); err != nil {
		c.fail(err)
	}
	select {
	case err := <-mine.done:
		return err
	case <-c.turn:
	}
	for len(mine.done) == 0 {
		c.receive()
	}
	c.turn <- struct{}{}
	return <-mine.done
}

func (c *Client) send(r request, payload []byte) error {
	c.sending.Lock()
	defer c.sending.Unlock()
	c.unsent = append(c.parts[:0], r.append(c.header[:0]))
	if len(payload) > 0 {
		c.unsent = append(c.unsent, payload)
	}
	_, err := c.unsent.WriteTo(c.conn)
	return err
}

// receive completes one call, or fails them all.
func (c *Client) receive() {
	header, err := c.input.Peek(simpleReplySize)
	if err != nil {
		c.fail(err)
		return
	}
	magic, code, cookie := be.Uint32(header), Errno(be.Uint32(header[4:])), be.Uint64(header[8:])
	_, _ = c.input.Discard(simpleReplySize) // they are buffered
	c.mu.Lock()
	answered := c.pending[cookie]
	if magic == simpleMagic {
		delete(c.pending, cookie)
	}
	c.mu.Unlock()
	switch {
	case magic != simpleMagic || answered == nil:
		c.fail(fmt.Errorf("malformed reply (magic %#08x, cookie %d)", magic, cookie))
	case code != 0:
		answered.done <- code
	default:
		_, err = io.ReadFull(c.input, answered.into)
		if err != nil {
			c.fail(err)
			err = c.broken // now set for good
		}
		answered.done <- err
	}
}

// fail breaks the connection and ends every pending call.
func (c *Client) fail(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.broken == nil {
		c.broken = fmt.Errorf("nbd: the connection broke: %w", cause)
	}
	c.conn.Close()
	for cookie, waiting := range c.pending {
		delete(c.pending, cookie)
		waiting.done <- c.broken
	}
}
