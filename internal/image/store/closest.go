package store

import (
	"context"
	"maps"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
)

// maxSample fits in a core's cache, and tells a share of an image to within 1%.
const maxSample = 16 << 10

// A sample is those of an image's pieces whose keys are at most highest.
type sample struct {
	keys    map[uint64]bool
	highest uint64
}

func (m *sample) has(k uint64) bool { return k <= m.highest && m.keys[k] }

func (s *Store) sample(ctx context.Context, r Record) (*sample, error) {
	m := &sample{keys: map[uint64]bool{}, highest: math.MaxUint64}
	return m, s.walk(ctx, r.Digest, r.Size, func(ref piece.Ref, _ bool) {
		if k := ref.Name.Key(); k <= m.highest {
			m.keys[k] = true
		}
		if len(m.keys) > maxSample {
			m.highest /= 2
			maps.DeleteFunc(m.keys, func(k uint64, _ bool) bool { return k > m.highest })
		}
	})
}

// Closest returns the digest of the image that shares most bytes with r, which must be whole,
// or zero if none shares any, as far as a sample tells. Of equals it takes the newest. A second name for the same bytes
// gets the first one's parent, so that parents form no loop. It passes over commits, whose successors no host would follow,
// unless isRelease, which may be nil, says that they have become releases.
func (s *Store) Closest(ctx context.Context, r Record, isRelease func(Record) bool) (piece.Name, error) {
	others, err := s.Images()
	others = slices.DeleteFunc(others, func(other Record) bool { return other.Commit && (isRelease == nil || !isRelease(other)) })
	if twin := slices.IndexFunc(others, func(other Record) bool { return other.Digest == r.Digest }); twin >= 0 {
		return others[twin].Parent, nil
	}
	others = slices.DeleteFunc(others, func(other Record) bool { return other.Parent == r.Digest }) // a commit's children
	if err != nil || len(others) == 0 {
		return piece.Name{}, err
	}
	own, err := s.sample(ctx, r)
	if err != nil {
		return piece.Name{}, err
	}
	sharedBytes := make([]int64, len(others))
	var group errgroup.Group
	group.SetLimit(min(8, runtime.GOMAXPROCS(0)))
	for i, other := range others {
		group.Go(func() error {
			counted := map[uint64]bool{}
			_ = s.walk(ctx, other.Digest, other.Size, func(ref piece.Ref, _ bool) { // a damaged image only scores less
				if k := ref.Name.Key(); own.has(k) && !counted[k] {
					counted[k] = true
					sharedBytes[i] += int64(ref.Size)
				}
			})
			return ctx.Err()
		})
	}
	err = group.Wait()
	var closest piece.Name
	most := int64(1)
	for i, other := range others {
		if sharedBytes[i] >= most {
			closest, most = other.Digest, sharedBytes[i]
		}
	}
	return closest, err
}
