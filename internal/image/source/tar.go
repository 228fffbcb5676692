package source

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"

	"swarmboot/internal/platform/streams"
)

const (
	tarBlock      = 512
	maxTarHeaders = 1 << 20  // bytes before one file, as in archive/tar
	maxTarRuns    = 16 << 20 // of one sparse file. They take 256 MiB.
)

var errTarHeaders = errors.New("a file in the tar archive has more holes or attributes than can be read here: " + unpack)

// A tarReader has archive/tar parse the headers, and reads the rest itself. That package takes no file with more than about 40,000
// holes, and does not tell an archive that was cut between two files from a whole one. The errors are that package's.
type tarReader struct {
	source *bufio.Reader
	closed bool // The archive has ended with its mark.

	stored    int64    // bytes of the current file that are left in the source
	padding   int64    // follows them
	runs      []tarRun // of data, from off on
	off, size int64    // in the current file
}

type tarRun struct{ start, end int64 }

func newTarReader(source io.Reader) *tarReader { return &tarReader{source: bufio.NewReader(source)} }

// Next moves on to the next entry. After the last it returns io.EOF, and the source has what follows.
func (t *tarReader) Next() (*tar.Header, error) {
	if _, err := io.CopyN(io.Discard, t.source, t.stored); err != nil {
		return nil, noEnd(err)
	}
	if _, err := t.source.Discard(int(t.padding)); err != nil {
		return nil, err
	}
	*t = tarReader{source: t.source}
	headers, err := t.readHeaders()
	if err != nil {
		return nil, err
	}
	last, emptyMap := headers[len(headers)-tarBlock:], make([]byte, tarBlock)
	if tarType(last) != tar.TypeGNUSparse {
		copy(emptyMap, "0\n")
	}
	entry, err := tar.NewReader(bytes.NewReader(slices.Concat(headers, emptyMap))).Next()
	if err != nil {
		return nil, noEnd(err)
	} else if entry.Typeflag >= tar.TypeLink && entry.Typeflag <= tar.TypeFifo { // These have no content, whatever size they state.
		return entry, nil
	}
	t.size, t.stored = entry.Size, tarSize(last)
	if size := entry.PAXRecords["size"]; size != "" {
		t.stored = tarNumber(size, 10)
	}
	t.padding = -t.stored & (tarBlock - 1)
	return entry, t.readMap(entry, last)
}

// readHeaders returns an entry's header, after those that extend it.
func (t *tarReader) readHeaders() (headers []byte, _ error) {
	for {
		block := make([]byte, tarBlock)
		_, err := io.ReadFull(t.source, block)
		switch {
		case headers == nil && !streams.Failed(err) && streams.IsZero(block):
			t.closed = err == nil
			return nil, io.EOF
		case err != nil:
			return nil, noEnd(err)
		case !slices.Contains([]byte{tar.TypeXHeader, tar.TypeXGlobalHeader, tar.TypeGNULongName, tar.TypeGNULongLink}, tarType(block)):
			return append(headers, block...), nil
		case tarSize(block) < 0:
			return nil, tar.ErrHeader
		case tarSize(block) > int64(maxTarHeaders-len(headers)):
			return nil, errTarHeaders
		}
		extension := make([]byte, (tarSize(block)+tarBlock-1)&^(tarBlock-1))
		if _, err := io.ReadFull(t.source, extension); err != nil {
			return nil, noEnd(err)
		}
		if tarType(block) != tar.TypeXGlobalHeader {
			headers = slices.Concat(headers, block, extension)
		}
	}
}

