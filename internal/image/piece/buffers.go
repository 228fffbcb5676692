package piece

import "sync"

// bufferStep is the difference between one size of reused buffer and the next.
const bufferStep = 8 << 10

var buffers [BufferSize/bufferStep + 2]sync.Pool // by capacity in steps

// NewBuffer returns room for at most BufferSize bytes. It holds rubbish.
func NewBuffer(size int) []byte {
	steps := (size + bufferStep - 1) / bufferStep
	if buf, ok := buffers[steps].Get().(*[]byte); ok {
		return (*buf)[:size]
	}
	return make([]byte, size, steps*bufferStep)
}

// Recycle offers a buffer for reuse. Nobody may hold a reference to it.
func Recycle(buf []byte) {
	if steps := cap(buf) / bufferStep; steps < len(buffers) {
		buffers[steps].Put(&buf)
	}
}
