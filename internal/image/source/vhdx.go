package source

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
)

// A VHDX image's region table locates its block table and its metadata, by these GUIDs as they are stored.
const (
	vhdxRegionsAt  = 192 << 10
	vhdxTableBytes = 64 << 10

	vhdxBlockTable = "\x66\x77\xc2\x2d\x23\xf6\x00\x42\x9d\x64\x11\x5e\x9b\xfd\x4a\x08"
	vhdxMetadata   = "\x06\xa2\x7c\x8b\x90\x47\x9a\x4b\xb8\xfe\x57\x5f\x05\x0f\x88\x6e"
	vhdxParameters = "\x37\x67\xa1\xca\x36\xfa\x43\x4d\xb3\xb6\x33\xf0\xaa\x44\xe7\x6b"
	vhdxSectorSize = "\x1d\xbf\x41\x81\x6f\xa9\x09\x47\xba\x47\xf2\x33\xa8\xfa\xab\x5f"
)

// An entry of the block table has a state in its lowest bits, and an offset that is a multiple of vhdxUnit.
const (
	vhdxUnit      = 1 << 20
	vhdxStateMask = 7
	vhdxLastBlank = 3 // The states up to this one read as zeros.
	vhdxOldBlank  = 5 // So does this one, of version 0.95.
	vhdxPresent   = 6
	// After the blocks of each chunk, the table has one entry that only a differencing image uses.
	vhdxChunkBytes = sectorSize << 23
)

// A vhdxLayout says how a VHDX image keeps its disk.
type vhdxLayout struct{ block, tableAt, tableBytes, metadataAt, metadataBytes int64 }

// readVHDX fails unless an image has all of its regions, and is of a kind that can be read. QEMU checks its checksums and its log.
func readVHDX(file *rawFile) (v vhdxLayout, err error) {
	const entryBytes, hasParent = 32, 2
	order := binary.LittleEndian
	read := func(off, length int64) []byte {
		data, failure := file.table(off, length)
		err = cmp.Or(err, failure)
		if err != nil {
			return make([]byte, length)
		}
		return data
	}
	// find returns what follows a GUID in its entry of a table.
	find := func(entries []byte, count uint16, guid string) []byte {
		for entry := range slices.Chunk(entries[:min(int(count), len(entries)/entryBytes)*entryBytes], entryBytes) {
			if has(entry, 0, guid) {
				return entry[len(guid):]
			}
		}
		err = cmp.Or(err, file.damaged("it lacks a part that every VHDX image has"))
		return entries
	}
	regions := read(vhdxRegionsAt, vhdxTableBytes)
	region := func(guid string) (off, length int64) {
		entry := find(regions[16:], order.Uint16(regions[8:]), guid)
		return int64(order.Uint64(entry)), int64(order.Uint32(entry[8:]))
	}
	v.tableAt, v.tableBytes = region(vhdxBlockTable)
	v.metadataAt, v.metadataBytes = region(vhdxMetadata)
	metadata := read(v.metadataAt, vhdxTableBytes)
	item := func(guid string, at int64) int64 {
		entry := find(metadata[32:], order.Uint16(metadata[10:]), guid)
		return int64(order.Uint32(read(v.metadataAt+int64(order.Uint32(entry))+at, 4)))
	}
	v.block = item(vhdxParameters, 0)
	flags, sector := item(vhdxParameters, 4), item(vhdxSectorSize, 0)
	switch {
	case err != nil:
	case flags&hasParent != 0:
		err = differencing(file, "VHDX")
	case sector == 4096:
		err = fmt.Errorf("%s is a VHDX image with sectors of 4 KiB, and guests get sectors of 512 bytes; make the disk with those", file.name)
	case sector != sectorSize || v.block < vhdxUnit:
		err = file.damaged("its metadata is invalid")
	}
	return v, err
}

// mapVHDX maps an image that QEMU has accepted, with a disk of this size. qemu-img gives no offsets for this format.
func mapVHDX(file *rawFile, size int64) (*mappedDisk, error) {
	v, err := readVHDX(file)
	if err != nil {
		return nil, err
	}
	entryAt := func(off int64) int64 { return 8 * (off/v.block + off/vhdxChunkBytes) }
	if entryAt(size-1)+8 > v.tableBytes {
		return nil, file.damaged("its table does not cover its disk")
	}
	table, err := file.table(v.tableAt, entryAt(size-1)+8)
	if err != nil {
		return nil, err
	}
	mapped := &mappedDisk{file: file, size: size}
	for off := int64(0); off < size; off += v.block {
		entry := binary.LittleEndian.Uint64(table[entryAt(off):])
		state, run := entry&vhdxStateMask, mappedRun{off, min(size, off+v.block), int64(entry &^ (vhdxUnit - 1))}
		overlaps := func(at, length int64) bool { return run.inFile < at+length && at < run.inFile+run.length() }
		switch {
		case state <= vhdxLastBlank || state == vhdxOldBlank:
		case state != vhdxPresent || overlaps(0, vhdxUnit) || overlaps(v.tableAt, v.tableBytes) || overlaps(v.metadataAt, v.metadataBytes):
			return nil, file.damaged("its table has an invalid entry")
		default:
			mapped.runs = append(mapped.runs, run)
		}
	}
	return mapped, mapped.check()
}
