package imagedisk

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"go.uber.org/goleak"

	"swarmboot/internal/disk/resident"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

const blockSize = piece.BlockSize

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// inBubble runs a test on a fake clock, with an image in LZ4. A zstd decoder has a channel, and outlives the test in a pool,
// so one that was made in a bubble would be fatal to the next test that takes it.
func inBubble(t *testing.T, size int, test func(*testing.T, *image)) {
	m := newImageIn(t, piece.LZ4, 1, size)
	synctest.Test(t, func(t *testing.T) { test(t, m) })
}

func TestABubbleLeavesNoDecoderBehind(t *testing.T) {
	outside := newImage(t, 1, 1<<20)
	readAll := func(t *testing.T, m *image) { must.Pass(t, m.read(m.disk(t, nil), 0, len(m.plain))) }
	inBubble(t, 1<<20, readAll)
	readAll(t, outside)
}

// source is a swarm in a map.
type source struct {
	stored map[piece.Name][]byte
	remote atomic.Bool                             // TryGet misses
	before func(context.Context, piece.Name) error // called by Get, if set
}

func (s *source) add(name piece.Name, stored []byte) error {
	s.stored[name] = stored
	return nil
}

func (s *source) Get(ctx context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	if need.Urgency != piece.Demand {
		return nil, errors.New("a guest's read must be a demand")
	}
	if s.before != nil {
		if err := s.before(ctx, ref.Name); err != nil {
			return nil, err
		}
	}
	return s.stored[ref.Name], nil
}

func (s *source) TryGet(name piece.Name, buf []byte) ([]byte, bool) {
	if s.remote.Load() {
		return nil, false
	}
	return append(buf[:0], s.stored[name]...), true
}

// image is a disk's bytes, and the same as pieces.
type image struct {
	source
	plain   []byte
	entries []index.Entry
	index   *index.Index
}

// newImage has holes, repeated pieces, raw and compressed ones, and may end inside a block.
func newImage(t testing.TB, seed uint64, size int) *image {
	return newImageIn(t, piece.Zstd, seed, size)
}

func newImageIn(t testing.TB, codec piece.Codec, seed uint64, size int) *image {
	random := rand.New(rand.NewPCG(seed, 0))
	noise := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	m := &image{plain: make([]byte, size)}
	m.stored = map[piece.Name][]byte{}
	var last []byte
	for at := 0; at < size; {
		plain := m.plain[at:min(at+blockSize*(1+random.IntN(1+random.IntN(64))), size)]
		switch kind := random.IntN(8); {
		case kind == 0:
			at += len(plain)
			continue
		case kind == 1 && last != nil && at+len(last) <= size:
			plain = m.plain[at : at+copy(m.plain[at:], last)]
		default:
			_, _ = noise.Read(plain)
			for i := 16; kind > 3 && i+16 <= len(plain); i += 32 {
				copy(plain[i:i+16], plain[i/64:])
			}
		}
		stored := codec.Encode(nil, plain)
		ref := piece.Ref{Name: piece.Sum(stored), Size: uint32(len(stored))}
		m.stored[ref.Name] = stored
		m.entries = append(m.entries, index.Entry{Offset: int64(at), Length: uint32(len(plain)), Ref: ref})
		at, last = at+len(plain), plain
	}
	m.build(t)
	return m
}

// build indexes the entries, and loads the index's pages.
func (m *image) build(t testing.TB) {
	builder := index.NewBuilder(m.add)
	for _, e := range m.entries {
		must.Pass(t, builder.Add(e))
	}
	digest, err := builder.Finish(int64(len(m.plain)))
	must.Pass(t, err)
	m.index = index.New(m, digest, int64(len(m.plain)))
	_, err = m.index.Lookup(context.Background(), piece.Need{Urgency: piece.Demand}, nil, 0, m.index.Size())
	must.Pass(t, err)
}

// disk has room for 4 MiB of decoded pieces.
func (m *image) disk(t testing.TB, touched func(index.Entry)) *Disk {
	set := resident.New(resident.Config{Max: 4 << 20})
	t.Cleanup(set.Close)
	return New(m, set, m.index, touched)
}

// read reads as the NBD server does, into a dirty buffer, and compares.
func (m *image) read(d *Disk, off, length int) error {
	p := bytes.Repeat([]byte{0xAA}, length)
	lent := d.Lend(int64(off), int64(length), func(parts [][]byte, _ bool) { p = slices.Concat(parts...) })
	if !lent && !d.TryReadAt(p, int64(off)) {
		if err := d.ReadAt(context.Background(), p, int64(off)); err != nil {
			return err
		}
	}
	if !bytes.Equal(p, m.plain[off:off+length]) {
		return errors.New("wrong bytes")
	}
	return nil
}

// scan reads the whole image in steps.
func (m *image) scan(t testing.TB, d *Disk, step int) {
	t.Helper()
	for off := 0; off < len(m.plain); off += step {
		must.Pass(t, m.read(d, off, min(step, len(m.plain)-off)))
	}
}

// dataBytes is the cost of decoding every piece once.
func (m *image) dataBytes() (total int64) {
	counted := map[piece.Name]bool{}
	for _, e := range m.entries {
		if !counted[e.Ref.Name] {
			total, counted[e.Ref.Name] = total+int64(e.Length), true
		}
	}
	return total
}
