package export

import (
	"bufio"
	"encoding/binary"
	"io"
	"os"
)

const (
	clusterBits = 16
	cluster     = 1 << clusterBits
	perTable    = cluster / 8 // the entries of an L2 table, or of one cluster of the L1 or refcount table
	perBlock    = cluster / 2 // the 16-bit counts of a refcount block
	copied      = 1 << 63     // in an L1 or L2 entry: the cluster's refcount is 1
	sector      = 512
)

// qcow2Header is that of version 3.
type qcow2Header struct {
	Magic                               [4]byte
	Version                             uint32
	BackingOffset                       uint64
	BackingSize, ClusterBits            uint32
	Size                                uint64
	Encryption, L1Entries               uint32
	L1Offset, RefcountOffset            uint64
	RefcountClusters, Snapshots         uint32
	SnapshotsOffset                     uint64
	Incompatible, Compatible, Autoclear uint64
	RefcountOrder, Length               uint32
}

// qcow2Layout puts the header in the first cluster, then the clusters with data in the disk's order, and last the
// L2 tables, the L1 table, the refcount blocks and the refcount table. Every cluster is used once.
type qcow2Layout struct {
	runs []run
	data int64 // clusters in all runs
}

// run is a stretch of the disk's clusters that have data.
type run struct{ first, end int64 }

func (q *qcow2Layout) place(offset, length int64) int64 {
	first, end := offset/cluster, divideUp(offset+length, cluster)
	if len(q.runs) == 0 || q.runs[len(q.runs)-1].end < first {
		q.runs = append(q.runs, run{first, first})
	}
	last := &q.runs[len(q.runs)-1]
	q.data, last.end = q.data+end-last.end, end
	return (1+q.data-end)*cluster + offset
}

func (q *qcow2Layout) finish(file *os.File, size int64) error {
	out := &clusterWriter{next: 1 + q.data}
	out.Writer = bufio.NewWriterSize(io.NewOffsetWriter(file, out.next*cluster), 16*cluster)
	l1 := q.writeL2Tables(out, size)
	header := qcow2Header{
		Magic: [4]byte{'Q', 'F', 'I', 0xfb}, Version: 3, ClusterBits: clusterBits, RefcountOrder: 4,
		Size:      uint64(divideUp(size, sector) * sector), // QEMU would drop a last part of a sector
		L1Entries: uint32(len(l1)), L1Offset: out.table(l1),
	}
	header.RefcountOffset, header.RefcountClusters = writeRefcounts(out)
	header.Length = uint32(binary.Size(header))
	if err := out.Flush(); err != nil {
		return err
	}
	return binary.Write(io.NewOffsetWriter(file, 0), binary.BigEndian, header)
}

// writeL2Tables returns the L1 table.
func (q *qcow2Layout) writeL2Tables(out *clusterWriter, size int64) []uint64 {
	l1, l2 := make([]uint64, divideUp(size, perTable*cluster)), make([]uint64, perTable)
	open, inFile := int64(-1), uint64(1)
	flush := func() {
		if open >= 0 {
			l1[open] = copied | out.table(l2)
			clear(l2)
		}
	}
	for _, r := range q.runs {
		for onDisk := r.first; onDisk < r.end; onDisk, inFile = onDisk+1, inFile+1 {
			if onDisk/perTable != open {
				flush()
				open = onDisk / perTable
			}
			l2[onDisk%perTable] = copied | inFile*cluster
		}
	}
	flush()
	return l1
}

// writeRefcounts ends the file, and returns the refcount table's offset and its length in clusters.
func writeRefcounts(out *clusterWriter) (offset uint64, clusters uint32) {
	// The blocks and their table count themselves too, so their number is a fixed point.
	var blocks, total int64
	for total = out.next; blocks*perBlock < total; total = out.next + blocks + divideUp(blocks, perTable) {
		blocks = divideUp(total, perBlock)
	}
	table := make([]uint64, blocks)
	for i := range blocks {
		block := make([]byte, 0, cluster)
		for range min(perBlock, total-i*perBlock) {
			block = binary.BigEndian.AppendUint16(block, 1)
		}
		table[i] = out.clusters(block)
	}
	return out.table(table), uint32(divideUp(blocks, perTable))
}

// clusterWriter appends whole clusters. Flush reports any failure.
type clusterWriter struct {
	*bufio.Writer
	next int64 // the number of the next cluster
}

// clusters pads data with zeros, and returns its offset in the file.
func (w *clusterWriter) clusters(data []byte) (offset uint64) {
	count := divideUp(int64(len(data)), cluster)
	_, _ = w.Write(append(data, make([]byte, count*cluster-int64(len(data)))...))
	w.next += count
	return uint64(w.next-count) * cluster
}

func (w *clusterWriter) table(entries []uint64) (offset uint64) {
	data, _ := binary.Append(nil, binary.BigEndian, entries) // fails only for a type of no fixed size
	return w.clusters(data)
}

func divideUp(n, unit int64) int64 { return (n + unit - 1) / unit }
