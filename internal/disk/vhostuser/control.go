package vhostuser

import (
	"errors"
	"fmt"

	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/internal/disk/vhostuser/virtqueue"
)

const protocolFeatures = protocol.SeveralQueues | protocol.ReplyAck | protocol.ConfigSpace | protocol.InflightFD

// control handles one message, and replies if a reply is due.
func (c *connection) control(m *protocol.Message) error {
	defer m.CloseFDs()
	reply := &protocol.Message{Kind: m.Kind, Flags: protocol.IsReply}
	defer reply.CloseFDs()
	if err := c.apply(m, reply); err != nil {
		return err
	}
	if reply.Body == nil && m.Flags&protocol.NeedReply != 0 {
		reply.Body = protocol.Encode(uint64(0))
	}
	if reply.Body == nil {
		return nil
	}
	return reply.Send(c.socket)
}

func (c *connection) apply(m, reply *protocol.Message) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended() {
		return nil
	}
	switch m.Kind {
	case protocol.GetFeatures:
		reply.Body = protocol.Encode(c.offeredFeatures())
	case protocol.GetProtocolFeatures:
		reply.Body = protocol.Encode(uint64(protocolFeatures))
	case protocol.GetQueueNum:
		reply.Body = protocol.Encode(uint64(maxQueues))
	case protocol.GetConfig:
		reply.Body, err = c.readConfig(m)
	case protocol.SetFeatures:
		err = m.Decode(&c.features)
	case protocol.SetOwner, protocol.SetProtocolFeatures: // every message is understood, whatever was agreed
	case protocol.ResetOwner:
		c.stopAll()
	case protocol.SetMemTable:
		err = c.setMemory(m)
	case protocol.GetInflightFD, protocol.SetInflightFD:
		err = c.shareRecords(m, reply)
	case protocol.SetVringNum, protocol.SetVringBase, protocol.GetVringBase, protocol.SetVringEnable:
		err = c.setQueueState(m, reply)
	case protocol.SetVringAddr:
		err = c.placeQueue(m)
	case protocol.SetVringKick, protocol.SetVringCall, protocol.SetVringErr:
		err = c.setEventFD(m)
	default:
		err = errors.New("it is not supported")
	}
	if err != nil {
		c.end(fmt.Errorf("message %d: %w", m.Kind, err)) // under the lock, since a ring may now be unusable
	}
	return err
}

func (c *connection) readConfig(m *protocol.Message) ([]byte, error) {
	var wanted protocol.ConfigRange
	var space [256]byte // as much as a front end may ask for; what follows the known fields is zero
	if err := m.Decode(&wanted); err != nil {
		return nil, err
	}
	from := wanted.Offset % uint32(len(space)) // Cloud Hypervisor counts from 256, where the space lies in a virtio-mmio device
	if int(wanted.Size) > len(space[from:]) {
		return nil, errors.New("its range lies outside the configuration space")
	}
	copy(space[:], protocol.Encode(c.blockConfig()))
	return protocol.Encode(wanted, space[from:][:wanted.Size]), nil
}

// setMemory does not wait for the requests in progress, which hold only addresses.
func (c *connection) setMemory(m *protocol.Message) error {
	var table protocol.MemTable
	if err := m.Decode(&table); err != nil {
		return err
	}
	regions := make([]protocol.Region, min(table.Count, protocol.MaxRegions+1))
	if err := m.Decode(regions); err != nil {
		return err
	}
	memory, err := virtqueue.Map(regions, m.FDs)
	if err != nil {
		return err
	}
	c.memory.Unmap()
	c.memory = memory
	for i := range c.queues {
		if ring := c.queues[i].ring; ring != nil {
			err = errors.Join(err, ring.Move(memory))
		}
	}
	return err
}

func (c *connection) shareRecords(m, reply *protocol.Message) error {
	var shape protocol.Inflight
	if err := m.Decode(&shape); err != nil {
		return err
	}
	if shape.Queues > maxQueues || shape.QueueSize > virtqueue.MaxSize {
		return fmt.Errorf("a disk may have %d queues of %d entries at most", maxQueues, virtqueue.MaxSize)
	}
	if m.Kind == protocol.GetInflightFD {
		return c.session.AwaitDescriptors(func() error {
			fd, err := virtqueue.NewRecords(&shape)
			if err == nil {
				reply.Body, reply.FDs = protocol.Encode(shape), []int{fd}
			}
			return err
		})
	}
	if len(m.FDs) != 1 {
		return errNeedsOneFD
	}
	records, err := virtqueue.OpenRecords(shape, m.FDs[0])
	if err != nil {
		return err
	}
	c.stopAll()
	c.records.Close()
	c.records = records
	return nil
}
