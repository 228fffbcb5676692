package publish

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
)

// How much of each end of a file tells what it is.
const (
	headBytes = 8192
	tailBytes = 512
)

func has(data []byte, at int, magic string) bool {
	return at <= len(data) && bytes.HasPrefix(data[at:], []byte(magic))
}

const (
	convert    = "convert it with `qemu-img convert -O raw`"
	decompress = "decompress it first, or into a pipe to `swarmboot publish -`"
	unpack     = "unpack the disk image from it first"
)

// foreignFormats would give guests a container instead of the disk inside it.
var foreignFormats = []struct {
	at                  int
	magic, name, advice string
}{
	{0, "KDMV", "a VMDK image", convert},
	{0, "COWD", "a VMDK image", convert},
	{0, "# Disk DescriptorFile", "a VMDK descriptor", convert},
	{0, "conectix", "a VHD image", convert},
	{0, "vhdxfile", "a VHDX image", convert},
	{64, "\x7f\x10\xda\xbe", "a VDI image", convert},
	{0, "QED\x00", "a QED image", convert},
	{0, "WithoutFreeSpace", "a Parallels image", convert},
	{0, "WithouFreSpacExt", "a Parallels image", convert},
	{0, "Bochs Virtual HD Image", "a Bochs image", convert},
	{0, "shdw\x00\x00\x00", "an ASIF image", "convert it to raw"},
	{0, "\x3a\xff\x26\xed", "an Android sparse image", "convert it with simg2img"},
	{0, "\x1f\x8b\x08", "a gzip file", decompress},
	{0, "\xfd7zXZ\x00", "an xz file", decompress},
	{0, "\x28\xb5\x2f\xfd", "a zstd file", decompress},
	{0, "\x50\x2a\x4d\x18", "a zstd file", decompress}, // as pzstd writes it
	{0, "\x04\x22\x4d\x18", "an lz4 file", decompress},
	{4, "1AY&SY", "a bzip2 file", decompress},
	{0, "PK\x03\x04", "a zip archive", unpack},
	{0, "7z\xbc\xaf\x27\x1c", "a 7z archive", unpack},
	{257, "ustar", "a tar or OVA archive", unpack},
}

func refuseForeign(name string, head, tail []byte) error {
	refuse := func(format, advice string) error {
		return fmt.Errorf("%s is %s, and only raw and qcow2 can be published: %s", name, format, advice)
	}
	for _, f := range foreignFormats {
		if has(head, f.at, f.magic) {
			return refuse(f.name, f.advice)
		}
	}
	switch {
	case has(tail, 0, "conectix"):
		return refuse("a fixed-size VHD image", "convert it with `qemu-img convert -f vpc -O raw`")
	case has(tail, 0, "koly\x00\x00\x00\x04"):
		return refuse("a DMG image", "convert it with `qemu-img convert -f dmg -O raw`")
	}
	return nil
}

// refuseTruncated catches a raw image that was cut short, which nothing but its content can show.
func refuseTruncated(name string, head []byte, size int64) error {
	if what, stated := statedSize(head); stated > float64(size) {
		return fmt.Errorf("%s is truncated: it has %d bytes, but its %s needs %.0f (--allow-truncated publishes it anyway)",
			name, size, what, stated)
	}
	return nil
}

// statedSize is the least size that a disk's partition table or file system implies, or 0.
// It is a float because the fields can hold anything.
func statedSize(head []byte) (what string, size float64) {
	var h [headBytes]byte
	copy(h[:], head)
	le32 := func(at int) float64 { return float64(binary.LittleEndian.Uint32(h[at:])) }
	for _, sector := range []int{512, 4096} {
		if has(h[:], sector, "EFI PART") { // its backup header is the disk's last sector
			return "GPT partition table", (le32(sector+32) + le32(sector+36)*(1<<32) + 1) * float64(sector)
		}
	}
	if has(h[:], 510, "\x55\xaa") && (h[446]|h[462]|h[478]|h[494])&0x7f == 0 {
		for at := 446; at < 510; at += 16 {
			if kind := h[at+4]; kind != 0 && kind != 0xee {
				size = max(size, (le32(at+8)+le32(at+12))*512)
			}
		}
		return "MBR partition table", size
	}
	if has(h[:], 1024+56, "\x53\xef") && le32(1024+24) <= 6 {
		blocks := le32(1024 + 4)
		if h[1024+96]&0x80 != 0 { // the 64bit feature
			blocks += le32(1024+336) * (1 << 32)
		}
		return "ext file system", blocks * math.Exp2(10+le32(1024+24))
	}
	if has(h[:], 0, "XFSB") {
		return "XFS file system", float64(binary.BigEndian.Uint32(h[4:])) * float64(binary.BigEndian.Uint64(h[8:]))
	}
	return "", 0
}
