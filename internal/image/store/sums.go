package store

import (
	"bytes"
	"crypto/subtle"
	"os"

	"swarmboot/internal/platform/vfs"
)

// A pack's sums are a file with sumsMagic, and then a sum for each of the pack's rows. With them, a row's attestation can be checked
// without reading its piece, and a piece that is read needs no SHA-256. Like a check record, they vouch for nothing by themselves and are
// never synced: a sum that is wrong or lost costs only that reading or hashing.
const (
	sumsMagic = "swbsums1"
	sumBytes  = len(key{})
)

// sumOf ties the checksum of a piece's stored bytes to its name. Given a sum, it returns the checksum.
func sumOf(name, checksum key) (sum key) {
	subtle.XORBytes(sum[:], name[:], checksum[:])
	return sum
}

// sumAt is the offset, in a pack's sums, of the row at an offset of the pack.
func (p *pack) sumAt(row uint32) int {
	return len(sumsMagic) + int(row-p.firstRow)/rowBytes*sumBytes
}

// writeSums takes them in the order of the pack's rows.
func (s *Store) writeSums(packName string, sums []key) {
	data := append(make([]byte, 0, len(sumsMagic)+len(sums)*sumBytes), sumsMagic...)
	for _, sum := range sums {
		data = append(data, sum[:]...)
	}
	s.writeNote(sumsDir, packName, data)
}

// hasSums reports whether a pack seems to have a sum for each row.
func (s *Store) hasSums(p *pack) bool {
	file := s.openSums(p)
	if file == nil {
		return false
	}
	defer file.Close()
	size, err := file.Size()
	return err == nil && size == int64(len(sumsMagic)+p.rows*sumBytes)
}

// openSums returns nil unless the pack has sums of this version.
func (s *Store) openSums(p *pack) vfs.File {
	file, err := s.fs.OpenFile(s.path(sumsDir, p.name), os.O_RDONLY, 0)
	if err != nil {
		return nil
	}
	var magic [len(sumsMagic)]byte
	if _, err := file.ReadAt(magic[:], 0); err != nil || string(magic[:]) != sumsMagic {
		file.Close()
		return nil
	}
	return file
}

// packSums are a pack's sums, without the magic.
type packSums []byte

// readSums returns none if they are lost.
func (s *Store) readSums(p *pack) packSums {
	data, _ := vfs.ReadFile(s.fs, s.path(sumsDir, p.name))
	if sums, known := bytes.CutPrefix(data, []byte(sumsMagic)); known {
		return sums
	}
	return nil
}

// of returns zero for a row that has no sum.
func (sums packSums) of(row uint32) (sum key) {
	copy(sum[:], sums[min(len(sums), int(row)*sumBytes):])
	return sum
}
