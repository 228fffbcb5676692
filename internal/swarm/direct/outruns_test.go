package direct

import (
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
)

func TestAnIdleOriginIsAskedTooOnlyIfItWouldHaveAnsweredLongAgo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			took, silence time.Duration
			want          bool
		}{
			{time.Millisecond, hedgeAfter / 2, false},
			{time.Millisecond, hedgeAfter, true},
			{time.Second, time.Second, false},
			{time.Second, 3 * time.Second, true},
		} {
			idle := &origin{took: c.took}
			owing := &origin{requests: map[piece.Name]request{{}: {}}, stirred: time.Now().Add(-c.silence)}
			if got := idle.outruns([]*origin{owing}); got != c.want {
				t.Errorf("after a silence of %v, one that took %v is asked: %v", c.silence, c.took, got)
			}
		}
	})
}
