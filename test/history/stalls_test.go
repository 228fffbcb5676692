package history

import (
	"context"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/swarm/cache"
)

// stallTicks is for how many of the observer's ticks a slow read explains refusals.
const stallTicks = 50

// stallWatch follows one process's count of the reads of its cache that it gave up on. Until such a read ends, a host refuses
// what is on its disk. It is guarded by farm.mu.
type stallWatch struct {
	seen      cache.Stats
	ticksLeft int
}

// lookForStall starts a stall if the count has risen since the last look. Damage ends it, since that does lose pieces.
func (m *machine) lookForStall(ctx context.Context, w *stallWatch) {
	status, err := nodeapi.Client{Data: m.Data}.Status(ctx)
	m.farm.locked(func() {
		now := status.Cache
		switch {
		case err != nil:
			return
		case now.Damaged > w.seen.Damaged:
			w.ticksLeft = 0
		case now.SlowReads > w.seen.SlowReads:
			w.ticksLeft = stallTicks
		}
		w.seen.Damaged, w.seen.SlowReads = max(w.seen.Damaged, now.Damaged), max(w.seen.SlowReads, now.SlowReads) // looks overlap
	})
}
