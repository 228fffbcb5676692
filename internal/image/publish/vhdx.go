package publish

import (
	"encoding/binary"
	"slices"
)

// A VHDX image's region table locates its block table and its metadata, by these GUIDs as they are stored.
const (
	vhdxRegionsAt  = 192 << 10
	vhdxTableBytes = 64 << 10

	vhdxBlockTable = "\x66\x77\xc2\x2d\x23\xf6\x00\x42\x9d\x64\x11\x5e\x9b\xfd\x4a\x08"
	vhdxMetadata   = "\x06\xa2\x7c\x8b\x90\x47\x9a\x4b\xb8\xfe\x57\x5f\x05\x0f\x88\x6e"
	vhdxBlockSize  = "\x37\x67\xa1\xca\x36\xfa\x43\x4d\xb3\xb6\x33\xf0\xaa\x44\xe7\x6b"
	vhdxSectorSize = "\x1d\xbf\x41\x81\x6f\xa9\x09\x47\xba\x47\xf2\x33\xa8\xfa\xab\x5f"
)

// An entry of the block table has a state in its lowest bits, and an offset that is a multiple of vhdxUnit.
const (
	vhdxUnit      = 1 << 20
	vhdxStateMask = 7
	vhdxLastBlank = 3 // The states up to this one read as zeros.
	vhdxPresent   = 6
	// After the blocks of each chunk, the table has one entry that only a differencing image uses.
	vhdxChunkBytes = sectorSize << 23
)

// mapVHDX maps an image that QEMU has accepted, with a disk of this size. qemu-img gives no offsets for this format.
// It returns nil for anything unusual, which QEMU then converts or refuses.
func mapVHDX(file *rawFile, size int64) *mappedDisk {
	sound, order := true, binary.LittleEndian
	read := func(off, length int64) []byte {
		data := make([]byte, length)
		sound = sound && file.read(data, off) == nil
		return data
	}
	// find returns what follows a GUID in its entry of a table.
	find := func(entries []byte, count uint16, guid string) []byte {
		const entryBytes = 32
		for entry := range slices.Chunk(entries[:min(int(count), len(entries)/entryBytes)*entryBytes], entryBytes) {
			if has(entry, 0, guid) {
				return entry[len(guid):]
			}
		}
		sound = false
		return entries
	}
	regions := read(vhdxRegionsAt, vhdxTableBytes)
	region := func(guid string) (off, length int64) {
		entry := find(regions[16:], order.Uint16(regions[8:]), guid)
		return int64(order.Uint64(entry)), int64(order.Uint32(entry[8:]))
	}
	metadataAt, _ := region(vhdxMetadata)
	metadata := read(metadataAt, vhdxTableBytes)
	item := func(guid string) int64 {
		entry := find(metadata[32:], order.Uint16(metadata[10:]), guid)
		return int64(order.Uint32(read(metadataAt+int64(order.Uint32(entry)), 4)))
	}
	block, sector := item(vhdxBlockSize), item(vhdxSectorSize)
	tableAt, tableBytes := region(vhdxBlockTable)
	entryAt := func(off int64) int64 { return 8 * (off/block + off/vhdxChunkBytes) }
	if !sound || sector != sectorSize || block < vhdxUnit || entryAt(size-1)+8 > tableBytes {
		return nil
	}
	table, mapped := read(tableAt, entryAt(size-1)+8), &mappedDisk{file: file, size: size}
	for off := int64(0); off < size; off += block {
		switch entry := order.Uint64(table[entryAt(off):]); {
		case entry&vhdxStateMask == vhdxPresent:
			mapped.runs = append(mapped.runs, mappedRun{off, min(size, off+block), int64(entry &^ (vhdxUnit - 1))})
		case entry&vhdxStateMask > vhdxLastBlank:
			return nil
		}
	}
	if !sound {
		return nil
	}
	return mapped
}
