package farm

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"swarmboot/internal/piece"
)

// In an upload, each piece is its name, its length in four big-endian bytes, and its stored bytes.
const pieceHeader = len(piece.Name{}) + 4

func appendPiece(data []byte, name piece.Name, stored []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(data, name[:]...), uint32(len(stored))), stored...)
}

// ReadPiece reads one piece of an upload into buf, without verifying it. It returns io.EOF only between pieces.
func ReadPiece(r io.Reader, buf *[piece.MaxStored]byte) (name piece.Name, stored []byte, err error) {
	header := buf[:pieceHeader]
	if _, err := io.ReadFull(r, header); err != nil {
		return name, nil, err
	}
	name = piece.Name(header)
	size := binary.BigEndian.Uint32(header[len(name):])
	if size == 0 || size > piece.MaxStored {
		return name, nil, fmt.Errorf("%w: a piece cannot have %d bytes", ErrRefused, size)
	}
	if _, err = io.ReadFull(r, buf[:size]); errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return name, buf[:size], err
}
