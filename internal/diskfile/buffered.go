package diskfile

import "sync"

// bufferedWrites has the buffered writes that the node has yet to answer. A mapping can store to the bytes of one that has left the kernel.
// The cache then has the store, so its write-back must reach the node after the write. See journal/how-a-file-ends.md. The zero value is empty.
type bufferedWrites struct {
	underWay sync.Map // a bufferedWrite, by the kernel's ID
}

type bufferedWrite struct {
	span
	ended chan struct{}
}

// begin takes each buffered write as it arrives.
func (b *bufferedWrites) begin(id uint64, s span) {
	b.underWay.Store(id, bufferedWrite{s, make(chan struct{})})
}

// end takes any request that has been answered by the node, once [directWrites] knows whether the cache has missed it.
func (b *bufferedWrites) end(id uint64) {
	if write, begun := b.underWay.LoadAndDelete(id); begun {
		close(write.(bufferedWrite).ended)
	}
}

// await returns once the writes that have arrived for some of a range have ended.
// One that arrives later needs no wait, since the kernel takes its bytes from the page, stores and all, as it hands the write over.
func (b *bufferedWrites) await(s span) {
	for _, value := range b.underWay.Range {
		if write := value.(bufferedWrite); write.overlaps(s) {
			<-write.ended
		}
	}
}
