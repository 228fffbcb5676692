package store

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
)

// A pack file is pieces back to back, then one row for each, then the row count, packMagic and the version.
// Rows carry no checksum: a piece is checked against its name or its attestation whenever it is read, so a
// damaged row costs only its own piece.
const (
	packSuffix  = ".pack"
	packMagic   = "swbpack"
	packVersion = '2'
	rowBytes    = unattestedRowBytes + len(key{})
	footerBytes = 4 + len(packMagic) + 1
	maxPackRows = 1 << 20 // bounds the memory that a damaged count can ask for

	unattestedVersion  = '1'
	unattestedRowBytes = len(piece.Name{}) + len(key{}) + 4 + 4
)

type packRow struct {
	name         piece.Name
	hint         key // see Content
	offset, size uint32
	attestation  key // see attestationOf; zero in version 1

	number uint32 // counts the implausible rows before it too
	place  place  // where the row itself was read from
}

// A place is a range of a pack.
type place struct{ offset, size uint32 }

func parseRow(data []byte, from place) (row packRow) {
	data = data[copy(row.name[:], data):]
	data = data[copy(row.hint[:], data):]
	row.offset, row.size, row.place = binary.BigEndian.Uint32(data), binary.BigEndian.Uint32(data[4:]), from
	copy(row.attestation[:], data[8:from.size-uint32(len(row.name)+len(row.hint))])
	return row
}

// newPackName starts with the time, so that names sort by age and copying a store keeps the ages.
func newPackName() string {
	return fmt.Sprintf("%016x-%s%s", time.Now().UnixNano(), randomName(), packSuffix)
}

func packTime(name string) time.Time {
	stamp, _, _ := strings.Cut(name, "-")
	nanoseconds, _ := strconv.ParseInt(stamp, 16, 64) // a foreign name counts as old
	return time.Unix(0, nanoseconds)
}

func appendPackTable(data []byte, rows []packRow) []byte {
	for _, row := range rows {
		data = append(append(data, row.name[:]...), row.hint[:]...)
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, row.offset), row.size)
		data = append(data, row.attestation[:]...)
	}
	return append(binary.BigEndian.AppendUint32(data, uint32(len(rows))), packMagic+string(packVersion)...)
}

// readPackTable returns a pack's plausible rows and the file's size. The error is
// ErrDamaged only if the file was read and is no pack.
func readPackTable(disk vfs.FS, path string) ([]packRow, int64, error) {
	file, err := disk.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	return readTable(file, path)
}

func readTable(file vfs.File, path string) ([]packRow, int64, error) {
	size, err := file.Size()
	if err != nil {
		return nil, 0, err
	}
	var footer [footerBytes]byte
	if size >= int64(footerBytes) {
		if _, err := file.ReadAt(footer[:], size-int64(footerBytes)); err != nil {
			return nil, size, err
		}
	}
	count, magic, version := int64(binary.BigEndian.Uint32(footer[:])), string(footer[4:footerBytes-1]), footer[footerBytes-1]
	if magic == packMagic && version > packVersion && version <= '9' {
		return nil, size, fmt.Errorf("%s has version %c; this Swarmboot reads up to version %c", path, version, packVersion)
	}
	width := map[byte]int64{unattestedVersion: int64(unattestedRowBytes), packVersion: int64(rowBytes)}[version]
	dataBytes := size - int64(footerBytes) - count*width
	if magic != packMagic || width == 0 || count > maxPackRows || dataBytes < 0 || size > math.MaxUint32 {
		return nil, size, fmt.Errorf("%s is %w: it does not end with a table of pieces", path, ErrDamaged)
	}
	data := make([]byte, count*width)
	if _, err := file.ReadAt(data, dataBytes); err != nil {
		return nil, size, err
	}
	rows := make([]packRow, 0, count)
	for at := int64(0); at < count*width; at += width {
		row := parseRow(data[at:], place{uint32(dataBytes + at), uint32(width)})
		row.number = uint32(at / width)
		if row.size > 0 && row.size <= piece.MaxStored && int64(row.offset)+int64(row.size) <= dataBytes {
			rows = append(rows, row)
		}
	}
	return rows, size, nil
}
