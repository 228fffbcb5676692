package publish

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// A stamp moves with every write. A writer can put the time of modification back, but not the time of change.
type stamp struct {
	size              int64
	modified, changed unix.Timespec
	// content is set on overlayfs. A mapping may be invisible there, and its pages stay dirty if the overlay is volatile or on tmpfs.
	content xxh3.Uint128
	// sectors is set for a block device, whose times are only those of one node.
	sectors string
}

func (in *input) stampOf(file *os.File) (stamp, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &stat)
	s := stamp{size: stat.Size, modified: stat.Mtim, changed: stat.Ctim}
	if err == nil && stat.Mode&unix.S_IFMT == unix.S_IFBLK {
		s.sectors, err = sectorsChanged(file, stat.Rdev)
	} else if err == nil && fileSystemOf(file) == unix.OVERLAYFS_SUPER_MAGIC {
		s.content, err = in.fingerprint(&rawFile{file: file, name: file.Name(), size: stat.Size})
	}
	return s, err
}

// fingerprint hashes the chunks of a file that are not all zeros, with their places.
func (in *input) fingerprint(raw *rawFile) (xxh3.Uint128, error) {
	if own, err := reopen(raw.file); err == nil {
		defer own.Close()
		raw.holes = own
	}
	hash, buffer := xxh3.New(), make([]byte, chunkBytes)
	for at := raw.nextData(0); at < raw.size; at = raw.nextData(at + chunkBytes) {
		at -= at % chunkBytes
		chunk := buffer[:min(chunkBytes, raw.size-at)]
		if err := errors.Join(in.stopped(), raw.read(chunk, at)); err != nil {
			return xxh3.Uint128{}, err
		}
		if bytes.Count(chunk, []byte{0}) < len(chunk) { // reading may turn reserved space from a hole into data
			_, _ = hash.Write(binary.AppendVarint(nil, at))
			_, _ = hash.Write(chunk)
		}
	}
	return hash.Sum128(), nil
}

func fileSystemOf(file *os.File) int64 {
	var fileSystem unix.Statfs_t
	_ = unix.Fstatfs(int(file.Fd()), &fileSystem) // an unknown one gets the usual care
	return fileSystem.Type
}

// exposeMappedWrites makes the next store through a shared mapping move the file's stamp. Only one to a clean page does.
// refusal is askForLease's. On overlayfs a lease proves nothing, since a mapping holds only the file underneath.
func exposeMappedWrites(file *os.File, through string, refusal error) error {
	fileSystem := fileSystemOf(file)
	if refusal == nil && fileSystem != unix.OVERLAYFS_SUPER_MAGIC {
		return nil
	}
	neverClean := fileSystem == unix.TMPFS_MAGIC
	if neverClean && through == "" && errors.Is(refusal, unix.EAGAIN) {
		return fmt.Errorf("%s is open for writing, and on tmpfs a change could go unnoticed; close it first", file.Name())
	}
	return flush(file)
}

func flush(file *os.File) error {
	if err := file.Sync(); err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EROFS) { // those of read-only file systems
		return err
	}
	return nil
}
