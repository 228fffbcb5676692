package retry

import (
	"context"
	"time"
)

// Sleep waits for a pause or the end of ctx, and reports whether ctx is still live.
func Sleep(ctx context.Context, pause time.Duration) bool {
	if pause > 0 {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// SleepUntil is Sleep up to a given time.
func SleepUntil(ctx context.Context, when time.Time) bool { return Sleep(ctx, time.Until(when)) }
