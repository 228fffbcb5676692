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
		es.sort()
		k := keys.Draw(t, "wanted")
		if want, _ := slices.BinarySearchFunc(es, k, func(e entry, k key) int { return e.key.compare(&k) }); es.search(k) != want {
			t.Fatalf("got %d, want %d", es.search(k), want)
		}
	})
}
