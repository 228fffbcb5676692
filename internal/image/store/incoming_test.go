package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestPiecesCanBeReadWhileTheyAreAddedAndNotAfterAnAbort(t *testing.T) {
	s := open(t, crashfs.New(1), "store")
	s.packBytes = 3 * flushBytes // so some are in a full pack, some in an open one, and some in memory
	w := must.Get(s.NewWriter())
	random, added := rand.NewChaCha8([32]byte{}), map[piece.Name][]byte{}
	for range 150 {
		plain := make([]byte, 30<<10)
		must.Get(random.Read(plain))
		stored := piece.Raw.Encode(nil, plain)
		added[piece.Sum(stored)] = stored
		must.Pass(t, w.Add(piece.Sum(stored), stored))
	}
	for name, want := range added {
		if got, ok := s.ReadIncoming(name); !ok || !bytes.Equal(got, want) || s.Has(name) {
			t.Fatalf("piece %s was read: %v, and is listed: %v", name, ok, s.Has(name))
		}
		name[31]++ // the writer's key is the same
		if _, ok := s.ReadIncoming(name); ok {
			t.Fatal("bytes were served under another name")
		}
	}
	w.Abort()
	for name := range added {
		if _, ok := s.ReadIncoming(name); ok {
			t.Fatal("a piece outlived its upload")
		}
	}
}
