package source

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"swarmboot/internal/platform/streams"
)

const vhdMagic = "conectix"

// The types of VHD image that hold a whole disk.
const fixedVHD, dynamicVHD = 2, 3

// Where a VHD image's footer and its header have their checksums.
const vhdFooterSumAt, vhdHeaderSumAt = 64, 36

func vhdType(footer []byte) uint32 { return binary.BigEndian.Uint32(footer[60:]) }
func vhdSize(footer []byte) int64  { return int64(binary.BigEndian.Uint64(footer[48:])) }

// hasVHDSum reports whether a record has, at an offset, the complement of the sum of its other bytes.
func hasVHDSum(record []byte, at int) bool {
	var sum uint32
	for _, b := range slices.Concat(record[:at], record[at+4:]) {
		sum += uint32(b)
	}
	return ^sum == binary.BigEndian.Uint32(record[at:])
}

// openFixedVHD needs no conversion, since such an image is the disk with a footer after it.
func openFixedVHD(l *layer) (disk, int64, error) {
	if len(l.tail) < sectorSize || vhdType(l.tail) != fixedVHD || vhdSize(l.tail) != l.file.size-sectorSize {
		return nil, 0, fmt.Errorf("%s ends like a VHD image, but not like one of its length, so it is damaged or lacks its start", l.name)
	} else if !hasVHDSum(l.tail, vhdFooterSumAt) {
		return nil, 0, l.file.damaged("its footer fails its checksum")
	}
	raw := *l.file
	raw.size -= sectorSize
	return &raw, raw.size, nil
}

// checkDynamicVHD checks what QEMU does not: the image's type, its header's checksum, its table's place and its blocks' bitmaps.
func checkDynamicVHD(ctx context.Context, file *rawFile) error {
	footer, err := file.table(0, sectorSize) // a copy
	if err != nil {
		return err
	} else if vhdType(footer) != dynamicVHD {
		return differencing(file, "VHD")
	}
	order := binary.BigEndian
	header, err := file.table(int64(order.Uint64(footer[16:])), 2*sectorSize)
	if err != nil {
		return err
	}
	size, entries, block := vhdSize(footer), int64(order.Uint32(header[28:])), int64(order.Uint32(header[32:]))
	if !hasVHDSum(footer, vhdFooterSumAt) || !hasVHDSum(header, vhdHeaderSumAt) {
		return file.damaged("its header fails its checksum")
	} else if block < sectorSize || bits.OnesCount64(uint64(block)) != 1 || entries*block < size {
		return file.damaged("its table does not cover its disk")
	}
	table, err := file.table(int64(order.Uint64(header[16:])), 4*entries)
	room := file.size
	for off := int64(0); off < size && err == nil; off += block {
		sector, length := order.Uint32(table[off/block*4:]), min(block, size-off)
		if sector != math.MaxUint32 && room >= 0 { // The survey refuses an image that maps more than it holds.
			room -= length
			err = cmp.Or(ctx.Err(), checkVHDBlock(file, int64(sector)*sectorSize, block, length))
		}
	}
	return err
}

// checkVHDBlock fails if a sector has data although the block's bitmap calls it unwritten. Hypervisors read that in different ways.
func checkVHDBlock(file *rawFile, at, block, length int64) error {
	const bitmapSpan = 8 * sectorSize * sectorSize // of one of its sectors
	bitmap, err := file.table(at, (block+bitmapSpan-1)/bitmapSpan*sectorSize)
	if err != nil || slices.Min(bitmap) == 0xff {
		return err
	}
	data, err := file.table(at+int64(len(bitmap)), length)
	if err != nil {
		return err
	}
	for i := range len(data) / sectorSize {
		if bitmap[i/8]&(0x80>>(i%8)) == 0 && !streams.IsZero(data[i*sectorSize:][:sectorSize]) {
			return fmt.Errorf("%s has data in sectors that it marks as unwritten, so its disk is in doubt; %s", file.name, exportRaw)
		}
	}
	return nil
}
