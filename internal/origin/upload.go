package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/farm"
	"swarmboot/internal/piece"
	"swarmboot/internal/store"
)

const (
	// maxLeases bounds the publishes under way. A collection takes all the leases.
	maxLeases = 16
	// commitBytes is how much of an upload the origin's death can cost.
	commitBytes = 512 << 20
	verifiers   = 4
)

// lease keeps gc away for as long as the request lasts: the publisher relies on the pieces that it is told are here.
func (o *Origin) lease(w http.ResponseWriter, r *http.Request) error {
	if err := o.leases.Acquire(r.Context(), 1); err != nil {
		return err
	}
	defer o.leases.Release(1)
	if send(w, nil) == nil {
		<-r.Context().Done()
	}
	return nil
}

// offer says, for each piece, whether the store lacks it.
func (o *Origin) offer(_ *http.Request, names []piece.Name) ([]bool, error) {
	lacks := make([]bool, len(names))
	for i, name := range names {
		lacks[i] = !o.store.Has(name)
	}
	return lacks, nil
}

// upload verifies pieces and stores them durably. What arrived before a break is kept.
func (o *Origin) upload(_ http.ResponseWriter, r *http.Request) error {
	for {
		writer, err := o.store.NewWriter()
		if err != nil {
			return err
		}
		ended, err := receive(writer, r.Body)
		if err = errors.Join(err, writer.Commit()); ended || err != nil {
			return err
		}
	}
}

var pieceBuffers = sync.Pool{New: func() any { return new([piece.MaxStored]byte) }}

// receive adds up to commitBytes of pieces, and reports whether the upload has ended.
func receive(writer *store.Writer, body io.Reader) (ended bool, err error) {
	adding, failed := errgroup.WithContext(context.Background())
	adding.SetLimit(verifiers)
	for bytes := 0; bytes < commitBytes && failed.Err() == nil; {
		buf := pieceBuffers.Get().(*[piece.MaxStored]byte)
		name, stored, err := farm.ReadPiece(body, buf)
		if errors.Is(err, io.EOF) {
			return true, adding.Wait()
		} else if err != nil {
			return true, errors.Join(fmt.Errorf("reading the upload: %w", err), adding.Wait())
		}
		bytes += len(stored)
		adding.Go(func() error {
			defer pieceBuffers.Put(buf)
			return writer.Add(name, stored)
		})
	}
	return false, adding.Wait()
}
