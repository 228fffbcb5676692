package source

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// refuseTruncated catches a disk that was cut short, which nothing but its content can show.
func refuseTruncated(name string, head []byte, size int64) error {
	if what, stated := statedSize(head); stated > float64(size) {
		return fmt.Errorf("%s is truncated: it has %d bytes, but its %s needs %.0f (--allow-truncated publishes it anyway)",
			name, size, what, stated)
	}
	return nil
}

// isForLargeSectors reports whether a disk has a GPT only where a guest with sectors of 4 KiB would look for it. An MBR does not tell.
// A hybrid ISO needs no partitions, since it also boots as a CD.
func isForLargeSectors(head []byte) bool {
	return has(head, 4096, gptMagic) && !has(head, sectorSize, gptMagic) && has(head, 510, "\x55\xaa") && isProtective(head) && !has(head, 32768, isoMagic)
}

const gptMagic, isoMagic = "EFI PART", "\x01CD001"

// isProtective reports whether an MBR has no partition but the one that stands for a GPT.
func isProtective(mbr []byte) bool {
	kinds := []byte{mbr[450], mbr[466], mbr[482], mbr[498]}
	return slices.Contains(kinds, 0xee) && !slices.ContainsFunc(kinds, func(kind byte) bool { return kind != 0 && kind != 0xee })
}

// A diskHead is the start of a disk. Its numbers are floats because the fields can hold anything.
type diskHead [headBytes]byte

func (h *diskHead) has(at int, magic string) bool { return has(h[:], at, magic) }
func (h *diskHead) le16(at int) float64           { return float64(binary.LittleEndian.Uint16(h[at:])) }
func (h *diskHead) le32(at int) float64           { return float64(binary.LittleEndian.Uint32(h[at:])) }
func (h *diskHead) le64(at int) float64           { return float64(binary.LittleEndian.Uint64(h[at:])) }

// statedSize is the least size that a disk's partition table or file system implies, or 0.
func statedSize(head []byte) (what string, size float64) {
	h := new(diskHead)
	copy(h[:], head)
	what, size = h.outerSize()
	// A hybrid ISO also has a partition table, which may cover only a part of it.
	if iso := h.le32(32768+80) * h.le16(32768+128); h.has(32768, isoMagic) && iso > size {
		return "ISO 9660 file system", iso
	}
	return what, size
}

func (h *diskHead) outerSize() (what string, size float64) {
	for _, sector := range []int{512, 4096} {
		if h.has(sector, gptMagic) { // its backup header is the disk's last sector
			return "GPT partition table", (h.le64(sector+32) + 1) * float64(sector)
		}
	}
	bootable := h.has(510, "\x55\xaa")
	if bootable && (h[446]|h[462]|h[478]|h[494])&0x7f == 0 {
		for at := 446; at < 510; at += 16 {
			if kind := h[at+4]; kind != 0 && kind != 0xee {
				size = max(size, (h.le32(at+8)+h.le32(at+12))*sectorSize)
			}
		}
	}
	switch {
	case size > 0:
		return "MBR partition table", size
	case bootable && h.has(3, "NTFS    "): // a backup of the first sector follows the last
		return "NTFS file system", (h.le64(40) + 1) * h.le16(11)
	case bootable && h.has(3, "EXFAT   "):
		return "exFAT file system", h.le64(72) * math.Exp2(float64(h[108]))
	case bootable && (h.has(54, "FAT1") || h.has(82, "FAT32")):
		return "FAT file system", max(h.le16(19), h.le32(32)) * h.le16(11)
	case h.has(1024+56, "\x53\xef") && h.le32(1024+24) <= 6:
		blocks := h.le32(1024 + 4)
		if h[1024+96]&0x80 != 0 { // the 64bit feature
			blocks += h.le32(1024+336) * (1 << 32)
		}
		return "ext file system", blocks * math.Exp2(10+h.le32(1024+24))
	case h.has(0, "XFSB"):
		return "XFS file system", float64(binary.BigEndian.Uint32(h[4:])) * float64(binary.BigEndian.Uint64(h[8:]))
	case h.has(0, "hsqs"):
		return "SquashFS file system", h.le64(40)
	case h.has(1024, "\xe2\xe1\xf5\xe0"):
		return "EROFS file system", h.le32(1024+36) * math.Exp2(float64(h[1024+12]))
	case h.has(65536+64, "_BHRfS_M"): // this device's part of it
		return "Btrfs file system", h.le64(65536 + 209)
	}
	return "", 0
}
