package virtio

import (
	"encoding/binary"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/vhostuser/virtqueue"
)

// QueueSize is QEMU's default.
const QueueSize = 128

// A queue's three parts have a page each.
const (
	pageSize    = 4096
	availableAt = pageSize
	usedAt      = 2 * pageSize
	queueBytes  = 3 * pageSize

	usedEventAt = availableAt + virtqueue.EntriesAt + QueueSize*virtqueue.AvailableEntry
	kickEventAt = usedAt + virtqueue.EntriesAt + QueueSize*virtqueue.UsedEntry
)

var le = binary.LittleEndian

// Queue is a driver's side of a ring. One goroutine may call Offer while another calls Next.
type Queue struct {
	Bytes []byte // starts with the descriptors

	eventIndex              bool
	kick, callFD            int
	call                    *os.File
	nextAvailable, nextUsed uint16
}

func newQueue(bytes []byte) (*Queue, error) {
	kick, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	call, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		_ = unix.Close(kick)
		return nil, err
	}
	return &Queue{Bytes: bytes, kick: kick, callFD: call, call: os.NewFile(uintptr(call), "call")}, nil
}

// Descriptor names one buffer, or an indirect table.
type Descriptor struct {
	Address     uint64
	Length      uint32
	Flags, Next uint16
}

// Put stores d in a table.
func (d Descriptor) Put(table []byte, index int) {
	b := table[index*virtqueue.DescriptorSize:]
	le.PutUint64(b, d.Address)
	le.PutUint64(b[8:], uint64(d.Length)|uint64(d.Flags)<<32|uint64(d.Next)<<48)
}

// Offer hands a chain to the device, and kicks it if it has asked for that.
func (q *Queue) Offer(head uint16) {
	old := q.nextAvailable
	q.nextAvailable++
	virtqueue.Store16(&q.Bytes[availableAt+virtqueue.EntriesAt+int(old%QueueSize)*virtqueue.AvailableEntry], head)
	virtqueue.Store16(&q.Bytes[availableAt+virtqueue.IndexAt], q.nextAvailable)
	if !q.eventIndex || virtqueue.Passed(virtqueue.Load16(&q.Bytes[kickEventAt]), old, q.nextAvailable) {
		_, _ = unix.Write(q.kick, []byte{1, 7: 0}) // the counter cannot fill up
	}
}

// Next waits for an interrupt if need be, and returns the next finished chain and how much the device wrote to it.
// It waits in Go's poller, as the NBD client does.
func (q *Queue) Next() (head uint16, written uint32, err error) {
	raw, err := q.call.SyscallConn()
	if err != nil {
		return 0, 0, err
	}
	err = raw.Read(func(uintptr) bool { // the poller is edge-triggered, so the counter need not be read
		virtqueue.Store16(&q.Bytes[usedEventAt], q.nextUsed)
		return virtqueue.Load16(&q.Bytes[usedAt+virtqueue.IndexAt]) != q.nextUsed
	})
	if err != nil {
		return 0, 0, err
	}
	entry := q.Bytes[usedAt+virtqueue.EntriesAt+int(q.nextUsed%QueueSize)*virtqueue.UsedEntry:]
	q.nextUsed++
	return le.Uint16(entry), le.Uint32(entry[4:]), nil
}

// SetDeadline bounds the calls of Next, also one in progress.
func (q *Queue) SetDeadline(t time.Time) { _ = q.call.SetReadDeadline(t) }

func (q *Queue) close() {
	_ = unix.Close(q.kick)
	q.call.Close()
}
