package store

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestSearchIsRightHoweverKeysAreSpread(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.Custom(func(t *rapid.T) key {
			return key{0: rapid.Byte().Draw(t, "first"), 15: rapid.ByteMax(2).Draw(t, "last")}
		})
		var es entries
		for _, k := range rapid.SliceOfN(keys, rapid.IntRange(0, 200).Draw(t, "least"), 300).Draw(t, "keys") {
			es = append(es, entry{key: k})
		}
		want := slices.SortedStableFunc(slices.Values(es), func(a, b entry) int { return a.key.compare(&b.key) })
		es = es.sorted()
		if !slices.Equal(es, want) {
			t.Fatalf("sorted to %v", es)
		}
		many, answered := rapid.SliceOfN(keys, rapid.IntRange(0, 150).Draw(t, "fewest"), 150).Draw(t, "many"), 0
		for i, found := range es.findEach(len(many), func(i int) key { return many[i] }) {
			if i != answered || !slices.Equal(found, slices.DeleteFunc(slices.Clone(es), func(e entry) bool { return e.key != many[i] })) {
				t.Fatalf("key %d: found %v", i, found)
			}
			answered++
		}
		if answered != len(many) {
			t.Fatalf("answered for %d keys", answered)
		}
		k := keys.Draw(t, "wanted")
		if want, _ := slices.BinarySearchFunc(es, k, func(e entry, k key) int { return e.key.compare(&k) }); es.search(k) != want {
			t.Fatalf("got %d, want %d", es.search(k), want)
		}
	})
}

func TestFencesAreSearchedRightHoweverKeysAreSpread(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prefixes := rapid.OneOf(rapid.Uint32(), rapid.Uint32Range(1<<31, 1<<31+3))
		fences, prefix := slices.Sorted(slices.Values(rapid.SliceOfN(prefixes, 0, 200).Draw(t, "fences"))), prefixes.Draw(t, "prefix")
		if want, _ := slices.BinarySearch(fences, prefix); searchFences(fences, prefix) != want {
			t.Fatalf("got %d, want %d", searchFences(fences, prefix), want)
		}
	})
}
