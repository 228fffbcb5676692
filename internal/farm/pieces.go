package farm

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/piece"
	"swarmboot/internal/store"
)

const (
	pieceHeader = len(piece.Name{}) + 4
	// commitBytes is how much of a stream the receiver's death can cost.
	commitBytes = 512 << 20
	verifiers   = 4
)

// AppendPiece adds to a stream of pieces: the name, the length in four big-endian bytes, and the stored bytes.
func AppendPiece(data []byte, name piece.Name, stored []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(data, name[:]...), uint32(len(stored))), stored...)
}

// readPiece reads one piece of a stream into buf, without verifying it. It returns io.EOF only between pieces.
func readPiece(r io.Reader, buf *[piece.MaxStored]byte) (name piece.Name, stored []byte, err error) {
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

// StorePieces verifies a stream of pieces and stores them durably. What arrived before an error is kept.
func StorePieces(st *store.Store, stream io.Reader) error {
	for {
		writer, err := st.NewWriter()
		if err != nil {
			return err
		}
		ended, err := receive(writer, stream)
		if err = errors.Join(err, writer.Commit()); ended || err != nil {
			return err
		}
	}
}

var pieceBuffers = sync.Pool{New: func() any { return new([piece.MaxStored]byte) }}

// receive adds up to commitBytes of pieces, and reports whether the stream has ended.
func receive(writer *store.Writer, body io.Reader) (ended bool, err error) {
	adding, failed := errgroup.WithContext(context.Background())
	adding.SetLimit(verifiers)
	for bytes := 0; bytes < commitBytes && failed.Err() == nil; {
		buf := pieceBuffers.Get().(*[piece.MaxStored]byte)
		name, stored, err := readPiece(body, buf)
		if errors.Is(err, io.EOF) {
			return true, adding.Wait()
		} else if err != nil {
			return true, errors.Join(fmt.Errorf("receiving pieces: %w", err), adding.Wait())
		}
		bytes += len(stored)
		adding.Go(func() error {
			defer pieceBuffers.Put(buf)
			return writer.Add(name, stored)
		})
	}
	return false, adding.Wait()
}
