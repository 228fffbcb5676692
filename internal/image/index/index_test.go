package index

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"swarmboot/internal/image/piece"
)

type memory struct {
	pages map[piece.Name][]byte
	gets  atomic.Int64
}

var errAbsent = errors.New("absent")

func (m *memory) Get(_ context.Context, ref piece.Ref, _ piece.Need) ([]byte, error) {
	m.gets.Add(1)
	if stored, ok := m.pages[ref.Name]; ok {
		return stored, nil
	}
	return nil, errAbsent
}

type fataler interface{ Fatal(...any) }

func build(t fataler, s shape, entries []Entry, size int64) (*Index, *memory) {
	m := &memory{pages: map[piece.Name][]byte{}}
	b := NewBuilder(func(name piece.Name, stored []byte) error { m.pages[name] = stored; return nil })
	b.shape = s
	for _, e := range entries {
		if err := b.Add(e); err != nil {
			t.Fatal(err)
		}
	}
	digest, err := b.Finish(size)
	if err != nil {
		t.Fatal(err)
	}
	return New(m, digest, size), m
}

func randomEntries(seed uint64, count int) (entries []Entry, end int64) {
	random := rand.New(rand.NewPCG(seed, 0))
	for i := range count {
		if random.IntN(20) == 0 {
			end += random.Int64N(40) * piece.BlockSize
		}
		e := Entry{Offset: end, Length: (4 + random.Uint32N(25)) * piece.BlockSize}
		e.Ref = piece.Ref{Name: piece.Sum(fmt.Append(nil, seed, i)), Size: 1 + random.Uint32N(e.Length)}
		entries, end = append(entries, e), e.End()
	}
	return entries, end
}

func within(entries []Entry, off, length int64) []Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool {
		return length == 0 || e.End() <= off || e.Offset >= off+length
	})
}

var tinyShape = shape{minLeaf: 2, maxLeaf: 5, inner: 3}

func TestIndexMatchesAList(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		entries, size := randomEntries(rapid.Uint64().Draw(r, "seed"), rapid.IntRange(0, 200).Draw(r, "count"))
		if tail := rapid.Int64Range(-4095, 1<<20).Draw(r, "tail"); tail >= 0 {
			size += tail
		} else if size > 0 {
			entries[len(entries)-1].Length -= uint32(-tail)
			size += tail
		}
		x, m := build(r, tinyShape, entries, size)
		x.cache.limit = rapid.IntRange(5, 400).Draw(r, "limit")
		for range 20 {
			off, length := rapid.Int64Range(0, size).Draw(r, "off"), rapid.Int64Range(0, 1<<21).Draw(r, "length")
			want := within(entries, off, length)
			if got, ok := x.TryLookup(nil, off, length); ok && !slices.Equal(got, want) || !ok && got != nil {
				r.Fatalf("TryLookup gave %v, %v; want %v", got, ok, want)
			}
			if got, err := x.Lookup(t.Context(), piece.Need{Urgency: piece.Demand}, nil, off, length); err != nil || !slices.Equal(got, want) {
				r.Fatalf("Lookup gave %v, %v; want %v", got, err, want)
			}
			if x.cache.rows > x.cache.limit {
				r.Fatalf("%d rows are cached, over the limit", x.cache.rows)
			}
		}
		var walked []Entry
		pages := 0
		err := New(m, x.Digest(), AnySize).Walk(t.Context(), piece.Idle,
			func(piece.Ref, int64, int64) error { pages++; return nil },
			func(e Entry) error { walked = append(walked, e); return nil })
		if err != nil || !slices.Equal(walked, entries) || pages != len(m.pages) {
			r.Fatalf("walked %d of %d entries and %d of %d pages: %v", len(walked), len(entries), pages, len(m.pages), err)
		}
	})
}

func TestThirtyGigabytesTakeTwoFetches(t *testing.T) {
	entries, size := randomEntries(1, 30<<30/(64<<10))
	x, m := build(t, standardShape, entries, size)
	if _, err := x.Lookup(t.Context(), piece.Need{Urgency: piece.Demand}, nil, entries[len(entries)/2].Offset, 1); err != nil || m.gets.Load() != 2 {
		t.Fatalf("%d fetches: %v", m.gets.Load(), err)
	}
	pages, bytes := 0, 0
	err := x.Walk(t.Context(), piece.Idle, func(ref piece.Ref, _, _ int64) error {
		pages, bytes = pages+1, bytes+int(ref.Size)
		return nil
	}, nil)
	if err != nil || m.gets.Load() != 2 || pages != len(m.pages) || bytes/pages > 22_000 {
		t.Fatalf("listing %d pages of %d bytes took %d fetches: %v", pages, bytes, m.gets.Load(), err)
	}
	t.Logf("root %d bytes; %d leaves, %d bytes", len(m.pages[x.Digest()]), pages-1, bytes)
}

