package health

import (
	"context"
	"os"
	"time"

	"swarmboot/internal/platform/retry"
)

const heartbeatPeriod = 500 * time.Millisecond

// Heartbeat is the path of an empty file, whose time tells a daemon's next run when this one ended. It is never synced.
type Heartbeat string

// Run beats until ctx ends.
func (h Heartbeat) Run(ctx context.Context) {
	_ = os.WriteFile(string(h), nil, 0o600) // only a figure depends on it, and Disk reports a disk that fails
	for running := true; running; {
		running = retry.Sleep(ctx, heartbeatPeriod)
		_ = os.Chtimes(string(h), time.Time{}, time.Now())
	}
}

// Last returns the time of the latest beat, if there was one.
func (h Heartbeat) Last() (_ time.Time, known bool) {
	info, err := os.Stat(string(h))
	if err != nil {
		return time.Time{}, false
	}
	return info.ModTime(), true
}
