package source

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/streams"
)

// maxDataRatio is beyond real data, which packs 3 to 10 times. Zeros pack 1,000 times or more.
const maxDataRatio = 100

// A ratio cannot tell a bomb from an honest disk that is nearly empty, so any input may grow by this much more.
// Tests lower these.
var (
	freeGrowth  int64 = 256 << 30 // Zeros cost only time.
	freeData    int64 = 2 << 30   // Other bytes cost room, in the store or in TMPDIR.
	freeBlank   int64 = 32 << 30  // of zeros before any data, which a disk with anything on it has near its start
	unsuspected int64 = 64 << 20  // Beyond this, it is worth asking a file how much it holds.
)

// growth bounds what an input may unpack to. journal/judging-sources.md has the reasoning.
type growth struct {
	vouchedFor bool         // The user has given a checksum or a size, so only the limit of any image applies.
	packed     atomic.Int64 // read so far from the outermost packed layer
	counting   bool         // That layer has been found.
	stated     atomic.Int64 // the size that the disk states

	wholeFile  int64        // the length of that layer, if it is a file that can be measured
	wholeTotal func() int64 // what it then holds at least; else nil
}

// foresee lets a file be refused long before it has been unpacked as far as its bound.
func (g *growth) foresee(packed int64, measure func() int64) {
	if !g.counting {
		g.wholeFile, g.wholeTotal = packed, sync.OnceValue(measure)
	}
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
	return streams.ReaderFunc(func(p []byte) (int, error) {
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
	var total, data int64
	return streams.ReaderFunc(func(p []byte) (int, error) {
		n, err := unpacked.Read(p)
		total, data = total+int64(n), data+countData(p[:n])
		if total > index.MaxSize {
			return 0, fmt.Errorf("it unpacks to more than %d TiB, which is the limit for a disk", index.MaxSize>>40)
		}
		stated := g.stated.Load()
		free := freeGrowth + stated
		if data == 0 {
			free = freeBlank
		}
		if err := cmp.Or(g.check(total, free), g.check(data, freeData+min(stated, freeGrowth))); err != nil {
			return 0, err
		}
		if g.check(total, unsuspected) != nil && g.wholeTotal != nil {
			return n, cmp.Or(g.judge(g.wholeFile, g.wholeTotal(), freeGrowth+stated), err)
		}
		return n, err
	})
}

// countData returns how many bytes are in blocks that are not all zeros.
func countData(p []byte) (data int64) {
	for block := range slices.Chunk(p, piece.BlockSize) {
		if !bytes.Equal(block, zeroChunk[:len(block)]) {
			data += int64(len(block))
		}
	}
	return data
}

// checkSaved fails once too much has been written to a scratch file.
func (g *growth) checkSaved(written int64) error { return g.check(written, freeData) }

func (g *growth) check(total, free int64) error { return g.judge(g.packed.Load(), total, free) }

func (g *growth) judge(packed, total, free int64) error {
	if g.vouchedFor || packed == 0 || total <= free+maxDataRatio*packed {
		return nil
	}
	return fmt.Errorf("%s unpacks to at least %s, so it may be a decompression bomb; if the disk really is so large, give --size or --sha256",
		humanize.Bytes(uint64(packed)), humanize.Bytes(uint64(total)))
}

// refuseOversize fails if a disk, or something that is part of it, says that it is larger than any image may be.
func refuseOversize(name string, size float64) error {
	if size > index.MaxSize {
		return fmt.Errorf("%s describes a disk of %.0f bytes; the limit is %d TiB", name, size, index.MaxSize>>40)
	}
	return nil
}
