// Package protocol has the messages of vhost-user and the numbers of virtio-blk, for both ends of a connection.
// The first is specified in QEMU's docs/interop/vhost-user.rst, and the second in VIRTIO 1.2. Both ends are little-endian.
package protocol

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"golang.org/x/sys/unix"
)

// Kind says what a message asks for.
type Kind uint32

// The kinds of message that a block device needs.
const (
	GetFeatures         Kind = 1
	SetFeatures         Kind = 2
	SetOwner            Kind = 3
	ResetOwner          Kind = 4
	SetMemTable         Kind = 5
	SetVringNum         Kind = 8
	SetVringAddr        Kind = 9
	SetVringBase        Kind = 10
	GetVringBase        Kind = 11
	SetVringKick        Kind = 12
	SetVringCall        Kind = 13
	SetVringErr         Kind = 14
	GetProtocolFeatures Kind = 15
	SetProtocolFeatures Kind = 16
	GetQueueNum         Kind = 17
	SetVringEnable      Kind = 18
	GetConfig           Kind = 24
	GetInflightFD       Kind = 31
	SetInflightFD       Kind = 32
)

// Flags of a message.
const (
	IsReply   = 1 << 2
	NeedReply = 1 << 3

	version     = 1
	versionMask = 3
)

// Features of the control protocol.
const (
	SeveralQueues = 1 << 0
	ReplyAck      = 1 << 3
	ConfigSpace   = 1 << 9
	InflightFD    = 1 << 12
)

const (
	// MaxRegions is the most regions in a memory table, and so the most descriptors in a message.
	// QEMU sends up to 8, and hypervisors written in Rust up to 32.
	MaxRegions = 32
	// NoFD is set beside a queue's index in a message that brings no eventfd.
	NoFD = 1 << 8

	maxBody = 4096
)

// Bodies of messages. A word needs no type of its own.
type (
	// VringState is a number that concerns one queue.
	VringState struct{ Index, Num uint32 }
	// VringAddr places a queue's three parts in the front end's address space.
	VringAddr struct {
		Index, Flags                 uint32
		Descriptors, Used, Available uint64
		Log                          uint64
	}
	// MemTable is followed by Count Regions.
	MemTable struct{ Count, _ uint32 }
	// Region is Size bytes at Offset in a file, which the guest sees at Guest and the front end at User.
	Region struct{ Guest, Size, User, Offset uint64 }
	// ConfigRange is followed by Size bytes.
	ConfigRange struct{ Offset, Size, Flags uint32 }
	// Inflight describes the file in which a back end records its unfinished requests.
	Inflight struct {
		Size, Offset      uint64
		Queues, QueueSize uint16
		_                 uint32
	}
)

type header struct {
	Kind        Kind
	Flags, Size uint32
}

// Message is a request or a reply.
type Message struct {
	Kind  Kind
	Flags uint32
	Body  []byte
	FDs   []int
}

// Encode joins values of fixed size into a body.
func Encode(values ...any) (body []byte) {
	for _, v := range values {
		var err error
		body, err = binary.Append(body, binary.LittleEndian, v)
		if err != nil {
			panic(err) // only a type can be at fault
		}
	}
	return body
}

// Decode takes a value of fixed size off the start of the body.
func (m *Message) Decode(value any) error {
	n, err := binary.Decode(m.Body, binary.LittleEndian, value)
	if err != nil {
		return errors.New("its body is too short")
	}
	m.Body = m.Body[n:]
	return nil
}

// CloseFDs closes the descriptors that came with the message.
func (m *Message) CloseFDs() {
	for _, fd := range m.FDs {
		_ = unix.Close(fd)
	}
	m.FDs = nil
}

// Send writes the message.
func (m *Message) Send(conn *net.UnixConn) error {
	var rights []byte
	if len(m.FDs) > 0 {
		rights = unix.UnixRights(m.FDs...)
	}
	_, _, err := conn.WriteMsgUnix(Encode(header{m.Kind, m.Flags | version, uint32(len(m.Body))}, m.Body), rights, nil)
	return err
}

// Receive reads one message. The caller must close its descriptors.
// If the process may not open that many, it fails with EMFILE and leaves the message for another call.
func Receive(conn *net.UnixConn) (*Message, error) {
	m := new(Message)
	if err := m.receive(conn); err != nil {
		m.CloseFDs()
		return nil, err
	}
	return m, nil
}

// peekFDs waits for a message, and takes copies of its descriptors. A read would lose those that did not fit.
func (m *Message) peekFDs(conn *net.UnixConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var rightsSize, flags int
	rights := make([]byte, unix.CmsgSpace(4*MaxRegions))
	ended := raw.Read(func(fd uintptr) bool {
		_, rightsSize, flags, _, err = unix.Recvmsg(int(fd), make([]byte, 1), rights, unix.MSG_PEEK|unix.MSG_CMSG_CLOEXEC)
		return !errors.Is(err, unix.EAGAIN)
	})
	if err := cmp.Or(ended, err); err != nil {
		return err
	}
	controls, _ := unix.ParseSocketControlMessage(rights[:rightsSize]) // the kernel wrote them
	for i := range controls {
		fds, _ := unix.ParseUnixRights(&controls[i])
		m.FDs = append(m.FDs, fds...)
	}
	switch {
	case flags&unix.MSG_CTRUNC == 0:
		return nil
	case len(m.FDs) < MaxRegions:
		return fmt.Errorf("cannot take a message's file descriptors: %w", unix.EMFILE)
	}
	return fmt.Errorf("a message brought over %d file descriptors", MaxRegions)
}

func (m *Message) receive(conn *net.UnixConn) error {
	if err := m.peekFDs(conn); err != nil {
		return err
	}
	var h header
	m.Body = make([]byte, binary.Size(h))
	if _, err := io.ReadFull(conn, m.Body); err != nil {
		return err
	}
	_ = m.Decode(&h) // the size is right
	if h.Flags&versionMask != version || h.Size > maxBody {
		return fmt.Errorf("a message with flags %#x and %d bytes is not vhost-user", h.Flags, h.Size)
	}
	m.Kind, m.Flags, m.Body = h.Kind, h.Flags&^versionMask, make([]byte, h.Size)
	_, err := io.ReadFull(conn, m.Body)
	return err
}
