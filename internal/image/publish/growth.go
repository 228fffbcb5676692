package publish

import (
	"cmp"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/dustin/go-humanize"
)

// A ratio cannot tell a bomb from an honest disk that is mostly empty, so a disk may also grow to the size that it
// states. journal/sources.md has the reasoning.
const (
	maxDataRatio  = 100       // files pack 3 to 10 times; zeros 1,000 times or more
	maxStatedSize = 256 << 30 // a bomb can state a size too, and this much takes minutes
)

// freeGrowth is allowed to any input, since it takes only a second or two. Tests lower it.
var freeGrowth int64 = 2 << 30

// growth bounds what an input may unpack to.
type growth struct {
	packed   atomic.Int64 // read so far
	expected atomic.Int64 // the disk's size, if there is word of it
}

// expect takes the user's word for the disk's size, or else the disk's own.
func (g *growth) expect(given int64, head []byte) {
	_, stated := statedSize(head)
	g.expected.Store(cmp.Or(given, int64(min(stated, maxStatedSize))))
}

// bound makes a reader of unpacked bytes fail once they are too many.
func (g *growth) bound(unpacked io.Reader) io.Reader {
	var total int64
	return readerFunc(func(p []byte) (int, error) {
		n, err := unpacked.Read(p)
		total += int64(n)
		if packed := g.packed.Load(); total-g.expected.Load() > freeGrowth+maxDataRatio*packed {
			return 0, fmt.Errorf("%s unpacked to %s and kept growing, so it may be a decompression bomb; if the disk really is so large, give its --size",
				humanize.Bytes(uint64(packed)), humanize.Bytes(uint64(total)))
		}
		return n, err
	})
}
