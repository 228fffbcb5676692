package quicksum

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

func TestASumMatchesOnlyItsBytes(t *testing.T) {
	data := make([]byte, 4096)
	sum := Of(data)
	if Of(make([]byte, 4096)) != sum || Of(data[1:]) == sum {
		t.Fatal("wrong verdict")
	}
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if Of(data) == sum {
			t.Fatalf("flipping bit %d went unnoticed", bit)
		}
		data[bit/8] = 0
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, size := range []int{4 << 10, 32 << 10} {
		data := make([]byte, size)
		run := func(name string, check func()) {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				b.SetBytes(int64(size))
				for b.Loop() {
					check()
				}
			})
		}
		run("quicksum", func() { Of(data) })
		run("sha256", func() { sha256.Sum256(data) })
	}
}
