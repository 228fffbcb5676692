package imagedisk

import (
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/test/must"
)

// Loans stop lasting while the set is crowded, and last again after a quiet while, which here passes in the middle of a read.
func TestARangeLastsOnlyIfAllItsPiecesDo(t *testing.T) {
	inBubble(t, 8<<20, func(t *testing.T, m *image) {
		off, end := m.entries[0].End()-1, m.entries[1].Offset+1
		pause := time.Duration(0)
		d := m.disk(t, func(e index.Entry) {
			if e == m.entries[1] {
				time.Sleep(pause)
			}
		})
		lasts := func() (lasts bool) {
			if !d.Lend(off, end-off, func(_ [][]byte, lasting bool) { lasts = lasting }) {
				t.Fatal("the range was not lent")
			}
			return lasts
		}
		m.scan(t, d, 1<<20)
		must.Pass(t, m.read(d, int(off), int(end-off)))
		if lasts() {
			t.Fatal("a range lasts in a crowded set")
		}
		pause = time.Hour
		if lasts() {
			t.Fatal("a range lasts although only its last piece does")
		}
		if !lasts() {
			t.Fatal("a range does not last after a quiet while")
		}
	})
}
