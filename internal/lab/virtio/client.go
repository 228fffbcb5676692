package virtio

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/internal/disk/vhostuser/virtqueue"
)

// A slot holds one request: a page for its table, header and status, and then its data.
const (
	slots       = 32 // requests in flight
	maxData     = 4 << 20
	maxSegments = 126
	headerAt    = (maxSegments + 2) * virtqueue.DescriptorSize
	statusAt    = headerAt + protocol.HeaderSize + protocol.RangeSize
	slotBytes   = pageSize + maxData

	goodbyeTimeout = time.Second
)

// Status is a device's refusal of a request.
type Status byte

func (s Status) Error() string {
	return fmt.Sprintf("virtio: the device answered with status %d", byte(s))
}

// Client is a driver on one connection, safe for concurrent use. A Status leaves it usable; any other error means that it broke.
// As in the NBD client, one of the waiting callers takes the answers, for the others too, until its own arrives.
type Client struct {
	machine *Machine
	queue   *Queue
	room    chan struct{} // holds a token for each slot in use
	turn    chan struct{} // holds a token while nobody takes answers
	done    [slots]chan struct{}
	broken  chan struct{} // closed once the back end has hung up

	inUse  sync.RWMutex // held for reading while the machine is needed
	closed bool

	mu   sync.Mutex // guards free, and the queue's Offer
	free []uint16   // a stack, so that a guest with one request in flight uses one slot
}

// Dial connects to a vhost-user-blk socket. ctx limits only the connecting and the handshake.
func Dial(ctx context.Context, path string) (*Client, error) {
	m, err := NewMachine(1, slots*slotBytes)
	if err != nil {
		return nil, err
	}
	if err := m.Connect(ctx, path); err != nil {
		m.Close()
		return nil, err
	}
	c := &Client{machine: m, queue: m.Queues[0], room: make(chan struct{}, slots), turn: make(chan struct{}, 1), broken: make(chan struct{})}
	c.turn <- struct{}{}
	for i := range uint16(slots) {
		c.done[i], c.free = make(chan struct{}, 1), append(c.free, i)
	}
	go func() {
		defer close(c.broken)
		_, _ = io.Copy(io.Discard, m.Conn) // a back end says nothing unasked
		c.queue.SetDeadline(time.Unix(1, 0))
	}()
	return c, nil
}

// Size is the disk's length in bytes.
func (c *Client) Size() int64 { return int64(c.machine.Config.Sectors) * protocol.SectorSize }

// ReadAt fills p from the disk.
func (c *Client) ReadAt(p []byte, off int64) error { return c.transfer(protocol.TypeRead, p, off) }

// WriteAt stores p in the disk.
func (c *Client) WriteAt(p []byte, off int64) error { return c.transfer(protocol.TypeWrite, p, off) }

// WriteDurablyAt writes and then flushes, as Linux does, since virtio has no FUA.
func (c *Client) WriteDurablyAt(p []byte, off int64) error {
	if err := c.WriteAt(p, off); err != nil {
		return err
	}
	return c.Flush()
}

// Zero makes a range of under 2 TiB read as zeros.
func (c *Client) Zero(off, length int64) error {
	if (off|length)%protocol.SectorSize != 0 {
		return errUnaligned
	}
	return c.do(protocol.TypeWriteZeroes, protocol.Encode(off/protocol.SectorSize, length/protocol.SectorSize), 0)
}

// Flush makes completed writes durable.
func (c *Client) Flush() error { return c.do(protocol.TypeFlush, nil, 0) }

var errUnaligned = fmt.Errorf("a range is not in whole sectors: %w", Status(protocol.StatusUnsupported))

func (c *Client) transfer(kind uint32, p []byte, off int64) error {
	if (off|int64(len(p)))%protocol.SectorSize != 0 {
		return errUnaligned
	}
	for at := 0; at < len(p); at += maxData {
		if err := c.do(kind, p[at:min(at+maxData, len(p))], off+int64(at)); err != nil {
			return err
		}
	}
	return nil
}

var errBroken = fmt.Errorf("vhost-user: the connection broke: %w", net.ErrClosed)

func (c *Client) do(kind uint32, p []byte, off int64) error {
	c.inUse.RLock()
	defer c.inUse.RUnlock()
	if c.closed {
		return errBroken
	}
	select {
	case c.room <- struct{}{}:
	case <-c.broken:
		return errBroken
	}
	c.mu.Lock()
	head := c.free[len(c.free)-1]
	c.free = c.free[:len(c.free)-1]
	c.mu.Unlock()

	slot := c.compose(head, kind, p, off)
	c.mu.Lock()
	c.queue.Offer(head)
	c.mu.Unlock()
	if c.await(head) != nil {
		return errBroken // the slot stays taken, since the back end may still use it
	}
	status := Status(slot[statusAt])
	if status == protocol.StatusOK && kind == protocol.TypeRead {
		copy(p, slot[pageSize:])
	}

	c.mu.Lock()
	c.free = append(c.free, head)
	c.mu.Unlock()
	<-c.room
	if status != protocol.StatusOK {
		return status
	}
	return nil
}

// compose lays a request out in its slot. Like a page cache, it gives each page a descriptor, as long as they fit.
func (c *Client) compose(head uint16, kind uint32, p []byte, off int64) (slot []byte) {
	address := c.machine.Free() + uint64(head)*slotBytes
	slot = c.machine.Memory[address:][:slotBytes]
	count := 0
	add := func(at, length int, flags uint16) {
		Descriptor{address + uint64(at), uint32(length), flags, uint16(count + 1)}.Put(slot, count)
		count++
	}
	le.PutUint64(slot[headerAt:], uint64(kind))
	le.PutUint64(slot[headerAt+8:], uint64(off/protocol.SectorSize))
	slot[statusAt] = protocol.StatusError
	add(headerAt, protocol.HeaderSize, virtqueue.HasNext)
	flags := uint16(virtqueue.HasNext | virtqueue.DeviceWrites)
	if kind != protocol.TypeRead {
		flags = virtqueue.HasNext
		copy(slot[pageSize:], p)
	}
	segment := pageSize * (1 + len(p)/(maxSegments*pageSize))
	for at := 0; at < len(p); at += segment {
		add(pageSize+at, min(segment, len(p)-at), flags)
	}
	add(statusAt, 1, virtqueue.DeviceWrites)
	Descriptor{Address: address, Length: uint32(count * virtqueue.DescriptorSize), Flags: virtqueue.IsTable}.Put(c.queue.Bytes, int(head))
	return slot
}

func (c *Client) await(mine uint16) error {
	select {
	case <-c.done[mine]:
		return nil
	case <-c.turn:
	}
	defer func() { c.turn <- struct{}{} }()
	for len(c.done[mine]) == 0 {
		head, _, err := c.queue.Next()
		if err != nil {
			return err
		}
		if head >= slots || len(c.done[head]) > 0 {
			c.machine.HangUp()
			return errors.New("the device answered a request that is not in flight")
		}
		c.done[head] <- struct{}{}
	}
	<-c.done[mine]
	return nil
}

// Close fails the calls in progress. It gives the back end a moment to hang up, so that the disk is no longer in use afterwards.
// It can be repeated.
func (c *Client) Close() error {
	_ = c.machine.Conn.CloseWrite() // the wait ends by itself if this fails
	_ = c.machine.Conn.SetReadDeadline(time.Now().Add(goodbyeTimeout))
	<-c.broken
	c.inUse.Lock()
	defer c.inUse.Unlock()
	if c.closed {
		return nil
	}
	c.closed = true
	return c.machine.Close()
}
