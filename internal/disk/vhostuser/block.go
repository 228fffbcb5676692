package vhostuser

import (
	"encoding/binary"
	"errors"
	"math"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/internal/disk/vhostuser/virtqueue"
)

const (
	// maxSegments lets a request, with its header and status, fit QEMU's default queue of 128 entries.
	maxSegments = 126
	// maxSegment is the least that FreeBSD's driver accepts. SeaBIOS does not boot with 32 MiB.
	maxSegment = 1 << 20
	// maxZeroSectors is 1 GiB. A range of any length costs the same, and drivers count its bytes in 32 bits.
	maxZeroSectors = 1 << 21
)

var le = binary.LittleEndian

func (c *connection) offeredFeatures() uint64 {
	const always = protocol.Version1 | protocol.ProtocolFeatures | protocol.EventIndex | protocol.IndirectTables |
		protocol.SizeMax | protocol.SegMax | protocol.BlockSize | protocol.CanFlush | protocol.MultiQueue
	if c.session.ReadOnly() {
		return always | protocol.ReadOnly
	}
	return always | protocol.CanDiscard | protocol.CanWriteZeroes
}

func (c *connection) blockConfig() protocol.BlockConfig {
	return protocol.BlockConfig{
		Sectors: uint64(c.session.Size() / protocol.SectorSize), BlockSize: protocol.SectorSize,
		SizeMax: maxSegment, SegMax: maxSegments, Queues: maxQueues,
		MaxDiscardSectors: maxZeroSectors, MaxDiscardRanges: 1, DiscardAlignment: 1,
		MaxWriteZeroesSectors: maxZeroSectors, MaxWriteZeroesRanges: 1, ZeroUnmaps: 1,
	}
}

// request is a guest's request. It has no Op if it needs nothing of the disk.
type request struct {
	device.Request
	chain virtqueue.Chain
	queue *queue
	done  uint64 // bytes of a long read or write, before the part in progress
}

// parse fills in r from its chain. If r gets no Op, status and data are its whole answer. An error means that it can get none.
func (c *connection) parse(r *request) (status byte, data []byte, err error) {
	r.Request = device.Request{}
	readable, writable := r.chain.Readable.Len, r.chain.Writable.Len
	if readable < protocol.HeaderSize || writable == 0 {
		return 0, nil, errors.New("a request has no room for its header or its status")
	}
	var header [protocol.HeaderSize]byte
	if err := c.memory.Gather(header[:], &r.chain.Readable, 0); err != nil {
		return 0, nil, err
	}
	sent, room := readable-protocol.HeaderSize, writable-1
	asked := device.Request{Offset: inBytes(le.Uint64(header[8:]))}
	switch kind := le.Uint32(header[:]); kind {
	case protocol.TypeRead:
		asked.Op, asked.Length = device.Read, room
	case protocol.TypeWrite:
		asked.Op, asked.Length = device.Write, sent
	case protocol.TypeFlush:
		asked.Op = device.Flush
	case protocol.TypeDiscard, protocol.TypeWriteZeroes:
		if sent != protocol.RangeSize {
			return protocol.StatusUnsupported, nil, nil
		}
		var span [protocol.RangeSize]byte
		if err := c.memory.Gather(span[:], &r.chain.Readable, protocol.HeaderSize); err != nil {
			return 0, nil, err
		}
		asked = device.Request{Op: device.Trim, Offset: inBytes(le.Uint64(span[:])), Length: inBytes(uint64(le.Uint32(span[8:])))}
		flags := le.Uint32(span[12:])
		if kind == protocol.TypeWriteZeroes {
			asked.Op, flags = device.Zero, flags&^protocol.MayUnmap
		}
		if flags != 0 {
			return protocol.StatusUnsupported, nil, nil
		}
	case protocol.TypeGetID:
		id := make([]byte, min(room, protocol.IDSize))
		copy(id, c.session.Name())
		return protocol.StatusOK, id, nil
	default:
		return protocol.StatusUnsupported, nil, nil
	}
	if asked.Length%protocol.SectorSize != 0 {
		return protocol.StatusError, nil, nil
	}
	asked.FUA = c.features&protocol.CanFlush == 0 // a driver that cannot flush takes every finished write for durable
	r.Request = asked
	return 0, nil, nil
}

// inBytes stays past the end of any disk where it would overflow.
func inBytes(sectors uint64) uint64 {
	return min(sectors, math.MaxUint64/protocol.SectorSize) * protocol.SectorSize
}

// answer copies data to the guest, and finishes r. It needs the lock, and an interrupt must follow.
func (c *connection) answer(r *request, status byte, data ...[]byte) error {
	written := uint64(1)
	if len(data) > 0 {
		written += r.done
	}
	for _, part := range data {
		written += uint64(len(part))
	}
	room := &r.chain.Writable
	if err := c.memory.Scatter(room, r.done, data...); err != nil {
		return err
	}
	if err := c.memory.Scatter(room, room.Len-1, []byte{status}); err != nil {
		return err
	}
	return r.queue.ring.Finish(&r.chain, uint32(min(written, math.MaxUint32)))
}

// interrupt tells the guest of the queue's answers, if it wants to know. It needs the lock.
func (q *queue) interrupt() error {
	wanted, err := q.ring.WantsInterrupt()
	if wanted {
		q.call.signal()
	}
	return err
}
