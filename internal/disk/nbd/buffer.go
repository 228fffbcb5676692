package nbd

import (
	"math/bits"
	"sync"
)

const (
	headroom       = 64 // fits any reply's header, and keeps the payload on a cache line's edge
	smallestBuffer = 12 // as a power of two
	largestBuffer  = 25 // maxPayload
)

// buffer holds a payload with room before it, so that header and payload leave in one write.
type buffer struct {
	bytes []byte
	class int
}

var bufferPools [largestBuffer + 1]sync.Pool

func bufferClass(size int) int { return max(smallestBuffer, bits.Len(uint(max(size, 1)-1))) }

// newBuffer returns a buffer with a payload of size bytes, left over from any disk: fill it all before sending it.
func newBuffer(size int) *buffer {
	class := bufferClass(size)
	b, _ := bufferPools[class].Get().(*buffer)
	if b == nil {
		b = &buffer{make([]byte, headroom+1<<class), class}
	}
	b.bytes = b.bytes[:headroom+size]
	return b
}

func (b *buffer) payload() []byte { return b.bytes[headroom:] }

// after returns header followed by the payload.
func (b *buffer) after(header []byte) []byte {
	whole := b.bytes[headroom-len(header):]
	copy(whole, header)
	return whole
}

func (b *buffer) release() { bufferPools[b.class].Put(b) }
