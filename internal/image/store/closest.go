package store

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// Closest is ClosestAmong the store's releases, however long their samples take. It passes over commits, whose successors
// no host would follow.
func (s *Store) Closest(ctx context.Context, r Record) piece.Name {
	images, _ := s.Images() // binding the name reports any failure
	releases := slices.DeleteFunc(images, func(image Record) bool { return image.Commit })
	releases = releases[max(0, len(releases)-MaxCompared):]
	return s.ClosestAmong(ctx, r, releases, len(releases))
}

// ClosestAmong guesses which of some releases, the oldest first, shares most bytes with r, which must be whole. It returns its digest,
// or zero if none shares any, as far as samples tell. Of equals it takes the newest. A second name for the same bytes gets the first
// one's parent, so that parents form no loop. Releases with parts of the same names as r's come before all others, since a snapshot shares
// most with the image that it booted, but is read as the last snapshot was.
//
// It makes the samples that the newest awaited releases lack, and leaves out any other release that KeepSamples has yet to reach.
// It cannot fail: once ctx ends, it goes by the samples that it has.
func (s *Store) ClosestAmong(ctx context.Context, r Record, releases []Record, awaited int) piece.Name {
	if twin := slices.IndexFunc(releases, func(other Record) bool { return other.Digest == r.Digest }); twin >= 0 {
		return releases[twin].Parent
	} else if len(releases) == 0 {
		return piece.Name{}
	}
	var own sample
	var group errgroup.Group
	group.SetLimit(min(8, runtime.GOMAXPROCS(0)))
	group.Go(func() error { own = s.freshSampleOf(ctx, r); return nil })
	for _, other := range slices.Backward(releases[max(0, len(releases)-awaited):]) {
		if !s.samples.of(other.Digest).whole {
			group.Go(func() error { s.keepSample(ctx, other); return nil })
		}
	}
	_ = group.Wait() // none fails
	closest := func(fits func(Record) bool) (best piece.Name) {
		var most float64
		for i := len(releases) - 1; i >= 0; i-- {
			if other := &releases[i]; other.Parent != r.Digest { // or r is a commit, and that is its child
				if share := own.shareIn(s.samples.of(other.Digest), most); share > most && fits(*other) {
					best, most = other.Digest, share
				}
			}
		}
		return best
	}
	parts := s.partNames(r)
	if alike := closest(func(other Record) bool { return slices.Equal(s.partNames(other), parts) }); alike != (piece.Name{}) {
		return alike
	}
	return closest(func(Record) bool { return true })
}

// partNames gives none for an image whose root page cannot be read.
func (s *Store) partNames(r Record) (names []string) {
	parts, _ := index.New(s, r.Digest, r.Size).Parts(context.Background(), piece.Need{}) // one page, which even a late guess can afford
	for _, part := range parts {
		names = append(names, part.Name)
	}
	return names
}

// shareIn estimates how much of the sample's image another one has, from 0 to 1. It gives up, with 0, once that cannot be above least.
// Most old releases lack much of a new one, so few pieces rule them out.
func (m sample) shareIn(other keptSample, least float64) float64 {
	count, found := slices.BinarySearch(m.keys, other.highest)
	if found {
		count++
	}
	if count == 0 || len(other.keys) == 0 {
		return 0
	}
	all := m.bytes[count-1]
	shared, before, rest := all, uint64(0), other.keys
	for i, key := range m.keys[:count] {
		short := shorten(key, other.highest)
		rest = rest[gallop(rest, short):]
		if len(rest) == 0 || rest[0] != short {
			shared -= m.bytes[i] - before
			if float64(shared)/float64(all) <= least {
				return 0
			}
		}
		before = m.bytes[i]
	}
	return float64(shared) / float64(max(all, 1))
}

// gallop is a binary search that is quickest near the start, where the next key of a like image is.
func gallop(keys []uint32, key uint32) int {
	end := 1
	for end < len(keys) && keys[end-1] < key {
		end *= 2
	}
	i, _ := slices.BinarySearch(keys[end/2:min(end, len(keys))], key)
	return end/2 + i
}
