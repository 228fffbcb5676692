package seal

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

func TestATagMatchesOnlyItsBytesAndItsKey(t *testing.T) {
	key, data := NewKey(), make([]byte, 300)
	var tag Tag
	key.Make(&tag, data)
	if !key.Matches(&tag, data) || key.Matches(&tag, data[1:]) || NewKey().Matches(&tag, data) {
		t.Fatal("wrong verdict")
	}
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if key.Matches(&tag, data) {
			t.Fatalf("flipping bit %d went unnoticed", bit)
		}
		data[bit/8] = 0
	}
}

func BenchmarkCheck(b *testing.B) {
	key, tag := NewKey(), new(Tag)
	for _, size := range []int{4 << 10, 32 << 10} {
		data := make([]byte, size)
		key.Make(tag, data)
		run := func(name string, check func()) {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				b.SetBytes(int64(size))
				for b.Loop() {
					check()
				}
			})
		}
		run("seal", func() { key.Matches(tag, data) })
		run("sha256", func() { sha256.Sum256(data) })
	}
}
