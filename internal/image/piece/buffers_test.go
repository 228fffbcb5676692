package piece

import "testing"

func TestNewBufferHasTheSizeAskedForWhateverWasRecycled(t *testing.T) {
	for _, size := range []int{0, 1, bufferStep - 1, bufferStep, bufferStep + 1, MaxPlain, MaxStored, BufferSize} {
		for _, capacity := range []int{0, max(size-1, 0), size, size + 1, 4 * MaxStored} {
			Recycle(make([]byte, 0, capacity))
			buf := NewBuffer(size)
			if len(buf) != size {
				t.Fatalf("asked for %d bytes and got %d", size, len(buf))
			}
			Recycle(buf[:size/2])
		}
	}
}

func TestABufferHasOneHolderAndIsUsedAgain(t *testing.T) {
	const size = 3*bufferStep - 5
	held, recycled, reuses := map[*byte]bool{}, map[*byte]bool{}, 0
	for i := range 1000 { // many rounds, since a sync.Pool may drop any one buffer
		buf := NewBuffer(size)
		first := &buf[0]
		if held[first] {
			t.Fatal("a buffer was handed out while someone held it")
		}
		if recycled[first] {
			reuses++
		}
		if i%3 == 0 {
			held[first] = true
		} else {
			recycled[first] = true
			Recycle(buf)
		}
	}
	if reuses == 0 {
		t.Fatal("no recycled buffer was used again")
	}
}
