package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
)

// HeaderSize is the length of the part that all frames share. A tail follows it:
// Data for Piece, Keys for Have, and Addr for Hello and Refuse.
const HeaderSize = 52

// ErrMalformed marks a frame that breaks the protocol.
var ErrMalformed = errors.New("malformed frame")

var be = binary.BigEndian

// Append encodes m without m.Data, which the caller sends right after it.
func Append(buf []byte, m *Message) []byte {
	if m.Stripe != 0 {
		buf = Append(buf, &Message{Kind: stripe, Guest: Guest(m.Stripe)})
	}
	buf = append(buf, byte(m.Kind), byte(m.Urgency), byte(m.Mode), byte(m.Rank))
	if m.Kind == Piece {
		buf = be.AppendUint32(buf, micros(m.Origin))
	} else {
		buf = be.AppendUint32(buf, uint32(m.Guest))
	}
	buf = be.AppendUint32(buf, m.Size)
	buf = be.AppendUint32(buf, micros(m.Time))
	buf = be.AppendUint32(buf, uint32(m.TailSize()))
	name := m.Name
	copy(name[:], m.Site)
	buf = append(append(buf, name[:]...), m.Addr...)
	for _, key := range m.Keys {
		buf = be.AppendUint64(buf, key)
	}
	return buf
}

func micros(d time.Duration) uint32 { return uint32(min(max(d.Microseconds(), 0), math.MaxUint32)) }

// TailSize is the number of bytes that follow the header.
func (m *Message) TailSize() int { return len(m.Data) + len(m.Addr) + 8*len(m.Keys) }

// Decoder reads frames from a stream.
type Decoder struct {
	From   io.Reader
	header [HeaderSize]byte
}

// Read decodes the next frame into m. Its slices are the caller's own.
func (d *Decoder) Read(m *Message) error {
	err := d.readFrame(m)
	if err == nil && m.Kind == stripe {
		number := uint32(m.Guest)
		err = d.readFrame(m)
		m.Stripe = number
	}
	return err
}

func (d *Decoder) readFrame(m *Message) error {
	h := d.header[:]
	if _, err := io.ReadFull(d.From, h); err != nil {
		return err
	}
	*m = Message{
		Kind: Kind(h[0]), Urgency: piece.Urgency(h[1]), Mode: Mode(h[2]), Rank: grid.Rank(h[3]), Guest: Guest(be.Uint32(h[4:])),
		Size: be.Uint32(h[8:]), Time: time.Duration(be.Uint32(h[12:])) * time.Microsecond, Name: piece.Name(h[20:]),
	}
	if m.Kind == Piece {
		m.Guest, m.Origin = 0, time.Duration(m.Guest)*time.Microsecond
	}
	if m.Kind == Hello {
		m.Name, m.Site = piece.Name{}, string(bytes.TrimRight(h[20:], "\x00"))
	}
	length := be.Uint32(h[16:])
	switch {
	case m.Kind < Hello || m.Kind > Mark || m.Urgency > piece.Idle || m.Mode > Insist || m.Size > piece.MaxStored:
		return fmt.Errorf("%w: a field of its header %x is out of range", ErrMalformed, h[:12])
	case length > maxTail(m.Kind) || m.Kind == Have && length%8 != 0:
		return fmt.Errorf("%w: kind %d cannot have a tail of %d bytes", ErrMalformed, m.Kind, length)
	case length == 0:
		return nil
	}
	tail := piece.NewBuffer(int(length))
	if _, err := io.ReadFull(d.From, tail); err != nil {
		return err
	}
	switch m.Kind {
	case Piece:
		m.Data = tail
		return nil
	case Have:
		m.Keys = make([]uint64, length/8)
		for i := range m.Keys {
			m.Keys[i] = be.Uint64(tail[8*i:])
		}
	default:
		m.Addr = string(tail)
	}
	piece.Recycle(tail)
	return nil
}

func maxTail(kind Kind) uint32 {
	switch kind {
	case Piece:
		return piece.MaxStored
	case Have:
		return 8 * MaxKeys
	case Hello, Refuse:
		return MaxAddr
	default:
		return 0
	}
}