// readMap finds the current file's runs, which must add up to what is stored.
func (t *tarReader) readMap(entry *tar.Header, header []byte) (err error) {
	switch listed := entry.PAXRecords["GNU.sparse.map"]; {
	case entry.Typeflag == tar.TypeGNUSparse:
		err = t.readGNUMap(header[386:483])
	case entry.PAXRecords["GNU.sparse.major"] == "1":
		err = t.readPAXMap()
	case listed != "":
		for pair := range slices.Chunk(strings.Split(listed, ","), 2) {
			err = cmp.Or(err, t.addRun(tarNumber(pair[0], 10), tarNumber(pair[len(pair)-1], 10)))
		}
	default:
		err = t.addRun(0, t.size)
	}
	left := t.stored
	for _, run := range t.runs {
		left -= run.end - run.start
	}
	if err == nil && left != 0 {
		return tar.ErrHeader
	}
	return err
}

// readGNUMap starts with the header's list. Each list has pairs of fields, and then a byte that says whether a block of more follows.
func (t *tarReader) readGNUMap(list []byte) error {
	const field = 12
	for block := make([]byte, tarBlock); ; list = block {
		for ; len(list) > 2*field; list = list[2*field:] {
			if list[0] == 0 {
				continue
			}
			if err := t.addRun(tarField(list[:field]), tarField(list[field:2*field])); err != nil {
				return err
			}
		}
		if list[0] == 0 {
			return nil
		}
		if _, err := io.ReadFull(t.source, block); err != nil {
			return noEnd(err)
		}
	}
}

// readPAXMap reads the lines before a file's data: a count, and so many pairs.
func (t *tarReader) readPAXMap() (err error) {
	number := func() int64 {
		line, failure := t.source.ReadSlice('\n')
		t.stored -= int64(len(line))
		if !errors.Is(failure, bufio.ErrBufferFull) {
			err = cmp.Or(err, noEnd(failure))
		}
		return tarNumber(strings.TrimSuffix(string(line), "\n"), 10)
	}
	for count := number(); count > 0 && err == nil; count-- {
		start, length := number(), number()
		err = cmp.Or(err, t.addRun(start, length))
	}
	skipped, failure := t.source.Discard(int((t.stored + t.padding) & (tarBlock - 1)))
	t.stored -= int64(skipped)
	return cmp.Or(err, noEnd(failure))
}

func (t *tarReader) addRun(start, length int64) error {
	if start < 0 || length < 0 || start > t.size-length || len(t.runs) > 0 && start < t.runs[len(t.runs)-1].end {
		return tar.ErrHeader
	} else if len(t.runs) == maxTarRuns {
		return errTarHeaders
	}
	t.runs = append(t.runs, tarRun{start, start + length})
	return nil
}

// Read reads the current file.
func (t *tarReader) Read(p []byte) (n int, err error) {
	for len(t.runs) > 0 && t.runs[0].end == t.off {
		t.runs = t.runs[1:]
	}
	run := tarRun{t.size, t.size}
	if len(t.runs) > 0 {
		run = t.runs[0]
	}
	switch {
	case t.off == t.size:
		return 0, io.EOF
	case t.off < run.start:
		n = int(min(int64(len(p)), run.start-t.off))
		clear(p[:n])
	default:
		n, err = t.source.Read(p[:min(int64(len(p)), run.end-t.off)])
		t.stored -= int64(n)
	}
	t.off += int64(n)
	if n > 0 && !streams.Failed(err) {
		return n, nil
	}
	return n, noEnd(err)
}

func tarType(header []byte) byte  { return header[156] }
func tarSize(header []byte) int64 { return tarField(header[124:136]) }

// tarField parses 12 bytes, which are octal unless the number is too large for that. It is negative if they are invalid.
func tarField(field []byte) int64 {
	if has(field, 0, "\x80\x00\x00\x00") {
		return int64(binary.BigEndian.Uint64(field[4:]))
	}
	return tarNumber("0"+strings.Trim(string(field), " \x00"), 8)
}

// tarNumber is negative for anything but a number.
func tarNumber(digits string, base int) int64 {
	number, err := strconv.ParseInt(digits, base, 64)
	if err != nil {
		return -1
	}
	return number
}

// noEnd is for a place at which the source must go on.
func noEnd(err error) error {
	if err != nil && !streams.Failed(err) {
		return io.ErrUnexpectedEOF
	}
	return err
}
