package guest

import (
	"context"
	"time"

	"swarmboot/internal/platform/retry"
)

// pacer spends think time. Timer overshoot and the time spent checking bytes become a debt
// that later think time pays off, so a boot lasts its think time plus its waits for the disk.
type pacer struct {
	idleSince time.Time // when the guest was last free to go on
	debt      time.Duration
}

func (p *pacer) think(ctx context.Context, think time.Duration) bool {
	due := p.idleSince.Add(think - p.debt)
	alive := retry.SleepUntil(ctx, due)
	p.debt = max(0, time.Since(due))
	return alive
}
