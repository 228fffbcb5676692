package originapi

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

const (
	// PieceHeader is what AppendPiece writes before the stored bytes.
	PieceHeader = len(piece.Name{}) + 4
	// commitBytes is how much of a stream the receiver's death can cost.
	commitBytes = 512 << 20
	// commitPieces bounds the memory that very small pieces take until they are committed, which is about 600 bytes each.
	commitPieces = 1 << 16
	// verifyBatchBytes is how much of a stream is read, or handed to a verifier, at once. Each hand-over wakes a thread.
	verifyBatchBytes = 512 << 10
)

// AppendPiece adds to a stream of pieces: the name, the length in four big-endian bytes, and the stored bytes.
func AppendPiece(data []byte, name piece.Name, stored []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(data, name[:]...), uint32(len(stored))), stored...)
}

// ReadPiece reads one piece of a stream into buf, without verifying it. It returns io.EOF only between pieces.
// ReadPiece is the inverse of AppendPiece.
func ReadPiece(r io.Reader, buf *[piece.MaxStored]byte) (name piece.Name, stored []byte, err error) {
	header := buf[:PieceHeader]
	if _, err := io.ReadFull(r, header); err != nil {
		return name, nil, err
	}
	name = piece.Name(header)
	size := binary.BigEndian.Uint32(header[len(name):])
	if size == 0 || size > piece.MaxStored {
		return name, nil, fmt.Errorf("%w: a piece cannot have %d bytes", ErrRefused, size)
	}
	_, err = io.ReadFull(r, buf[:size])
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return name, buf[:size], err
}

// StorePieces verifies a stream of pieces and stores them durably. What arrived before an error is kept.
// Unless it is nil, see is shown each piece in turn, before it is verified. The tally is store.Writer's.
func StorePieces(st *store.Store, stream io.Reader, see func(piece.Name, []byte)) (tally uint64, err error) {
	stream = bufio.NewReaderSize(stream, verifyBatchBytes)
	var committing errgroup.Group // one writer, while the next receives
	for ended := false; !ended && err == nil; {
		var writer *store.Writer
		writer, err = st.NewWriter()
		if err != nil {
			break
		}
		ended, err = receive(writer, stream, see)
		tally, err = tally+writer.Tally(), errors.Join(err, committing.Wait())
		committing.Go(writer.Commit)
	}
	return tally, cmp.Or(err, committing.Wait())
}

// A verifyBatch is some pieces for one verifier.
type verifyBatch struct {
	names  []piece.Name
	pieces [][]byte // parts of data
	data   [verifyBatchBytes + piece.MaxStored]byte
}

var verifyBatches = sync.Pool{New: func() any { return new(verifyBatch) }}

// fill returns the bytes that it read. After an error, the batch has the pieces that came before it.
func (s *verifyBatch) fill(stream io.Reader) (size int, err error) {
	s.names, s.pieces = s.names[:0], s.pieces[:0]
	for size < verifyBatchBytes {
		name, stored, err := ReadPiece(stream, (*[piece.MaxStored]byte)(s.data[size:]))
		if err != nil {
			return size, err
		}
		s.names, s.pieces, size = append(s.names, name), append(s.pieces, stored), size+len(stored)
	}
	return size, nil
}

func (s *verifyBatch) addTo(writer *store.Writer) error {
	for i, name := range s.names {
		if err := writer.Add(name, s.pieces[i]); err != nil {
			return err
		}
	}
	return nil
}

// receive adds about commitBytes or commitPieces, and reports whether the stream has ended.
func receive(writer *store.Writer, stream io.Reader, see func(piece.Name, []byte)) (ended bool, err error) {
	adding, failed := errgroup.WithContext(context.Background())
	adding.SetLimit(max(2, runtime.GOMAXPROCS(0)/2)) // one stream leaves cores for guests
	for bytes, pieces := 0, 0; bytes < commitBytes && pieces < commitPieces && failed.Err() == nil; {
		s := verifyBatches.Get().(*verifyBatch)
		size, err := s.fill(stream)
		pieces += len(s.names)
		for i := 0; see != nil && i < len(s.names); i++ {
			see(s.names[i], s.pieces[i])
		}
		adding.Go(func() error {
			defer verifyBatches.Put(s)
			return s.addTo(writer)
		})
		bytes += size
		if errors.Is(err, io.EOF) {
			return true, adding.Wait()
		} else if err != nil {
			return true, errors.Join(fmt.Errorf("receiving pieces: %w", err), adding.Wait())
		}
	}
	return false, adding.Wait()
}
