package libvirt

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/streams"
)

// memoryFile is a file in which libvirt has saved a guest's memory, for a save or for a snapshot.
type memoryFile struct {
	*os.File
	name   string // for messages
	domain Domain
	stream int64 // where QEMU's own bytes begin
	// written is its time of modification, which a move keeps, and a copy only if it is asked to.
	written time.Time
}

// memoryHeader starts such a file. It is followed by the domain's XML, and then by QEMU's bytes.
type memoryHeader struct {
	Magic   [16]byte
	_       uint32 // the version
	XMLRoom uint32
	_       [17]uint32
}

var errNoMemory = errors.New("it is no file of saved memory")

func openMemory(path string) (_ memoryFile, err error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return memoryFile{}, err
	} else if stat.Mode&unix.S_IFMT != unix.S_IFREG { // Reading anything else would take its bytes away from libvirt.
		return memoryFile{}, errNoMemory
	}
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return memoryFile{}, err
	}
	defer func() {
		if err != nil {
			file.Close()
		}
	}()
	var header memoryHeader
	start := int64(binary.Size(header))
	if binary.Read(io.NewSectionReader(file, 0, start), binary.NativeEndian, &header) != nil || string(header.Magic[:]) != "LibvirtQemudSave" {
		return memoryFile{}, errNoMemory
	}
	m := memoryFile{File: file, stream: start + int64(header.XMLRoom), written: time.Unix(stat.Mtim.Unix())}
	m.name, _ = os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd())) // it is only for messages
	m.domain, err = ReadDomain(io.NewSectionReader(file, start, int64(header.XMLRoom)))
	return m, err
}

// differsFrom reports whether two files hold different memory. Bytes past the end of the shorter one prove nothing.
func (m memoryFile) differsFrom(other memoryFile) (bool, error) {
	ours, theirs := make([]byte, 1<<20), make([]byte, 1<<20)
	for at := int64(0); ; at += int64(len(ours)) {
		n, err := m.ReadAt(ours, m.stream+at)
		otherN, otherErr := other.ReadAt(theirs, other.stream+at)
		n = min(n, otherN)
		switch {
		case streams.Failed(err) || streams.Failed(otherErr):
			return false, errors.Join(err, otherErr)
		case !bytes.Equal(ours[:n], theirs[:n]):
			return true, nil
		case n < len(ours):
			return false, nil
		}
	}
}
