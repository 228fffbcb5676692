package prefetch

import (
	"testing"
	"time"

	"swarmboot/internal/image/piece"
)

func TestAPlanThatAnOutageHidIsSoughtAgain(t *testing.T) {
	for _, by := range []string{"warming", "a guest"} {
		scenario(t, func(f *fixture) {
			f.plan(count(0, 100), count(0, 100))
			f.down = true
			m := f.start()
			time.Sleep(time.Hour)
			f.setDown(false)
			if by == "a guest" {
				m.Guest()
				f.want(piece.Bulk, count(0, 100))
			} else if hot, err := m.Warm(f.Context()); err != nil || len(hot) < 100 {
				f.Errorf("warming got %d pieces: %v", len(hot), err)
			}
		})
	}
}
