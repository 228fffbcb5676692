package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// Usage is the room that an image's pieces and index pages take, each counted once.
type Usage struct {
	Stored   int64 `json:"stored"`
	Unshared int64 `json:"unshared"` // of Stored, the bytes that no other image uses
}

// Usage reads the indexes of an image and of the others, and no pieces. It fails with ErrIncomplete if the image lacks an index page.
// What a missing page of another image covers counts as unshared.
func (s *Store) Usage(ctx context.Context, image Record, others []Record) (usage Usage, _ error) {
	var sizes []uint32
	var incomplete error
	places := map[uint64]int32{} // in sizes
	err := s.walk(ctx, image.Digest, image.Size, func(ref piece.Ref, readable bool) {
		if _, counted := places[ref.Name.Key()]; !counted {
			places[ref.Name.Key()], sizes = int32(len(sizes)), append(sizes, ref.Size)
			usage.Stored += int64(ref.Size)
		}
		if !readable {
			incomplete = fmt.Errorf("the index of %s is %w", image.Name, ErrIncomplete)
		}
	})
	if err != nil || incomplete != nil || slices.ContainsFunc(others, func(other Record) bool { return other.Digest == image.Digest }) {
		return usage, errors.Join(err, incomplete)
	}

	shared := make([]atomic.Bool, len(sizes))
	var walked sync.Map // Releases have many pages in common, and one walk through each is enough.
	firstVisit := func(page piece.Ref) bool {
		_, again := walked.LoadOrStore(page.Name.Key(), nil)
		return !again
	}
	var group errgroup.Group
	group.SetLimit((runtime.GOMAXPROCS(0) + 1) / 2) // the other cores are the guests'
	for _, other := range others {
		group.Go(func() error {
			return s.walkPages(ctx, other.Digest, index.AnySize, firstVisit, func(ref piece.Ref, _ bool) {
				if i, own := places[ref.Name.Key()]; own && !shared[i].Load() {
					shared[i].Store(true)
				}
			})
		})
	}
	err = group.Wait()
	for i, size := range sizes {
		if !shared[i].Load() {
			usage.Unshared += int64(size)
		}
	}
	return usage, err
}
