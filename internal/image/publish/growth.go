package publish

import (
	"fmt"
	"io"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"swarmboot/internal/image/index"
)

// maxDataRatio is beyond real data, which packs 3 to 10 times. Zeros pack 1,000 times or more.
const maxDataRatio = 100

// A ratio cannot tell a bomb from an honest disk that is nearly empty, so any input may grow by this much more.
// Unpacked bytes cost only time, and saved ones cost room in TMPDIR. Tests lower both.
var (
	freeGrowth int64 = 256 << 30
	freeSaving int64 = 2 << 30
)

// growth bounds what an input may unpack to. journal/judging-sources.md has the reasoning.
type growth struct {
	vouchedFor bool         // The user has given a checksum or a size, so only the limit of any image applies.
	packed     atomic.Int64 // read so far from the outermost packed layer
	counting   bool         // That layer has been found.
	stated     atomic.Int64 // the size that the disk states
}

// expect takes a disk's own word for its size.
func (g *growth) expect(head []byte) {
	_, stated := statedSize(head)
	g.stated.Store(int64(min(stated, index.MaxSize)))
}

// count returns a reader that counts a layer's bytes as packed ones, unless a layer around it is counted.
func (g *growth) count(packed io.Reader) io.Reader {
	if g.counting {
		return packed
	}
	g.counting = true
	return g.counted(packed)
}

func (g *growth) counted(packed io.Reader) io.Reader {
	return readerFunc(func(p []byte) (int, error) {
		n, err := packed.Read(p)
		g.packed.Add(int64(n))
		return n, err
	})
}

// countAtOnce is count for a layer that is not read in order.
func (g *growth) countAtOnce(size int64) {
	if !g.counting {
		g.counting = true
		g.packed.Store(size)
	}
}

// bound makes a reader of unpacked bytes fail once they are too many.
func (g *growth) bound(unpacked io.Reader) io.Reader {
	var total int64
	return readerFunc(func(p []byte) (int, error) {
		n, err := unpacked.Read(p)
		total += int64(n)
		if total > index.MaxSize {
			return 0, fmt.Errorf("it unpacks to more than %d TiB, which is the limit for a disk", index.MaxSize>>40)
		} else if err := g.check(total, freeGrowth+g.stated.Load()); err != nil {
			return 0, err
		}
		return n, err
	})
}

// checkSaved fails once too much has been written to a scratch file.
func (g *growth) checkSaved(written int64) error { return g.check(written, freeSaving) }

func (g *growth) check(total, free int64) error {
	packed := g.packed.Load()
	if g.vouchedFor || packed == 0 || total <= free+maxDataRatio*packed {
		return nil
	}
	return fmt.Errorf("%s unpacked to %s and kept growing, so it may be a decompression bomb; if the disk really is so large, give --size or --sha256",
		humanize.Bytes(uint64(packed)), humanize.Bytes(uint64(total)))
}
