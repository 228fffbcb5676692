package store

import (
	"cmp"
	"context"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/recent"
)

const (
	// maxSample tells a share of an image to within 2%, and takes 64 KiB.
	maxSample = 4 << 10
	// keptSamples spares a publish the reading of every other image's index, for which all of its jobs would wait.
	keptSamples = 256
)

// A sample is those of an image's pieces whose keys are at most highest, in the order of their keys.
type sample struct {
	pieces  []sampled
	highest uint64
}

type sampled struct {
	key  uint64
	size uint32
}

// shareIn estimates how much of the sample's image another one has, from 0 to 1.
func (m sample) shareIn(other sample) float64 {
	var all, shared float64
	for _, p := range m.pieces {
		if p.key > other.highest {
			break
		}
		all += float64(p.size)
		if _, found := slices.BinarySearchFunc(other.pieces, p.key, func(p sampled, key uint64) int { return cmp.Compare(p.key, key) }); found {
			shared += float64(p.size)
		}
	}
	return shared / max(all, 1)
}

// samples is by the key of an image's digest. A collision would only spoil a guess.
type samples struct {
	mu    sync.Mutex
	whole recent.Map[sample]
}

// sample leaves out what unreadable pages cover, and then does not keep the result.
func (s *Store) sample(ctx context.Context, r Record) (sample, error) {
	s.samples.mu.Lock()
	m, known := s.samples.whole.Get(r.Digest.Key())
	s.samples.mu.Unlock()
	if known {
		return m, nil
	}
	m.highest = math.MaxUint64
	sizes, whole := map[uint64]uint32{}, true
	err := s.walk(ctx, r.Digest, r.Size, func(ref piece.Ref, readable bool) {
		whole = whole && readable
		if k := ref.Name.Key(); k <= m.highest {
			sizes[k] = ref.Size
		}
		if len(sizes) > maxSample {
			m.highest /= 2
			maps.DeleteFunc(sizes, func(k uint64, _ uint32) bool { return k > m.highest })
		}
	})
	for _, key := range slices.Sorted(maps.Keys(sizes)) {
		m.pieces = append(m.pieces, sampled{key, sizes[key]})
	}
	if err == nil && whole {
		s.samples.mu.Lock()
		defer s.samples.mu.Unlock()
		s.samples.whole.Limit = keptSamples
		s.samples.whole.Set(r.Digest.Key(), m)
	}
	return m, err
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
	shares := make([]float64, len(others))
	var group errgroup.Group
	group.SetLimit(min(8, runtime.GOMAXPROCS(0)))
	for i, other := range others {
		group.Go(func() error {
			theirs, _ := s.sample(ctx, other) // a damaged image only scores less
			shares[i] = own.shareIn(theirs)
			return ctx.Err()
		})
	}
	err = group.Wait()
	var closest piece.Name
	most := math.SmallestNonzeroFloat64
	for i, other := range others {
		if shares[i] >= most {
			closest, most = other.Digest, shares[i]
		}
	}
	return closest, err
}
