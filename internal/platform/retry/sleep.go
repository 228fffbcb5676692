package retry

import (
	"context"
	"time"
)

// Sleep waits for a pause or the end of ctx, and reports whether ctx is still live.
func Sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
