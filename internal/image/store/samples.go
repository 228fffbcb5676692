package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/recent"
	"swarmboot/internal/platform/vfs"
)

const (
	// maxSample tells a share of an image to within 2%. A kept sample takes 8 to 16 KiB, so those of a year's releases take 50 MB.
	maxSample = 4 << 10
	// MaxCompared is how many of the newest releases can become a parent. It bounds their samples to 128 MiB.
	MaxCompared = 8 << 10
	// freshSamples is how many images that are being published keep their samples from one step to the next.
	freshSamples = 16
	// An image with manyLeaves, about 15 GB, almost surely has a bound below leafBound. About 16 pieces of a leaf are within that.
	manyLeaves, leafBound = 512, math.MaxUint64 >> 5
	// keptLeaves are those of nine images of 80 GB, and take 10 to 20 MB.
	keptLeaves = 24 << 10

	// See docs/formats/store.md.
	samplesDir  = "samples"
	sampleMagic = "swbsmpl1"
)

// A sample is those of an image's pieces whose keys are at most highest, which is a power of two less one.
// Samples of different images so have the same pieces, as far as the images do.
type sample struct {
	keys    []uint64 // sorted
	bytes   []uint64 // of the pieces up to each key
	highest uint64
	whole   bool // every page was read
}

// A keptSample says only which pieces a sample has. One key in a million is mistaken for another, which cannot sway a guess.
type keptSample struct {
	keys    []uint32 // shortened, and sorted
	highest uint64
	whole   bool
}

// shorten keeps the 32 leading bits of a key that is at most highest.
func shorten(key, highest uint64) uint32 { return uint32(key >> max(0, bits.Len64(highest)-32)) }

// samples vouch for nothing: a wrong one would only spoil a guess.
type samples struct {
	mu     sync.Mutex
	fresh  recent.Map[sample]    // by the key of a digest
	leaves recent.Map[[]sampled] // by the key of a leaf, its pieces up to leafBound
	kept   map[piece.Name]keptSample
	// listed means that KeepSamples has seen the folder, and so has every file's sample in kept.
	listed bool
}

func (m *samples) of(digest piece.Name) keptSample {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.kept[digest]
}

func (m *samples) keep(digest piece.Name, kept keptSample) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.kept == nil {
		m.kept = map[piece.Name]keptSample{}
	}
	m.kept[digest] = kept
}

// sampleOf reads an image's index, unless it has just done so. It leaves out what unreadable pages cover.
func (s *Store) sampleOf(ctx context.Context, r Record) sample {
	s.samples.mu.Lock()
	m, known := s.samples.fresh.Get(r.Digest.Key())
	s.samples.mu.Unlock()
	if known {
		return m
	}
	o, err := s.outline(ctx, r.Digest, r.Size)
	if err != nil {
		return sample{}
	}
	leaves := slices.Concat(o.leaves...)
	if len(leaves) >= manyLeaves {
		if m := s.sampleUpTo(ctx, o, leaves, leafBound); m.highest < leafBound { // so any higher start would have ended there too
			return m
		}
	}
	return s.sampleUpTo(ctx, o, leaves, math.MaxUint64)
}

// sampleUpTo lowers a bound until the sample is small enough. From leafBound it reads only the leaves that it has not lately seen.
func (s *Store) sampleUpTo(ctx context.Context, o outline, leaves []index.Branch, bound uint64) sample {
	m, sizes := sample{highest: bound, whole: len(o.unreadable) == 0}, map[uint64]uint32{}
	add := func(pieces []sampled) {
		for _, p := range pieces {
			if p.key <= m.highest {
				sizes[p.key] = p.size
			}
			for len(sizes) > maxSample {
				m.highest /= 2
				maps.DeleteFunc(sizes, func(key uint64, _ uint32) bool { return key > m.highest })
			}
		}
	}
	add(upTo(o.upper, bound))
	var unseen []index.Branch
	for _, leaf := range leaves {
		if pieces, seen := s.samples.ofLeaf(leaf.Ref.Name); seen && bound == leafBound {
			add(pieces)
		} else {
			unseen = append(unseen, leaf)
		}
	}
	err := s.readLeaves(ctx, unseen, func(leaf piece.Ref, refs []piece.Ref) error {
		m.whole = m.whole && len(refs) > 0
		if bound == leafBound && len(refs) > 0 {
			pieces := upTo(refs, leafBound)
			s.samples.noteLeaf(leaf.Name, pieces)
			add(pieces)
		} else {
			add(upTo(refs, m.highest))
		}
		return ctx.Err()
	})
	m.keys, m.whole = slices.Sorted(maps.Keys(sizes)), m.whole && err == nil
	var sum uint64
	for _, key := range m.keys {
		sum += uint64(sizes[key])
		m.bytes = append(m.bytes, sum)
	}
	return m
}

