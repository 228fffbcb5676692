package publish

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"
	"github.com/lima-vm/go-qcow2reader/image"
	"github.com/lima-vm/go-qcow2reader/image/qcow2"
	qcow2log "github.com/lima-vm/go-qcow2reader/log"

	"swarmboot/internal/index"
)

const maxBackingFiles = 32

func init() {
	qcow2log.SetWarnFunc(func(string) {}) // checkQcow2Header refuses what matters
	qcow2.SetDecompressor(qcow2.CompressionTypeZlib, pooled(func() (io.Reader, func(io.Reader) error) {
		r := flate.NewReader(nil)
		return r, func(from io.Reader) error { return r.(flate.Resetter).Reset(from, nil) }
	}))
	qcow2.SetDecompressor(qcow2.CompressionTypeZstd, pooled(func() (io.Reader, func(io.Reader) error) {
		r, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(8<<20)) // valid options
		return r, r.Reset
	}))
}

// clusterReader decompresses one cluster after another.
type clusterReader struct {
	reader io.Reader
	reset  func(io.Reader) error
	pool   *sync.Pool
}

func pooled(create func() (io.Reader, func(io.Reader) error)) qcow2.Decompressor {
	pool := new(sync.Pool)
	pool.New = func() any {
		reader, reset := create()
		return &clusterReader{reader, reset, pool}
	}
	return func(from io.Reader) (io.ReadCloser, error) {
		c := pool.Get().(*clusterReader)
		return c, c.reset(from)
	}
}

// Read fills p, since the library would answer a short read by decompressing the cluster again.
func (c *clusterReader) Read(p []byte) (int, error) {
	n, err := io.ReadFull(c.reader, p)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (c *clusterReader) Close() error {
	c.pool.Put(c)
	return nil
}

func isQcow2(head []byte) bool { return has(head, 0, qcow2.Magic) }

// checkQcow2Header comes before the library, which trusts the header's sizes and opens any file that it names.
func checkQcow2Header(head []byte, fileSize int64, followBacking bool) error {
	if len(head) < 512 {
		return errors.New("it is truncated")
	}
	be32 := func(at int) uint64 { return uint64(binary.BigEndian.Uint32(head[at:])) }
	be64 := func(at int) uint64 { return binary.BigEndian.Uint64(head[at:]) }
	version, backing, clusterBits, size, encryption := be32(4), be64(8), be32(20), be64(24), be32(32)
	l1Entries, l1Offset, refcountOffset := be32(36), be64(40), be64(48)
	var features uint64
	if version == 3 {
		features = be64(72)
	}
	switch {
	case version != 2 && version != 3:
		return fmt.Errorf("it is qcow version %d; %s", version, convert)
	case encryption != 0:
		return errors.New("it is an encrypted qcow2 image; " + convert)
	case features&(1<<qcow2.IncompatibleFeaturesCorruptBit) != 0:
		return errors.New("QEMU has marked it as corrupt; run `qemu-img check`")
	case features&(1<<qcow2.IncompatibleFeaturesExternalDataFileBit) != 0:
		return errors.New("it keeps its data in an external data file; " + convert)
	case backing != 0 && !followBacking:
		return errors.New("it has a backing file; give --follow-backing to publish that file's content too")
	case clusterBits < 9 || clusterBits > 21 || size > index.MaxSize || l1Entries > 4<<20 || be32(60) > 65536:
		return errors.New("its header is damaged, or the disk is too large")
	case max(l1Offset, l1Offset+8*l1Entries, refcountOffset) > uint64(fileSize):
		return errors.New("it is truncated")
	}
	return nil
}

func (in *input) openQcow2(raw *rawFile, head []byte, c Config, depth int) (disk, int64, error) {
	var backingErr error
	openBacking := func(opened io.ReaderAt, format image.Type) (image.Image, error) {
		var b backingDisk
		b.disk, b.size, backingErr = in.openBacking(opened.(*os.File), format, c, depth+1)
		return b, backingErr
	}
	var img *qcow2.Qcow2
	err := checkQcow2Header(head, raw.size, c.FollowBacking)
	if err == nil {
		img, err = qcow2.Open(raw, openBacking)
	}
	if backingErr != nil {
		return nil, 0, backingErr
	}
	if err == nil {
		err = img.Readable()
	}
	if err != nil {
		return nil, 0, fmt.Errorf("cannot read %s as qcow2: %w", raw.Name(), err)
	}
	return qcow2Disk{img}, img.Size(), nil
}

func (in *input) openBacking(file *os.File, format image.Type, c Config, depth int) (disk, int64, error) {
	in.files = append(in.files, file)
	if depth > maxBackingFiles {
		return nil, 0, fmt.Errorf("%s has a loop of backing files, or more than %d", in.name, maxBackingFiles)
	}
	raw, err := in.openFile(file)
	if err != nil {
		return nil, 0, err
	}
	if format == "raw" { // a guest may have written anything at its start
		return raw, raw.size, nil
	}
	d, size, err := in.openDisk(raw, c, depth)
	if _, isRaw := d.(*rawFile); err == nil && isRaw && format != "" {
		err = fmt.Errorf("backing file %s should be %.20q, and is not qcow2", file.Name(), format)
	}
	return d, size, err
}

type qcow2Disk struct{ img *qcow2.Qcow2 }

func (q qcow2Disk) read(p []byte, off int64) error {
	n, err := q.img.ReadAt(p, off)
	if n == len(p) && (err == nil || errors.Is(err, io.EOF)) {
		return nil
	}
	if err == nil || errors.Is(err, io.EOF) {
		return fmt.Errorf("the qcow2 image is damaged near offset %d", off+int64(n))
	}
	return err
}

func (q qcow2Disk) nextData(off int64) int64 {
	// The library's extents are too coarse under a backing file, and slow with subclusters.
	if q.img.BackingFile != "" || q.img.HeaderFieldsV3 != nil &&
		q.img.IncompatibleFeatures&(1<<qcow2.IncompatibleFeaturesExtendedL2EntriesBit) != 0 {
		return off
	}
	for off < q.img.Size() {
		extent, err := q.img.Extent(off, min(segmentBytes, q.img.Size()-off))
		if err != nil || !extent.Zero || extent.Length <= 0 {
			break
		}
		off += extent.Length
	}
	return off
}

// backingDisk gives the library the methods that it uses of a backing file.
type backingDisk struct {
	image.Image
	disk disk
	size int64
}

func (b backingDisk) Close() error { return nil } // the input closes its files

// ReadAt gives zeros past the end, as the format requires.
func (b backingDisk) ReadAt(p []byte, off int64) (int, error) {
	inside := max(0, min(int64(len(p)), b.size-off))
	clear(p[inside:])
	if inside > 0 {
		if err := b.disk.read(p[:inside], off); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}
