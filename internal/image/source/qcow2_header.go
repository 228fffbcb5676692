package source

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"swarmboot/internal/image/index"
)

const (
	qcow2Magic   = "QFI\xfb"
	maxL1Entries = 4 << 20 // as in QEMU

	backingFormatExtension = 0xe2792aca
)

// The features that a reader of qcow2 must know.
const (
	staleRefcountsFeature = 1 << iota
	corruptFeature
	dataFileFeature
	compressionFeature
	subclusterFeature
	firstUnknownFeature
)

type qcow2Header struct {
	size, cluster int64
	entryBytes    int64 // in an L2 table
	l1Offset      int64
	zstd          bool
	hasZeroFlag   bool // in its L2 entries, which version 2 has not

	refcountOffset, refcountBytes int64 // of the table
	refcountBits                  int64

	backingName   string
	backingFormat Format
}

func isQcow2(head []byte) bool { return has(head, 0, qcow2Magic) }

// tableSpan is how much of the disk one L2 table maps.
func (h *qcow2Header) tableSpan() int64 { return h.cluster / h.entryBytes * h.cluster }

func (h *qcow2Header) l1Bytes() int64 { return (h.size + h.tableSpan() - 1) / h.tableSpan() * 8 }

var errDamagedHeader = errors.New("its header is damaged, or the disk is too large")

// readQcow2Header trusts nothing in the file.
func readQcow2Header(file *rawFile) (h qcow2Header, err error) {
	head, err := readHead(file, min(file.size, 2<<20)) // the largest cluster
	switch {
	case err != nil:
		return h, err
	case !isQcow2(head):
		return h, errors.New("it does not start with a qcow2 header")
	case len(head) < sectorSize:
		return h, errors.New("it is truncated")
	}
	be32 := func(at int) uint64 { return uint64(binary.BigEndian.Uint32(head[at:])) }
	be64 := func(at int) uint64 { return binary.BigEndian.Uint64(head[at:]) }
	version, nameOffset, nameBytes, clusterBits, size, encryption := be32(4), be64(8), be32(16), be32(20), be64(24), be32(32)
	l1Entries, l1Offset, refcountOffset, refcountClusters := be32(36), be64(40), be64(48), be32(56)
	features, refcountOrder, headerBytes := uint64(0), uint64(4), uint64(72)
	if version == 3 {
		features, refcountOrder, headerBytes = be64(72), be32(96), be32(100)
	}
	if nameOffset < uint64(len(head)) && nameOffset > 0 && nameBytes < 1024 {
		h.backingName = string(head[nameOffset:min(nameOffset+nameBytes, uint64(len(head)))])
	}
	h.zstd, h.hasZeroFlag = features&compressionFeature != 0, version == 3
	switch {
	case version != 2 && version != 3:
		return h, fmt.Errorf("it is qcow version %d; %s", version, convert)
	case encryption != 0:
		return h, errors.New("it is an encrypted qcow2 image; " + convert)
	case features&corruptFeature != 0:
		return h, errors.New("QEMU has marked it as corrupt; run `qemu-img check`")
	case features&dataFileFeature != 0:
		return h, errors.New("it keeps its data in an external data file; " + convert)
	case features >= firstUnknownFeature || h.zstd && head[104] != 1:
		return h, errors.New("it uses a feature of qcow2 that is unknown here; " + convert)
	case clusterBits < 9 || clusterBits > 21 || size > index.MaxSize || l1Entries > maxL1Entries || refcountOrder > 6:
		return h, errDamagedHeader
	case version == 3 && headerBytes < 104, features&subclusterFeature != 0 && 1<<clusterBits < subclusters*sectorSize:
		return h, errDamagedHeader
	case max(l1Offset, l1Offset+8*l1Entries, refcountOffset, headerBytes) > uint64(file.size):
		return h, errors.New("it is truncated")
	case nameOffset > 0 && uint64(len(h.backingName)) != nameBytes:
		return h, errDamagedHeader
	}
	h.size, h.cluster, h.entryBytes, h.l1Offset = int64(size), 1<<clusterBits, 8, int64(l1Offset)
	h.refcountOffset, h.refcountBytes, h.refcountBits = int64(refcountOffset), int64(refcountClusters)*h.cluster, 1<<refcountOrder
	if features&subclusterFeature != 0 {
		h.entryBytes = 16
	}
	if h.l1Bytes() > int64(8*l1Entries) || h.l1Offset%h.cluster != 0 || headerBytes > uint64(h.cluster) {
		return h, errDamagedHeader
	}
	h.backingFormat = Format(findExtension(head[headerBytes:min(h.cluster, file.size)], backingFormatExtension))
	return h, nil
}

