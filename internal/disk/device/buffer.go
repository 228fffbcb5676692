package device

import (
	"math/bits"

	"swarmboot/internal/platform/freelist"
)

const (
	// Headroom fits any reply's header, and keeps the payload on a cache line's edge.
	Headroom = 64

	smallestBuffer = 12 // as a power of two: one page
	largestBuffer  = 25 // MaxPayload
)

// Buffer holds a payload with room before it, so that header and payload leave in one write.
// Its bytes are left over from any disk: fill it all before sending it.
type Buffer struct {
	bytes  []byte
	class  int
	charge charge
}

var bufferPools [largestBuffer + 1]freelist.List[*Buffer]

func bufferClass(size int) int { return max(smallestBuffer, bits.Len(uint(max(size, 1)-1))) }

// bufferBytes is the memory that a payload takes.
func bufferBytes(size int) int64 { return 1 << bufferClass(size) }

func newBuffer(size int, c charge) *Buffer {
	class := bufferClass(size)
	b := bufferPools[class].Get(func() *Buffer { return &Buffer{bytes: make([]byte, Headroom+1<<class), class: class} })
	b.bytes, b.charge = b.bytes[:Headroom+size], c
	return b
}

// Payload has the size that was reserved.
func (b *Buffer) Payload() []byte { return b.bytes[Headroom:] }

// After returns header followed by the payload.
func (b *Buffer) After(header []byte) []byte {
	whole := b.bytes[Headroom-len(header):]
	copy(whole, header)
	return whole
}

// Release gives the memory back. It is called once, and no slice of the buffer may be used afterwards.
func (b *Buffer) Release() {
	c := b.charge
	b.charge = charge{}
	bufferPools[b.class].Put(b)
	c.refund()
}
