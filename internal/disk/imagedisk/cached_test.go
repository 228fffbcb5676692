package imagedisk

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

func TestAShortReadTakesItsPiecesFromTheDiskInTurnUnlessThatIsSlowOrFails(t *testing.T) {
	for _, c := range []struct {
		delay   time.Duration
		sound   bool
		fetched int32
	}{{time.Millisecond, true, 0}, {time.Millisecond, false, 3}, {2 * diskPatience, true, 2}} {
		m := newImage(t, 2, 4<<20)
		inBubble(t, func(t *testing.T) {
			var fetched atomic.Int32
			m.remote.Store(true)
			d := m.disk(t, nil)
			must.Pass(t, m.read(d, len(m.plain)-1, 1)) // loads the index
			m.before = func(context.Context, piece.Name) error { fetched.Add(1); return nil }
			m.onDisk = func(piece.Name) bool { time.Sleep(c.delay); return c.sound }
			must.Pass(t, m.read(d, 0, int(m.entries[2].End())))
			if fetched.Load() != c.fetched || d.Guest.WaitDisk.Load() < int64(c.delay) {
				t.Errorf("%+v: %d pieces were fetched, and the guest waited %d ns for the disk", c, fetched.Load(), d.Guest.WaitDisk.Load())
			}
		})
	}
}
