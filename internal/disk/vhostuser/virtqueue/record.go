package virtqueue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/vhostuser/protocol"
)

// A queue's record has the layout that vhost-user suggests for split rings. The front end carries it from one build of
// the node to the next, so a change needs a new version.
const (
	recordVersion = 1

	versionAt    = 8  // 0 until the queue first starts
	entryCountAt = 10 // the queue's largest size
	lastHeadAt   = 12 // the request that was finished last
	usedIndexAt  = 14 // lags the ring's while that request is still marked
	recordHeader = 16

	entrySize = 16 // starts with a mark, for an unfinished request
	arrivalAt = 8
)

// Records say which requests of each queue were taken and not finished. Requests finish out of order, so the rings cannot tell.
// They lie in a file that the front end keeps, and so outlive this process.
type Records struct {
	shape protocol.Inflight
	mapping
}

func recordSize(shape protocol.Inflight) int { return recordHeader + int(shape.QueueSize)*entrySize }

func recordsSize(shape protocol.Inflight) uint64 {
	return uint64(shape.Queues) * uint64(recordSize(shape))
}

// QEMU may offer its guest a longer queue than it has asked a record for, as 10.0.13 always does. Such a queue uses a spare record of
// the largest size. The spares follow the records that were asked for, so a file from a release without them keeps its layout.
// They take memory only where they are used. See journal/longer-queues.md.
const spareSize = recordHeader + MaxSize*entrySize

func sizeWithSpares(shape protocol.Inflight) uint64 {
	return recordsSize(shape) + uint64(shape.Queues)*spareSize
}

// NewRecords makes an empty file for the front end to keep, and fills in where the records lie in it.
func NewRecords(shape *protocol.Inflight) (fd int, err error) {
	shape.Offset, shape.Size = 0, sizeWithSpares(*shape)
	fd, err = unix.MemfdCreate("swarmboot-inflight", unix.MFD_CLOEXEC)
	if err != nil {
		return 0, err
	}
	if err := unix.Ftruncate(fd, int64(shape.Size)); err != nil {
		_ = unix.Close(fd)
		return 0, err
	}
	return fd, nil
}

// OpenRecords maps a file from NewRecords. It does not keep the descriptor.
func OpenRecords(shape protocol.Inflight, fd int) (*Records, error) {
	if shape.Offset%8 != 0 || shape.Size < recordsSize(shape) {
		return nil, errors.New("the record of unfinished requests is misaligned, or too small")
	}
	mapped, err := mapShared(fd, shape.Offset, min(shape.Size, sizeWithSpares(shape)))
	if err != nil {
		return nil, err
	}
	return &Records{shape, mapped}, nil
}

// Close needs the rings that use the records to be done with. r may be nil.
func (r *Records) Close() {
	if r != nil {
		r.unmap()
	}
}

type record []byte

func (r *Records) of(queue Layout) (record, error) {
	index := int(queue.Addresses.Index)
	at, entries := index*recordSize(r.shape), r.shape.QueueSize
	if queue.Size > int(entries) {
		at, entries = int(recordsSize(r.shape))+index*spareSize, MaxSize
	}
	size := recordHeader + queue.Size*entrySize
	if index >= int(r.shape.Queues) || at+size > len(r.bytes) { // an earlier release made no spares
		return nil, fmt.Errorf("queue %d with %d entries does not fit the record of unfinished requests", index, queue.Size)
	}
	one := r.bytes[at:][:size]
	if version := Load16(&one[versionAt]); version > recordVersion {
		return nil, fmt.Errorf("the record of unfinished requests has version %d, from a later release", version)
	}
	Store16(&one[entryCountAt], entries)
	Store16(&one[versionAt], recordVersion)
	return one, nil
}

func (r record) entries() int             { return (len(r) - recordHeader) / entrySize }
func (r record) entry(head uint16) []byte { return r[recordHeader+int(head)*entrySize:] }

func (r record) begin(head uint16, arrival uint64) {
	le.PutUint64(r.entry(head)[arrivalAt:], arrival)
	Store16(&r.entry(head)[0], 1)
}

// finishing comes before the ring's used index moves, and finished after.
func (r record) finishing(head uint16) { Store16(&r[lastHeadAt], head) }

func (r record) finished(head, usedIndex uint16) {
	Store16(&r.entry(head)[0], 0)
	Store16(&r[usedIndexAt], usedIndex)
}

// unfinished returns the marked requests in the order of their arrival, and the latest arrival.
func (r record) unfinished(usedIndex uint16) (heads []uint16, latest uint64) {
	if last := Load16(&r[lastHeadAt]); Load16(&r[usedIndexAt]) != usedIndex && int(last) < r.entries() {
		r.finished(last, usedIndex) // the guest has had its answer, and may have reused its buffers
	}
	arrivals := make([]uint64, r.entries())
	for head := range uint16(r.entries()) {
		if Load16(&r.entry(head)[0]) != 0 {
			arrivals[head] = le.Uint64(r.entry(head)[arrivalAt:])
			heads, latest = append(heads, head), max(latest, arrivals[head])
		}
	}
	slices.SortFunc(heads, func(a, b uint16) int { return cmp.Compare(arrivals[a], arrivals[b]) })
	return heads, latest
}
