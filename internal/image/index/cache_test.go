package index

import (
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

func TestIndexesShareOneCache(t *testing.T) {
	const rows = 1000
	entries, size := randomEntries(3, 500)
	built, source := build(t, tinyShape, entries, size)
	cache := NewCache(rows * rowCost)
	var all []*Index
	for range 8 {
		x := cache.Index(source, built.Digest(), size)
		if got := must.Get(x.Lookup(t.Context(), piece.Need{}, nil, 0, size)); len(got) != len(entries) {
			t.Fatalf("got %d entries of %d", len(got), len(entries))
		}
		all = append(all, x)
	}
	inMemory := func() (n int) {
		for _, x := range all {
			for _, e := range entries {
				if _, ok := x.TryLookup(nil, e.Offset, 1); ok {
					n++
				}
			}
		}
		return n
	}
	if n := inMemory(); n == 0 || n > rows {
		t.Errorf("%d entries are in memory, under a limit of %d", n, rows)
	}
	for _, x := range all {
		x.Forget()
	}
	if n := inMemory(); n != 0 || cache.rows != 0 {
		t.Errorf("%d entries and %d rows are left of forgotten indexes", n, cache.rows)
	}
}
