package cache

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"swarmboot/internal/piece"
)

func TestWarmRestart(t *testing.T) {
	config := Config{Dir: t.TempDir(), Limit: 64 << 20}
	c, _ := Open(config)
	all := map[piece.Name][]byte{}
	for i := range 500 {
		b := make([]byte, 1+rand.IntN(60000))
		rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(b)
		all[piece.Sum(b)] = b
		c.Put(piece.Sum(b), b, Worth(i%3))
	}
	c.Close()
	c, _ = Open(config)
	defer c.Close()
	for range 2 {
		for name, want := range all {
			if got, _ := c.Get(name, nil); !bytes.Equal(got, want) {
				t.Fatal("lost", name)
			}
		}
	}
}
