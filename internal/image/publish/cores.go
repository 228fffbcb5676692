package publish

import (
	"context"

	"swarmboot/internal/platform/goruntime"
)

// leastCores keeps some reads and writes under way on a small machine.
const leastCores = 4

// cores bound the goroutines that skim or compress, whose memory stays in cache only if they take no turns.
// One that waits for the destination has given its core back, so a slow link never holds up the reading.
type cores struct {
	working chan struct{}
	making  chan struct{} // shares that are being compressed, or whose pieces wait for the destination
}

func newCores() cores {
	count := max(goruntime.Cores(), leastCores)
	return cores{working: make(chan struct{}, count), making: make(chan struct{}, 2*count)}
}

// within runs work once it has one of some places.
func within(ctx context.Context, places chan struct{}, work func() error) error {
	if err := take(ctx, places); err != nil {
		return err
	}
	defer func() { <-places }()
	return work()
}

func take(ctx context.Context, places chan<- struct{}) error {
	select {
	case places <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
