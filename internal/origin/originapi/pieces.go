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
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/recipe"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/freelist"
)

const (
	// PieceHeader is what AppendPiece writes before the stored bytes.
	PieceHeader = len(piece.Name{}) + 4
	// CrowdPeriod outlasts the bursts in which pieces arrive.
	CrowdPeriod = 100 * time.Millisecond
	// commitBytes is how much of a stream the receiver's death can cost.
	commitBytes = 512 << 20
	// commitPieces bounds the memory that very small pieces take until they are committed, which is about 600 bytes each.
	commitPieces = 1 << 16
	// verifyBatchBytes is how much of a stream is read, or handed to a verifier, at once. Each hand-over wakes a thread.
	verifyBatchBytes = 512 << 10
	// verifyBatchRecipes take a verifier a few milliseconds, however short they are.
	verifyBatchRecipes = 16
)

// AppendPiece adds to a stream of pieces: the name, the length in four big-endian bytes, and the stored bytes.
func AppendPiece(data []byte, name piece.Name, stored []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(data, name[:]...), uint32(len(stored))), stored...)
}

// ReadPiece reads one piece of a stream into buf, without verifying it. It returns io.EOF only between pieces.
func ReadPiece(r io.Reader, buf *[piece.MaxStored]byte) (name piece.Name, stored []byte, err error) {
	name, stored, _, err = readFrame(r, buf, 0)
	return name, stored, err
}

// readFrame is ReadPiece for a stream in whose lengths some flags may be set.
func readFrame(r io.Reader, buf *[piece.MaxStored]byte, known uint32) (name piece.Name, body []byte, flags uint32, err error) {
	header := buf[:PieceHeader]
	if _, err := io.ReadFull(r, header); err != nil {
		return name, nil, 0, err
	}
	name = piece.Name(header)
	size := binary.BigEndian.Uint32(header[len(name):])
	size, flags = size&^known, size&known
	if size == 0 || size > piece.MaxStored {
		return name, nil, 0, fmt.Errorf("%w: a piece cannot have %d bytes", ErrRefused, size)
	}
	_, err = io.ReadFull(r, buf[:size])
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return name, buf[:size], flags, err
}

// Verifiers bound the batches that are verified at once, each of which takes a core and about 4 MB.
type Verifiers chan struct{}

// NewVerifiers leaves half of the cores to guests.
func NewVerifiers() Verifiers { return make(Verifiers, max(2, runtime.GOMAXPROCS(0)/2)) }

// A Watcher follows a stream of pieces. Any field may be nil.
type Watcher struct {
	// Verifiers are shared with other streams. By default the stream has its own.
	Verifiers Verifiers
	// See is shown each piece that comes whole, in turn and before it is verified.
	See func(piece.Name, []byte)
	// Crowded is called after each CrowdPeriod in which the stream has waited more for the verifiers than for the link.
	Crowded func()
}

// StorePieces verifies a stream of pieces and recipes, and stores them durably. What arrived before an error is kept.
// It fails with store.ErrIncomplete if a recipe does not give its piece. The tally is store.Writer's.
func StorePieces(st *store.Store, stream io.Reader, watcher Watcher) (tally uint64, err error) {
	stream = bufio.NewReaderSize(stream, verifyBatchBytes)
	if watcher.Verifiers == nil {
		watcher.Verifiers = NewVerifiers()
	}
	var committing errgroup.Group // one writer, while the next receives
	for ended := false; !ended && err == nil; {
		var writer *store.Writer
		writer, err = st.NewWriter()
		if err != nil {
			break
		}
		ended, err = receive(st, writer, stream, watcher)
		tally, err = tally+writer.Tally(), errors.Join(err, committing.Wait())
		committing.Go(writer.Commit)
	}
	return tally, cmp.Or(err, committing.Wait())
}

// A verifyBatch is some pieces for one verifier.
type verifyBatch struct {
	names   []piece.Name
	pieces  [][]byte // parts of data
	recipes []bool   // which of them are
	data    [verifyBatchBytes + piece.MaxStored]byte
}

var verifyBatches freelist.List[*verifyBatch]

// fill returns the bytes that it read. After an error, the batch has the pieces that came before it.
func (s *verifyBatch) fill(stream io.Reader) (size int, err error) {
	s.names, s.pieces, s.recipes = s.names[:0], s.pieces[:0], s.recipes[:0]
	for recipes := 0; size < verifyBatchBytes && recipes < verifyBatchRecipes; {
		name, stored, flags, err := readFrame(stream, (*[piece.MaxStored]byte)(s.data[size:]), recipeBit)
		if err != nil {
			return size, err
		}
		s.names, s.pieces, size = append(s.names, name), append(s.pieces, stored), size+len(stored)
		s.recipes = append(s.recipes, flags == recipeBit)
		if flags == recipeBit {
			recipes++
		}
	}
	return size, nil
}

func (s *verifyBatch) addTo(st *store.Store, writer *store.Writer) (err error) {
	cook, buf := recipe.Cook{Read: st.Read}, piece.NewBuffer(piece.BufferSize)
	defer cook.Close()
	defer piece.Recycle(buf)
	for i, name := range s.names {
		stored := s.pieces[i]
		if s.recipes[i] {
			stored, err = cook.Make(buf, name, stored)
			if err != nil {
				return fmt.Errorf("the upload is %w, since piece %s must be sent whole: %v", store.ErrIncomplete, name, err) //nolint:errorlint // the cause is not the upload's
			}
		}
		if err := writer.Add(name, stored); err != nil {
			return err
		}
	}
	return nil
}

// receive adds about commitBytes or commitPieces, and reports whether the stream has ended.
func receive(st *store.Store, writer *store.Writer, stream io.Reader, watcher Watcher) (ended bool, err error) {
	adding, failed := errgroup.WithContext(context.Background())
	waited, since := time.Duration(0), time.Now()
	for bytes, pieces := 0, 0; bytes < commitBytes && pieces < commitPieces && failed.Err() == nil; {
		s := verifyBatches.Get(func() *verifyBatch { return new(verifyBatch) })
		size, err := s.fill(stream)
		pieces += len(s.names)
		for i, name := range s.names {
			if watcher.See != nil && !s.recipes[i] {
				watcher.See(name, s.pieces[i])
			}
		}
		began := time.Now()
		watcher.Verifiers <- struct{}{}
		adding.Go(func() error {
			defer func() { <-watcher.Verifiers }()
			defer verifyBatches.Put(s)
			return s.addTo(st, writer)
		})
		waited += time.Since(began)
		if time.Since(since) >= CrowdPeriod {
			if 2*waited > time.Since(since) && watcher.Crowded != nil {
				watcher.Crowded()
			}
			waited, since = 0, time.Now()
		}
		bytes += size
		if errors.Is(err, io.EOF) {
			return true, adding.Wait()
		} else if err != nil {
			return true, errors.Join(fmt.Errorf("receiving pieces: %w", err), adding.Wait())
		}
	}
	return false, adding.Wait()
}
