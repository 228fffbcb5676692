package publish

import (
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// maxPagesInFlight bounds the memory of pages that wait for a slow destination.
const maxPagesInFlight = 64

// A pageWriter stores an index's pages in the background, since each takes a round trip.
type pageWriter struct {
	to      Destination
	storing errgroup.Group
	added   atomic.Int64
	last    []byte // the latest page, which in the end is the root
}

func newPageWriter(to Destination) *pageWriter {
	w := &pageWriter{to: to}
	w.storing.SetLimit(maxPagesInFlight)
	return w
}

func (w *pageWriter) add(name piece.Name, stored []byte) error {
	w.last = stored
	w.storing.Go(func() error {
		plain, err := piece.Decode(nil, stored)
		if err != nil {
			return err
		}
		content := store.Describe(plain)
		if found := w.to.Find(content)[0]; found.Held && found.Ref.Name == name {
			return nil
		}
		w.added.Add(int64(len(stored)))
		return w.to.Add(name, stored, content)
	})
	return nil
}

// wait returns the bytes that the destination lacked.
func (w *pageWriter) wait() (int64, error) {
	err := w.storing.Wait()
	return w.added.Load(), err
}
