package source

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"
)

// The parts of an entry in a qcow2 table.
const (
	offsetMask     = 1<<56 - 512
	zeroFlag       = 1 << 0
	compressedFlag = 1 << 62
	subclusters    = 32
)

// qcow2Disk is the disk that a qcow2 file describes.
type qcow2Disk struct {
	qcow2Header
	file *rawFile
	l1   []byte

	backing     disk // nil if there is none
	backingSize int64

	holeStart, holeEnd int64 // the last answer of nextOwnData, which a dense backing file would ask for again and again
}

type extentKind uint8

const (
	inBacking extentKind = iota
	allZeros
	inFile
	compressed
)

// An extent is a range of the disk that is stored in one way.
type extent struct {
	kind        extentKind
	off, length int64
	at          int64 // in the file
	packed      int64 // the most bytes that a compressed cluster takes there
}

// extents maps the disk from off to end, or to the end of off's L2 table if that comes first.
func (q *qcow2Disk) extents(off, end int64) ([]extent, error) {
	tableSpan := q.tableSpan()
	end = min(end, (off/tableSpan+1)*tableSpan)
	table := q.tableAt(off)
	if table == 0 {
		return []extent{{kind: inBacking, off: off, length: end - off}}, nil
	}
	first, last := off/q.cluster, (end-1)/q.cluster
	entries := make([]byte, (last-first+1)*q.entryBytes)
	if table%q.cluster != 0 {
		return nil, q.damaged(off)
	} else if err := q.file.Read(entries, table+off%tableSpan/q.cluster*q.entryBytes); err != nil {
		return nil, err
	}
	var list []extent
	for entry := range slices.Chunk(entries, int(q.entryBytes)) {
		for stop := min(end, (off/q.cluster+1)*q.cluster); off < stop; {
			e, ok := q.locate(entry, off)
			if !ok {
				return nil, q.damaged(off)
			}
			e.length = min(e.length, stop-off)
			off += e.length
			if n := len(list) - 1; n >= 0 && list[n].continuesIn(e) {
				list[n].length += e.length
			} else {
				list = append(list, e)
			}
		}
	}
	return list, nil
}

func (e extent) continuesIn(next extent) bool {
	return e.kind == next.kind && e.kind != compressed && (e.kind != inFile || e.at+e.length == next.at)
}

// locate reads an L2 entry for the rest of off's cluster or subcluster, and reports whether the entry is valid.
func (q *qcow2Disk) locate(entry []byte, off int64) (extent, bool) {
	word, inside := binary.BigEndian.Uint64(entry), off%q.cluster
	e := extent{off: off, length: q.cluster - inside}
	if word&compressedFlag != 0 {
		sectorCounts := uint64(q.cluster / 256)
		e.kind, e.at = compressed, int64(word%(compressedFlag/sectorCounts))
		e.packed = int64(word%compressedFlag/(compressedFlag/sectorCounts)+1)*sectorSize - e.at%sectorSize
		return e, true
	}
	at := int64(word & offsetMask)
	stored, zero := at != 0, word&zeroFlag != 0
	if len(entry) > 8 {
		zeroMap, storedMap := binary.BigEndian.Uint32(entry[8:]), binary.BigEndian.Uint32(entry[12:])
		if zeroMap&storedMap != 0 || storedMap != 0 && at == 0 {
			return e, false
		}
		size := q.cluster / subclusters
		stored, zero = storedMap>>(inside/size)&1 != 0, zeroMap>>(inside/size)&1 != 0
		if mixed := func(bits uint32) bool { return bits != 0 && ^bits != 0 }; mixed(zeroMap) || mixed(storedMap) {
			e.length = size - inside%size
		}
	}
	if zero {
		e.kind = allZeros
	} else if stored {
		e.kind, e.at = inFile, at+inside
	}
	return e, at%q.cluster == 0 && (q.hasZeroFlag || !zero)
}

