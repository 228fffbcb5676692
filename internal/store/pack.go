package store

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/piece"
	"swarmboot/internal/vfs"
)

// A pack file is pieces back to back, then one row for each, then the row count and packMagic.
// Rows carry no checksum: a piece is checked against its name whenever it is read, so a damaged
// row costs only its own piece.
const (
	packSuffix  = ".pack"
	packMagic   = "swbpack1"
	rowBytes    = len(piece.Name{}) + len(key{}) + 4 + 4
	footerBytes = 4 + len(packMagic)
	maxPackRows = 1 << 20
)

type packRow struct {
	name         piece.Name
	hint         key // of the plain bytes
	offset, size uint32
}

// hintOf hashes plain bytes. A match only nominates a piece for comparison.
func hintOf(plain []byte) key { return xxh3.Hash128(plain).Bytes() }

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
	}
	return append(binary.BigEndian.AppendUint32(data, uint32(len(rows))), packMagic...)
}

// readPackTable returns a pack's plausible rows and the file's size. The error is
// ErrDamaged only if the file was read and is no pack.
func readPackTable(disk vfs.FS, path string) ([]packRow, int64, error) {
	file, err := disk.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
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
	count, magic := int64(binary.BigEndian.Uint32(footer[:])), string(footer[4:])
	if last := len(packMagic) - 1; magic[:last] == packMagic[:last] && magic[last] > packMagic[last] && magic[last] <= '9' {
		return nil, size, fmt.Errorf("%s has version %s; this Swarmboot reads version %s", path, magic[last:], packMagic[last:])
	}
	dataBytes := size - int64(footerBytes) - count*int64(rowBytes)
	if magic != packMagic || count > maxPackRows || dataBytes < 0 || dataBytes > math.MaxUint32 {
		return nil, size, fmt.Errorf("%s is %w: it does not end with a table of pieces", path, ErrDamaged)
	}
	data := make([]byte, count*int64(rowBytes))
	if _, err := file.ReadAt(data, dataBytes); err != nil {
		return nil, size, err
	}
	rows := make([]packRow, 0, count)
	for ; len(data) > 0; data = data[rowBytes:] {
		row := packRow{name: piece.Name(data), hint: key(data[len(piece.Name{}):]),
			offset: binary.BigEndian.Uint32(data[rowBytes-8:]), size: binary.BigEndian.Uint32(data[rowBytes-4:])}
		if row.size > 0 && row.size <= piece.MaxStored && int64(row.offset)+int64(row.size) <= dataBytes {
			rows = append(rows, row)
		}
	}
	return rows, size, nil
}
