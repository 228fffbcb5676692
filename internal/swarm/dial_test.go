package swarm_test

import (
	"testing"
	"time"

	"swarmboot/internal/swarm"
	"swarmboot/test/bubble"
	"swarmboot/test/slow"
)

func TestAnOriginIsReachedOverALinkWithALongQueue(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		swarm.DelayDials(t, 2500*time.Millisecond)
		f := newFarm(t)
		f.origin(f.honest)
		f.readAll(f.hosts(1, 20*time.Second))
	})
}
