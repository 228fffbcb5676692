package piece

import "swarmboot/internal/platform/freelist"

// bufferStep is the difference between one size of reused buffer and the next.
const bufferStep = 8 << 10

var buffers [BufferSize/bufferStep + 2]freelist.List[[]byte] // by capacity in steps

// NewBuffer returns room for at most BufferSize bytes. It holds rubbish.
func NewBuffer(size int) []byte {
	steps := (size + bufferStep - 1) / bufferStep
	return buffers[steps].Get(func() []byte { return make([]byte, steps*bufferStep) })[:size]
}

// Recycle offers a buffer for reuse. Nobody may hold a reference to it.
func Recycle(buf []byte) {
	if steps := cap(buf) / bufferStep; steps < len(buffers) {
		buffers[steps].Put(buf)
	}
}
