package virtqueue

import (
	"errors"
	"fmt"
	"runtime/debug"

	"swarmboot/internal/disk/vhostuser/protocol"
)

// MaxSize is the most entries in a ring, and the most buffers in a request. It is QEMU's limit too.
const MaxSize = 1024

// The layout of a ring's parts. The available and the used part each hold flags, an index, the entries and an event index.
const (
	IndexAt        = 2
	EntriesAt      = 4
	AvailableEntry = 2 // the head of a chain
	UsedEntry      = 8 // that, and how many bytes the device wrote, in 32 bits each
	noInterrupt    = 1 // a flag of the available part
)

// A descriptor is a 64-bit address, a 32-bit length, 16 bits of these flags, and the next one's 16-bit index.
const (
	DescriptorSize = 16
	HasNext        = 1
	DeviceWrites   = 2
	IsTable        = 4
)

// Layout is what the front end has said of a queue.
type Layout struct {
	Size       int
	Addresses  protocol.VringAddr
	EventIndex bool
}

// Ring is a started queue. After any error, it must not be used again.
type Ring struct {
	layout                       Layout
	memory                       *Memory
	descriptors, available, used []byte

	record   record   // nil if the front end keeps none
	arrivals uint64   // orders the requests in the record
	again    []uint16 // requests that an earlier back end left unfinished, the oldest first

	nextAvailable, nextUsed uint16
	announced               uint16 // nextUsed at the last WantsInterrupt
}

// Start takes up a queue where its used part says that it stands, and first repeats what the record shows as unfinished.
func Start(memory *Memory, layout Layout, records *Records) (r *Ring, err error) {
	defer endGuard(debug.SetPanicOnFault(true), &err)
	if size := layout.Size; size < 1 || size > MaxSize || size&(size-1) != 0 {
		return nil, fmt.Errorf("a queue has %d entries, which is not a power of two up to %d", size, MaxSize)
	}
	r = &Ring{layout: layout}
	if err := r.Move(memory); err != nil {
		return nil, err
	}
	r.nextUsed = Load16(&r.used[IndexAt])
	if records != nil {
		r.record, err = records.of(layout)
		if err != nil {
			return nil, err
		}
		r.again, r.arrivals = r.record.unfinished(r.nextUsed)
	}
	r.nextAvailable, r.announced = r.nextUsed+uint16(len(r.again)), r.nextUsed
	return r, nil
}

// Move finds the ring in a new table of the guest's memory.
func (r *Ring) Move(memory *Memory) error {
	size, at := r.layout.Size, r.layout.Addresses
	r.memory = memory
	r.descriptors = memory.atUser(at.Descriptors, size*DescriptorSize)
	r.available = memory.atUser(at.Available, EntriesAt+size*AvailableEntry+2)
	r.used = memory.atUser(at.Used, EntriesAt+size*UsedEntry+2)
	if r.descriptors == nil || r.available == nil || r.used == nil || !aligned(r.available, 2) || !aligned(r.used, 4) {
		return errors.New("a queue is misaligned, or lies outside the guest's memory")
	}
	return nil
}

// Position is the index of the next request to be taken. It is 0 on a new queue.
func (r *Ring) Position() uint16 { return r.nextAvailable }

// Waiting counts the requests that have yet to be taken.
func (r *Ring) Waiting() (count int, err error) {
	defer endGuard(debug.SetPanicOnFault(true), &err)
	fresh := int(Load16(&r.available[IndexAt]) - r.nextAvailable)
	if fresh+int(r.nextAvailable-r.nextUsed) > r.layout.Size {
		return 0, errors.New("a queue holds more requests than it has entries")
	}
	return len(r.again) + fresh, nil
}

// AskForKick has the guest report its next request. One may have come just before, so Waiting must follow.
func (r *Ring) AskForKick() (err error) {
	defer endGuard(debug.SetPanicOnFault(true), &err)
	if r.layout.EventIndex {
		Store16(&r.used[len(r.used)-2], r.nextAvailable)
	}
	return nil
}

// Take reads the next of the requests that Waiting has counted into c.
func (r *Ring) Take(c *Chain) (err error) {
	defer endGuard(debug.SetPanicOnFault(true), &err)
	if len(r.again) > 0 {
		c.head, r.again = r.again[0], r.again[1:]
		return r.follow(c)
	}
	c.head = Load16(&r.available[EntriesAt+r.slot(r.nextAvailable)*AvailableEntry])
	if err := r.follow(c); err != nil {
		return err
	}
	r.nextAvailable++
	r.arrivals++
	if r.record != nil {
		r.record.begin(c.head, r.arrivals)
	}
	return nil
}

// Finish hands a request back to the guest.
func (r *Ring) Finish(c *Chain, written uint32) (err error) {
	defer endGuard(debug.SetPanicOnFault(true), &err)
	le.PutUint64(r.used[EntriesAt+r.slot(r.nextUsed)*UsedEntry:], uint64(c.head)|uint64(written)<<32)
	r.nextUsed++
	if r.record != nil {
		r.record.finishing(c.head)
	}
	Store16(&r.used[IndexAt], r.nextUsed)
	if r.record != nil {
		r.record.finished(c.head, r.nextUsed)
	}
	return nil
}

// Unannounced counts the requests that were finished since the last WantsInterrupt.
func (r *Ring) Unannounced() int { return int(r.nextUsed - r.announced) }

// WantsInterrupt reports whether the guest must be told of the requests that were finished since the last call.
func (r *Ring) WantsInterrupt() (wanted bool, err error) {
	defer endGuard(debug.SetPanicOnFault(true), &err)
	old := r.announced
	r.announced = r.nextUsed
	if r.layout.EventIndex {
		return Passed(Load16(&r.available[len(r.available)-2]), old, r.nextUsed), nil
	}
	return old != r.nextUsed && Load16(&r.available[0])&noInterrupt == 0, nil
}

func (r *Ring) slot(index uint16) int { return int(index) & (r.layout.Size - 1) }