// repeatsItself reports whether the tables use far more of the file than there is. QEMU uses each of its bytes once.
// Whatever is damaged or past the file's end is left for a read to report.
func (q *qcow2Disk) repeatsItself() bool {
	const leastCompressed = 16 // Such a cluster's length is known only to the sector.
	left := 2 * q.file.size
	for off := int64(0); off < q.size && left >= 0; off += q.tableSpan() {
		if q.tableAt(off) == 0 {
			continue
		}
		extents, err := q.extents(off, q.size)
		if err != nil {
			break
		}
		left -= (min(q.tableSpan(), q.size-off) / q.cluster) * q.entryBytes
		for _, e := range extents {
			switch {
			case e.at >= q.file.size:
			case e.kind == inFile:
				left -= min(e.length, q.file.size-e.at)
			case e.kind == compressed:
				left -= max(leastCompressed, e.packed-sectorSize)
			}
		}
	}
	return left < 0
}

// tableAt returns where the L2 table for an offset of the disk is in the file, or 0 if there is none.
func (q *qcow2Disk) tableAt(off int64) int64 {
	return int64(binary.BigEndian.Uint64(q.l1[off/q.tableSpan()*8:]) & offsetMask)
}

func (q *qcow2Disk) damaged(off int64) error {
	return fmt.Errorf("%s is damaged or truncated near offset %d of its disk; run `qemu-img check`", q.file.Name(), off)
}

func (q *qcow2Disk) Read(p []byte, off int64) error {
	for len(p) > 0 {
		extents, err := q.extents(off, off+int64(len(p)))
		if err != nil {
			return err
		}
		for _, e := range extents {
			if err := q.readExtent(p[:e.length], e); err != nil {
				return err
			}
			p, off = p[e.length:], off+e.length
		}
	}
	return nil
}

func (q *qcow2Disk) readExtent(p []byte, e extent) error {
	switch {
	case e.kind == inFile:
		return q.file.Read(p, e.at)
	case e.kind == compressed:
		return q.decompress(p, e)
	case e.kind == inBacking && e.off < q.backingSize:
		inside := min(e.length, q.backingSize-e.off)
		clear(p[inside:])
		return q.backing.Read(p[:inside], e.off)
	}
	clear(p)
	return nil
}

// A decompressor is the memory for decompressing one cluster.
type decompressor struct {
	packed, plain []byte
	flate         io.ReadCloser
	zstd          *zstd.Decoder
}

var decompressors = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(8<<20)) // valid options
	return &decompressor{flate: flate.NewReader(nil), zstd: decoder}
}}

func (q *qcow2Disk) decompress(p []byte, e extent) error {
	d := decompressors.Get().(*decompressor)
	defer decompressors.Put(d)
	length := max(1, min(e.packed, q.file.size-e.at)) // the file may end inside its last sector
	d.packed, d.plain = slices.Grow(d.packed[:0], int(length))[:length], slices.Grow(d.plain[:0], int(q.cluster))[:q.cluster]
	err := q.file.Read(d.packed, e.at)
	if err != nil {
		return err
	}
	var plain io.Reader
	if packed := bytes.NewReader(d.packed); q.zstd {
		plain, err = d.zstd, d.zstd.Reset(packed)
	} else {
		plain, err = d.flate, d.flate.(flate.Resetter).Reset(packed, nil)
	}
	if err == nil {
		_, err = io.ReadFull(plain, d.plain)
	}
	if err != nil {
		return q.damaged(e.off)
	}
	copy(p, d.plain[e.off%q.cluster:])
	return nil
}

func (q *qcow2Disk) NextData(off int64) int64 {
	if off < q.holeStart || off >= q.holeEnd {
		q.holeStart, q.holeEnd = off, q.nextOwnData(off)
	}
	if off < q.backingSize {
		if next := q.backing.NextData(off); next < q.backingSize {
			return min(next, q.holeEnd)
		}
	}
	return q.holeEnd
}

// nextOwnData is nextData without the backing file.
func (q *qcow2Disk) nextOwnData(off int64) int64 {
	for step := int64(firstSearch); off < q.size; step = min(2*step, q.tableSpan()) {
		extents, err := q.extents(off, min(q.size, off+step))
		if err != nil {
			return off // reading there reports it
		}
		for _, e := range extents {
			if e.kind == compressed {
				return off
			}
			if e.kind == inFile { // a preallocated cluster may be a hole in the file
				if hole := q.file.NextData(e.at) - e.at; hole < e.length {
					return off + max(0, hole)
				}
			}
			off += e.length
		}
	}
	return off
}

// firstSearch is how far nextData looks at first. Data usually follows soon.
const firstSearch = 2 << 20