func TestMovedContentKeepsItsLeaves(t *testing.T) {
	entries, size := randomEntries(2, 20_000)
	_, before := build(t, standardShape, entries, size)
	moved := slices.Clone(entries[7:])
	for i := range moved {
		moved[i].Offset += 3 * piece.BlockSize
	}
	_, after := build(t, standardShape, moved, size+3*piece.BlockSize)
	fresh := 0
	for name := range after.pages {
		if before.pages[name] == nil {
			fresh++
		}
	}
	if fresh > 5 {
		t.Fatalf("%d of %d pages are new", fresh, len(after.pages))
	}
}

func TestConcurrentLookupsUnderEviction(t *testing.T) {
	entries, size := randomEntries(3, 500)
	x, _ := build(t, tinyShape, entries, size)
	x.cache.limit = 60
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			for range 500 {
				want := entries[rand.IntN(len(entries))]
				got, err := x.Lookup(t.Context(), piece.Need{Urgency: piece.Demand}, nil, want.Offset, 1)
				if err != nil || len(got) != 1 || got[0] != want {
					t.Errorf("got %v, %v; want %v", got, err, want)
				}
			}
		})
	}
	group.Wait()
}

func TestFailuresAreReportedAndNotRemembered(t *testing.T) {
	entries, size := randomEntries(4, 50)
	x, m := build(t, tinyShape, entries, size)
	_, err := New(m, x.Digest(), size+1).Lookup(t.Context(), piece.Need{Urgency: piece.Demand}, nil, 0, 1)
	if err == nil || !strings.Contains(err.Error(), "covers") {
		t.Fatalf("a wrong size gave %v", err)
	}
	pages := m.pages
	m.pages = nil
	if _, err := x.Lookup(t.Context(), piece.Need{Urgency: piece.Demand}, nil, 0, size); !errors.Is(err, errAbsent) {
		t.Fatalf("an absent page gave %v", err)
	}
	m.pages = pages
	if got, err := x.Lookup(t.Context(), piece.Need{Urgency: piece.Demand}, nil, 0, size); err != nil || !slices.Equal(got, entries) {
		t.Fatalf("the next lookup gave %d entries, %v", len(got), err)
	}
}

func TestBuilderRefusesBadEntries(t *testing.T) {
	for name, entries := range map[string][]Entry{
		"overlap":          {{Length: 8192}, {Offset: 4096, Length: 4096}},
		"unaligned":        {{Offset: 512, Length: 4096}},
		"empty":            {{}},
		"long":             {{Length: piece.MaxPlain + 1}},
		"after a fragment": {{Length: 100}, {Offset: 4096, Length: 4096}},
	} {
		b := NewBuilder(nil)
		if !slices.ContainsFunc(entries, func(e Entry) bool { return b.Add(e) != nil }) {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzParsePage(f *testing.F) {
	entries, size := randomEntries(5, 12)
	_, m := build(f, tinyShape, entries, size+5)
	for _, stored := range m.pages {
		plain, _ := piece.Decode(nil, stored)
		f.Add(plain)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := parsePage(data)
		if err != nil {
			return
		}
		var end int64
		for _, r := range p.rows {
			if r.start < end || r.start%piece.BlockSize != 0 || r.length <= 0 || r.end() > p.span {
				t.Fatalf("accepted %+v after %d in a span of %d", r, end, p.span)
			}
			end = r.end()
		}
		if again, err := parsePage(p.marshal()); err != nil || !slices.Equal(again.rows, p.rows) {
			t.Fatalf("does not survive a round trip: %v", err)
		}
	})
}

func BenchmarkTryLookup(b *testing.B) {
	entries, size := randomEntries(6, 200_000)
	x, _ := build(b, standardShape, entries, size)
	dst, _ := x.Lookup(b.Context(), piece.Need{Urgency: piece.Demand}, nil, 0, size)
	b.ReportAllocs()
	for b.Loop() {
		dst, _ = x.TryLookup(dst[:0], rand.Int64N(size), 4096)
	}
}
