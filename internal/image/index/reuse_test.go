package index

import (
	"context"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"swarmboot/internal/image/piece"
)

// rebuild makes an index from the parts of x outside a range, and from entries.
func rebuild(t fataler, x *Index, m *memory, s shape, changed Range, entries []Entry) *Index {
	var parts []Reusable
	err := x.Unchanged(context.Background(), func(r Range) (bool, error) {
		return r.Offset < changed.End() && changed.Offset < r.End(), nil
	}, func(p Reusable) error { parts = append(parts, p); return nil })
	b := NewBuilder(func(name piece.Name, stored []byte) error { m.pages[name] = stored; return nil })
	b.shape = s
	b.Reuse(parts)
	for _, e := range entries {
		err = errors.Join(err, b.Add(e))
	}
	digest, finishErr := b.Finish(x.Size())
	if err = errors.Join(err, finishErr); err != nil {
		t.Fatal(err)
	}
	return New(m, digest, x.Size())
}

func TestAnIndexIsRebuiltFromItsUnchangedParts(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		entries, size := randomEntries(rapid.Uint64().Draw(r, "seed"), rapid.IntRange(0, 200).Draw(r, "count"))
		x, m := build(r, tinyShape, entries, size)
		if rebuild(r, x, m, tinyShape, Range{}, nil).Digest() != x.Digest() {
			r.Fatal("with no change, the digest differs")
		}
		changed := Range{rapid.Int64Range(0, size).Draw(r, "off"), rapid.Int64Range(1, 1<<21).Draw(r, "length")}
		var want, fresh []Entry
		for _, e := range entries {
			if len(within([]Entry{e}, changed.Offset, changed.Length)) > 0 {
				if rapid.Bool().Draw(r, "zeroed") {
					continue
				}
				e.Ref.Name[0]++
				fresh = append(fresh, e)
			}
			want = append(want, e)
		}
		got, err := rebuild(r, x, m, tinyShape, changed, fresh).Lookup(t.Context(), piece.Need{}, nil, 0, size)
		if err != nil || !slices.Equal(got, want) {
			r.Fatalf("got %v, %v; want %v", got, err, want)
		}
	})
}

func TestOneChangeToThirtyGigabytesTouchesTwoPages(t *testing.T) {
	entries, size := randomEntries(1, 30<<30/(64<<10))
	x, m := build(t, standardShape, entries, size)
	before := len(m.pages)
	rebuild(t, x, m, standardShape, Range{entries[100_000].Offset, 1}, nil)
	if m.gets.Load() != 2 || len(m.pages) > before+3 {
		t.Fatalf("%d pages fetched, %d made", m.gets.Load(), len(m.pages)-before)
	}
}