type sampled struct {
	key  uint64
	size uint32
}

func upTo(refs []piece.Ref, bound uint64) (pieces []sampled) {
	for i := range refs {
		if key := refs[i].Name.Key(); key <= bound {
			pieces = append(pieces, sampled{key, refs[i].Size})
		}
	}
	return pieces
}

func (m *samples) ofLeaf(leaf piece.Name) ([]sampled, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.leaves.Get(leaf.Key())
}

func (m *samples) noteLeaf(leaf piece.Name, pieces []sampled) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.leaves.Limit = keptLeaves
	m.leaves.Set(leaf.Key(), pieces)
}

// freshSampleOf is sampleOf for an image that is being published.
func (s *Store) freshSampleOf(ctx context.Context, r Record) sample {
	m := s.sampleOf(ctx, r)
	if m.whole {
		s.samples.mu.Lock()
		defer s.samples.mu.Unlock()
		s.samples.fresh.Limit = freshSamples
		s.samples.fresh.Set(r.Digest.Key(), m)
	}
	return m
}

// keepSample loads a release's sample, or makes it. It saves one that took a long walk, unless gc needs the room.
func (s *Store) keepSample(ctx context.Context, r Record) {
	if ctx.Err() != nil || s.loadSample(r.Digest) {
		return
	}
	m := s.sampleOf(ctx, r)
	if ctx.Err() != nil && !m.whole {
		return
	}
	kept := keptSample{keys: make([]uint32, len(m.keys)), highest: m.highest, whole: m.whole}
	data := binary.BigEndian.AppendUint64([]byte(sampleMagic), m.highest)
	for i, key := range m.keys {
		kept.keys[i] = shorten(key, m.highest)
		data = binary.BigEndian.AppendUint32(data, kept.keys[i])
	}
	s.samples.keep(r.Digest, kept)
	if m.whole && m.highest < math.MaxUint64 && s.hasRoomToSpare(int64(len(data))) {
		s.writeNote(samplesDir, r.Digest.String(), binary.BigEndian.AppendUint64(data, xxh3.HashSeed(data, r.Digest.Key())))
	}
}

// loadSample reports whether a digest has a sound file.
func (s *Store) loadSample(digest piece.Name) bool {
	const headerBytes, sumBytes = len(sampleMagic) + 8, 8
	data, err := vfs.ReadFile(s.fs, s.path(samplesDir, digest.String()))
	end := len(data) - sumBytes
	if err != nil || end < headerBytes || end%4 != 0 || !bytes.HasPrefix(data, []byte(sampleMagic)) ||
		binary.BigEndian.Uint64(data[end:]) != xxh3.HashSeed(data[:end], digest.Key()) {
		return false
	}
	kept := keptSample{keys: make([]uint32, (end-headerBytes)/4), highest: binary.BigEndian.Uint64(data[len(sampleMagic):]), whole: true}
	for i := range kept.keys {
		kept.keys[i] = binary.BigEndian.Uint32(data[headerBytes+4*i:])
	}
	s.samples.keep(digest, kept)
	return true
}

// KeepSamples gets the samples of some releases ready for Closest, the newest first, and drops those that are too old or
// whose images have no record. It calls yield before each one that it has to make. Calls must not overlap.
func (s *Store) KeepSamples(ctx context.Context, releases []Record, yield func()) {
	if !s.samples.listed {
		files, err := s.list(samplesDir)
		for _, file := range files {
			var digest piece.Name
			if digest.UnmarshalText([]byte(file)) == nil && ctx.Err() == nil && !s.loadSample(digest) {
				_ = s.fs.Remove(s.path(samplesDir, file)) // or the next start will
			}
		}
		s.samples.listed = err == nil
	}
	s.samples.mu.Lock()
	digests := slices.Collect(maps.Keys(s.samples.kept))
	s.samples.mu.Unlock()
	compared := make(map[piece.Name]bool, len(releases))
	for i := range releases {
		compared[releases[i].Digest] = true
	}
	for _, digest := range digests {
		if !compared[digest] && (len(releases) >= MaxCompared || len(s.NamesOf(digest)) == 0) {
			_ = s.fs.Remove(s.path(samplesDir, digest.String())) // likewise
			s.samples.mu.Lock()
			delete(s.samples.kept, digest)
			s.samples.mu.Unlock()
		}
	}
	for i := len(releases) - 1; i >= 0 && ctx.Err() == nil; i-- {
		if s.samples.of(releases[i].Digest).keys == nil {
			yield()
			s.keepSample(ctx, releases[i])
		}
	}
}
