package upload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/test/must"
)

// numbered returns pieces whose names fall into only a few chains.
func numbered(n int) (name piece.Name, stored []byte) {
	copy(name[:], bytes.Repeat([]byte{byte(n % 7)}, 8))
	binary.BigEndian.PutUint64(name[8:], uint64(n))
	return name, bytes.Repeat(name[8:16], 1+n*37%4096)
}

func TestASpoolGivesPiecesBackInOrderAndByNameWhileItFills(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	const pieces = 500
	s, buf := must.Get(newSpool()), new([piece.MaxStored]byte)
	defer s.Close()
	var shown []int
	take := func(name piece.Name, stored []byte, content store.Content) error {
		n := int(binary.BigEndian.Uint64(name[8:]))
		if wantName, want := numbered(n); name != wantName || !bytes.Equal(stored, want) || content != store.Describe(want) {
			return fmt.Errorf("piece %d is wrong", n)
		}
		shown = append(shown, n)
		return nil
	}
	var passedOver []int64
	var draining errgroup.Group
	draining.Go(func() (err error) {
		passedOver, err = s.drain(take)
		return err
	})
	for n := range pieces {
		name, stored := numbered(n)
		if must.Get(s.lend(name, buf)) != nil {
			t.Errorf("piece %d is found too soon", n)
		}
		must.Pass(t, s.add(name, stored, store.Describe(stored)))
		for _, sought := range []int{n &^ 1, n / 2 &^ 1} {
			if name, want := numbered(sought); !bytes.Equal(must.Get(s.lend(name, buf)), want) {
				t.Errorf("piece %d is not found", sought)
			}
		}
	}
	s.end()
	must.Pass(t, draining.Wait())
	if !slices.IsSorted(shown) || len(must.Get(os.ReadDir(os.TempDir()))) > 0 {
		t.Errorf("the pieces were drained as %v, or the file has a name", shown)
	}
	for _, offset := range passedOver {
		must.Pass(t, s.show(must.Get(s.recordAt(offset)), take))
		if n := shown[len(shown)-1]; n%2 != 0 {
			t.Errorf("piece %d was passed over, and never lent", n)
		}
	}
	if distinct := slices.Compact(slices.Sorted(slices.Values(shown))); len(shown) != pieces || len(distinct) != pieces {
		t.Errorf("%d pieces came back, and %d of them differ", len(shown), len(distinct))
	}
}

func TestMemoryDoesNotGrowWithThePieces(t *testing.T) {
	s, taken := must.Get(newSpool()), new(seen)
	defer s.Close()
	heapAfter := func(from, to int) uint64 {
		for n := from; n < to; n++ {
			stored := binary.AppendUvarint(nil, uint64(n))
			if name := piece.Sum(stored); !taken.add(name) || taken.add(name) || s.add(name, stored, store.Content{}) != nil {
				t.Fatalf("piece %d was not taken exactly once", n)
			}
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		runtime.KeepAlive(taken)
		return stats.HeapAlloc
	}
	if full, later := heapAfter(0, maxSeen), heapAfter(maxSeen, 2*maxSeen); later > full+1<<20 {
		t.Errorf("the heap grew from %d to %d bytes", full, later)
	}
}

func TestAFailureOfTheSpoolNamesItsFolder(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	if _, err := newSpool(); err == nil || !strings.Contains(err.Error(), "TMPDIR") {
		t.Errorf("got %v", err)
	}
}
