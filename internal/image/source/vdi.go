package source

import (
	"encoding/binary"
	"fmt"
)

// checkVDI checks what QEMU does not: the image's type, its table's place, and that its blocks hold nothing but the disk.
func checkVDI(file *rawFile) error {
	const dynamic, fixed = 1, 2
	header, err := file.table(0, sectorSize)
	if err != nil {
		return err
	}
	field := func(at int) int64 { return int64(binary.LittleEndian.Uint32(header[at:])) }
	imageType, tableAt, dataAt, extraBytes, blocks := field(76), field(340), field(344), field(380), field(384)
	switch {
	case imageType != dynamic && imageType != fixed:
		return differencing(file, "VDI")
	case extraBytes != 0:
		return fmt.Errorf("%s is a VDI image with extra data in each block, which cannot be read here; %s", file.name, exportRaw)
	case tableAt < sectorSize || tableAt+4*blocks > dataAt:
		return file.damaged("its table overlaps its header or its data")
	}
	return file.reaches(tableAt + 4*blocks)
}
