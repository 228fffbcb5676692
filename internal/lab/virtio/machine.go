// Package virtio stands in for a hypervisor's vhost-user-blk device, and for a guest's driver of it.
package virtio

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/vhostuser/protocol"
)

// userBase is where a machine claims to have its memory. Any address will do that differs from the guest's.
const userBase = 0x7f00_0000_0000

// Machine is a hypervisor's side of a disk. Its memory, queues and record outlast its connections.
type Machine struct {
	Memory []byte // from the guest's address 0; the queues take up the start
	File   *os.File
	Queues []*Queue
	// Refuse has the features that the driver does not accept, and NoRecord has the machine keep no record of requests in flight.
	Refuse   uint64
	NoRecord bool

	// These are set by Connect.
	Conn     *net.UnixConn
	Features uint64
	Config   protocol.BlockConfig

	record protocol.Message // what the first back end gave
	err    error            // the first of a run of messages
}

// NewMachine returns a machine with room for requests after its queues, from the address Free on.
func NewMachine(queues, room int) (_ *Machine, err error) {
	fd, err := unix.MemfdCreate("guest", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	m := &Machine{File: os.NewFile(uintptr(fd), "guest")}
	size := queues*queueBytes + room
	err = m.File.Truncate(int64(size))
	if err == nil {
		m.Memory, err = unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	for i := 0; i < queues && err == nil; i++ {
		var q *Queue
		q, err = newQueue(m.Memory[i*queueBytes:][:queueBytes])
		if err == nil {
			m.Queues = append(m.Queues, q)
		}
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Free is the first address after the queues.
func (m *Machine) Free() uint64 { return uint64(len(m.Queues) * queueBytes) }

// Region describes the machine's memory.
func (m *Machine) Region() protocol.Region {
	return protocol.Region{Size: uint64(len(m.Memory)), User: userBase}
}

// Connect reaches a back end and starts the queues, as QEMU does at first and after a break.
func (m *Machine) Connect(ctx context.Context, path string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return err
	}
	m.HangUp()
	m.Conn, m.err = conn.(*net.UnixConn), nil
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	m.ask(protocol.GetFeatures, nil, &m.Features)
	m.Features &^= m.Refuse
	m.tell(protocol.SetProtocolFeatures, protocol.Encode(uint64(protocol.SeveralQueues|protocol.ReplyAck|protocol.ConfigSpace|protocol.InflightFD)))
	m.tell(protocol.SetOwner, nil)
	config := protocol.Encode(m.Config)
	m.ask(protocol.GetConfig, protocol.Encode(protocol.ConfigRange{Size: uint32(len(config))}, config), new(protocol.ConfigRange), &m.Config)
	m.tell(protocol.SetFeatures, protocol.Encode(m.Features))
	if !m.NoRecord {
		m.shareRecord()
	}
	m.tell(protocol.SetMemTable, protocol.Encode(protocol.MemTable{Count: 1}, m.Region()), int(m.File.Fd()))
	for i := range m.Queues {
		m.start(uint32(i))
	}
	if m.err != nil {
		return fmt.Errorf("vhost-user: handshake on %s: %w", path, m.err)
	}
	return nil
}

func (m *Machine) shareRecord() {
	if m.record.FDs == nil && m.err == nil {
		var reply *protocol.Message
		reply, m.err = m.Call(protocol.GetInflightFD, protocol.Encode(protocol.Inflight{Queues: uint16(len(m.Queues)), QueueSize: QueueSize}))
		if m.err == nil {
			m.record = *reply
		}
	}
	m.tell(protocol.SetInflightFD, m.record.Body, m.record.FDs...)
}

func (m *Machine) start(index uint32) {
	q, at := m.Queues[index], userBase+uint64(index)*queueBytes
	q.eventIndex = m.Features&protocol.EventIndex != 0
	m.tell(protocol.SetVringNum, protocol.Encode(protocol.VringState{Index: index, Num: QueueSize}))
	m.tell(protocol.SetVringBase, protocol.Encode(protocol.VringState{Index: index, Num: uint32(q.nextUsed)}))
	m.tell(protocol.SetVringAddr, protocol.Encode(protocol.VringAddr{Index: index, Descriptors: at, Available: at + availableAt, Used: at + usedAt}))
	m.tell(protocol.SetVringKick, protocol.Encode(uint64(index)), q.kick)
	m.tell(protocol.SetVringCall, protocol.Encode(uint64(index)), q.callFD)
	m.tell(protocol.SetVringEnable, protocol.Encode(protocol.VringState{Index: index, Num: 1}))
}

// Call sends a message, and returns its reply or its acknowledgement.
func (m *Machine) Call(kind protocol.Kind, body []byte, fds ...int) (*protocol.Message, error) {
	if err := (&protocol.Message{Kind: kind, Flags: protocol.NeedReply, Body: body, FDs: fds}).Send(m.Conn); err != nil {
		return nil, err
	}
	reply, err := protocol.Receive(m.Conn)
	if err == nil && (reply.Kind != kind || reply.Flags&protocol.IsReply == 0) {
		reply.CloseFDs()
		return nil, fmt.Errorf("message %d was answered with %d", kind, reply.Kind)
	}
	return reply, err
}

func (m *Machine) tell(kind protocol.Kind, body []byte, fds ...int) {
	if m.err == nil {
		_, m.err = m.Call(kind, body, fds...)
	}
}

func (m *Machine) ask(kind protocol.Kind, body []byte, answers ...any) {
	if m.err != nil {
		return
	}
	reply, err := m.Call(kind, body)
	for i := 0; i < len(answers) && err == nil; i++ {
		err = reply.Decode(answers[i])
	}
	m.err = err
}

// HangUp closes the connection, if there is one.
func (m *Machine) HangUp() {
	if m.Conn != nil {
		m.Conn.Close()
	}
}

// Close needs every other call to have returned.
func (m *Machine) Close() error {
	m.HangUp()
	m.record.CloseFDs()
	for _, q := range m.Queues {
		q.close()
	}
	return errors.Join(unix.Munmap(m.Memory), m.File.Close())
}
