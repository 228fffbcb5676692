package virtqueue

import (
	"errors"
	"slices"
)

// Chain is one request's buffers.
type Chain struct {
	Readable, Writable Vector // by the device
	head               uint16
}

// Clone returns a chain that the next Take leaves alone.
func (c *Chain) Clone() Chain {
	clone := *c
	clone.Readable.spans, clone.Writable.spans = slices.Clone(c.Readable.spans), slices.Clone(c.Writable.spans)
	return clone
}

type descriptor struct {
	span
	flags, next uint16
}

// follow lists the buffers from c's head on. The chain may end in an indirect table.
func (r *Ring) follow(c *Chain) error {
	c.Readable.reset()
	c.Writable.reset()
	var table []span // the indirect one, once the chain has entered it
	var room [1]span
	index := c.head
	for range MaxSize + 1 {
		d, err := r.descriptor(table, index)
		switch {
		case err != nil:
			return err
		case d.flags&IsTable != 0 && (table != nil || d.flags&HasNext != 0):
			return errors.New("an indirect table is inside another, or does not end its chain")
		case d.flags&IsTable != 0:
			table, index = append(room[:0], d.span), 0
			continue
		case d.flags&DeviceWrites != 0:
			c.Writable.add(d.span)
		case len(c.Writable.spans) > 0:
			return errors.New("a buffer for the device to read follows one for it to write")
		default:
			c.Readable.add(d.span)
		}
		if d.flags&HasNext == 0 {
			return nil
		}
		index = d.next
	}
	return errors.New("a chain of descriptors is too long, or loops")
}

func (r *Ring) descriptor(table []span, index uint16) (descriptor, error) {
	var b [DescriptorSize]byte
	switch at := int(index) * DescriptorSize; {
	case table != nil:
		if err := (&cursor{r.memory, table, uint64(at)}).read(b[:]); err != nil {
			return descriptor{}, err
		}
	case at < len(r.descriptors):
		b = [DescriptorSize]byte(r.descriptors[at:])
	default:
		return descriptor{}, errors.New("a descriptor's index is past the end of its queue")
	}
	return descriptor{span{le.Uint64(b[:]), uint64(le.Uint32(b[8:]))}, le.Uint16(b[12:]), le.Uint16(b[14:])}, nil
}