func findExtension(list []byte, want uint32) []byte {
	for len(list) >= 8 {
		kind, length := binary.BigEndian.Uint32(list), int(binary.BigEndian.Uint32(list[4:]))
		list = list[8:]
		if kind == 0 || length > len(list) {
			break
		} else if kind == want {
			return list[:length]
		}
		list = list[min(len(list), (length+7)&^7):]
	}
	return nil
}

// fillsFile reports whether the file has no more in it than the image. One that a guest wrote on its raw disk stops
// short, but so does a real one whose last clusters were freed, as by deleting a snapshot. Those are few, or else the
// file's length is one that no disk has. An image that names a backing file gets no such benefit of the doubt.
func (h *qcow2Header) fillsFile(file *rawFile) bool {
	const fewClusters, diskUnit = 8, 1 << 20
	last := (file.size - 1) / h.cluster
	if h.backingName != "" {
		return h.usesCluster(file, last)
	}
	for cluster := last; cluster >= 0 && cluster > last-fewClusters; cluster-- {
		if h.usesCluster(file, cluster) {
			return true
		}
	}
	return file.size%sectorSize != 0 || file.size%h.cluster == 0 && file.size%diskUnit != 0
}

// usesCluster reports whether a cluster of the file has a reference.
func (h *qcow2Header) usesCluster(file *rawFile, cluster int64) bool {
	perBlock := h.cluster * 8 / h.refcountBits
	entry, count := make([]byte, 8), make([]byte, (h.refcountBits+7)/8)
	if at := cluster / perBlock * 8; at >= h.refcountBytes || file.Read(entry, h.refcountOffset+at) != nil {
		return false
	}
	block, bit := int64(binary.BigEndian.Uint64(entry)&offsetMask), cluster%perBlock*h.refcountBits
	if block == 0 || file.Read(count, block+bit/8) != nil {
		return false
	}
	if h.refcountBits < 8 {
		count[0] &= (1<<h.refcountBits - 1) << (bit % 8)
	}
	return slices.Max(count) != 0
}

// refuseDoubtfulQcow2 fails if a file that starts like qcow2 may be a raw disk, since a guest can write any header.
// However sound the header is, that is no reason to follow it to another file.
func refuseDoubtfulQcow2(l *layer, following bool) error {
	h, err := readQcow2Header(l.file)
	var doubt string
	switch {
	case err != nil:
		doubt = err.Error()
	case !h.fillsFile(l.file):
		doubt = "that image does not reach the file's end, or is truncated"
	case following && h.backingName != "":
		doubt = "nothing else says that it is an image"
	default:
		return nil
	}
	header := "a qcow2 header"
	if h.backingName != "" {
		header += fmt.Sprintf(" that names the backing file %q", WithoutSecrets(h.backingName))
	}
	return fmt.Errorf("%s starts with %s, but %s. %s", l.name, header, doubt, l.howToSettle(kindOfFormat(Qcow2)))
}

// readQcow2 returns an image without its backing file.
func readQcow2(file *rawFile) (*qcow2Disk, error) {
	h, err := readQcow2Header(file)
	if err != nil {
		return nil, err
	}
	q := &qcow2Disk{qcow2Header: h, file: file, l1: make([]byte, h.l1Bytes())}
	return q, file.Read(q.l1, h.l1Offset)
}

func (in *Input) openQcow2(ctx context.Context, l *layer) (disk, int64, error) {
	q, err := readQcow2(l.file)
	switch {
	case err != nil:
		return nil, 0, fmt.Errorf("cannot read %s as qcow2: %w", l.name, err)
	case !in.growth.vouchedFor && q.repeatsItself():
		return nil, 0, fmt.Errorf("%s maps the same bytes into its disk again and again, so it is damaged or a decompression bomb; run `qemu-img check`", l.name)
	case q.backingName == "" || in.config.ownDataOnly:
	case in.config.OpenBase != nil:
		var base Base
		base, err = in.config.OpenBase(ctx)
		if err == nil {
			q.backing, q.backingSize, in.hasBase = base.Disk, base.Size, true
			err = in.proveBase(ctx, l, q.qcow2Header, base)
		}
	default:
		q.backing, q.backingSize, err = in.openBacking(ctx, l, q.backingName, q.backingFormat)
	}
	return q, q.size, err
}
