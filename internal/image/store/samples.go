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
	mu    sync.Mutex
	fresh recent.Map[sample] // by the key of a digest
	kept  map[piece.Name]keptSample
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

// sampleOf walks an image's index, unless it has just done so. It leaves out what unreadable pages cover.
func (s *Store) sampleOf(ctx context.Context, r Record) sample {
	s.samples.mu.Lock()
	m, known := s.samples.fresh.Get(r.Digest.Key())
	s.samples.mu.Unlock()
	if known {
		return m
	}
	m = sample{highest: math.MaxUint64, whole: true}
	sizes := map[uint64]uint32{}
	err := s.walk(ctx, r.Digest, r.Size, func(ref piece.Ref, readable bool) {
		m.whole = m.whole && readable
		if k := ref.Name.Key(); k <= m.highest {
			sizes[k] = ref.Size
		}
		if len(sizes) > maxSample {
			m.highest /= 2
			maps.DeleteFunc(sizes, func(k uint64, _ uint32) bool { return k > m.highest })
		}
	})
	m.keys, m.whole = slices.Sorted(maps.Keys(sizes)), m.whole && err == nil
	var sum uint64
	for _, key := range m.keys {
		sum += uint64(sizes[key])
		m.bytes = append(m.bytes, sum)
	}
	return m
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
	if m.whole && m.highest < math.MaxUint64 && !s.squeezed.Load() && !s.full() {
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
