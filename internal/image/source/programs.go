package source

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"swarmboot/internal/platform/streams"
)

// maxUnpackerBytes is several times the size of the programs that 7-Zip puts before an archive.
const maxUnpackerBytes = 4 << 20

// refuseSelfExtracting looks further than the head of a layer that starts like a program, for a 7z archive's header with its CRC.
func (in *Input) refuseSelfExtracting(ctx context.Context, l *layer) error {
	if !magic(0, "MZ", "\x7fELF")(l.head) {
		return nil
	}
	source := io.LimitReader(l.reader(), maxUnpackerBytes)
	start, err := streams.Interruptibly(ctx, func() ([]byte, error) { return io.ReadAll(source) })
	if err != nil {
		return in.readError(err)
	} else if l.file == nil {
		l.stream = io.MultiReader(bytes.NewReader(start), l.stream)
	}
	for _, header := range bytes.Split(start, []byte("7z\xbc\xaf\x27\x1c"))[1:] {
		if len(header) >= 26 && binary.LittleEndian.Uint32(header[2:]) == crc32.ChecksumIEEE(header[6:26]) {
			return fmt.Errorf("%s is a self-extracting 7z archive: %s. %s", l.name, unpack, ifRaw)
		}
	}
	return nil
}
