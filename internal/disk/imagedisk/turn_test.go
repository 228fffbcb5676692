package imagedisk

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"swarmboot/internal/disk/resident"
	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

// heldCache has every piece, and counts the callers that it holds up.
type heldCache struct {
	*image
	held   atomic.Int32
	resume chan struct{}
}

func (c *heldCache) Get(_ context.Context, ref piece.Ref, _ piece.Need) ([]byte, error) {
	stored, _ := c.TryGet(ref.Name, nil)
	return stored, nil
}

func (c *heldCache) TryGet(name piece.Name, buf []byte) ([]byte, bool) {
	c.held.Add(1)
	<-c.resume
	return c.image.TryGet(name, buf)
}

func TestAHostHoldsFewStoredPiecesAtOnce(t *testing.T) {
	inBubble(t, 16<<20, func(t *testing.T, m *image) {
		set := resident.New(resident.Config{Max: 4 << 20, Has: func(piece.Name) bool { return true }})
		defer set.Close()
		must.Pass(t, New(m, set, m.index, nil).ReadAt(t.Context(), make([]byte, len(m.plain)), 0))
		cache := &heldCache{image: m, resume: make(chan struct{})}
		d, few := New(cache, set, m.index, nil), max(16, runtime.NumCPU())
		var reads sync.WaitGroup
		for i := range 4 * few {
			e := m.entries[i%len(m.entries)]
			reads.Go(func() {
				got := make([]byte, 1)
				if err := d.ReadAt(t.Context(), got, e.Offset); err != nil || got[0] != m.plain[e.Offset] {
					t.Errorf("the read at %d went wrong: %v", e.Offset, err)
				}
			})
		}
		synctest.Wait()
		if held := int(cache.held.Load()); held == 0 || held > few {
			t.Errorf("%d pieces are being read at once", held)
		}
		close(cache.resume)
		reads.Wait()
	})
}
