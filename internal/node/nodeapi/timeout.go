package nodeapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"swarmboot/internal/platform/retry"
)

const (
	// Timeout is how long a command waits for a node that gives no sign of life.
	Timeout = 15 * time.Second
	// longestCall is for a node that lives, but whose disk hangs. A sound one can sync a large overlay in that time.
	longestCall = 5 * time.Minute
	// probesPerTimeout makes a call that takes over a second ask whether the node lives.
	probesPerTimeout = 15
)

// ErrGaveUp is in the NodeDown of a call that has already waited for as long as it should.
var ErrGaveUp = errors.New("it does not answer, so it may be stopped or its disk may hang")

func call[Out any](ctx context.Context, c Client, method, name string, in any) (Out, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, longestCall, ErrGaveUp)
	defer cancel()
	return longCall[Out](ctx, c, method, name, in)
}

// longCall waits for as long as the node answers other calls.
func longCall[Out any](ctx context.Context, c Client, method, name string, in any) (Out, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		timeout := cmp.Or(c.timeout, Timeout)
		every := timeout / probesPerTimeout
		for retry.Sleep(ctx, every) {
			if !c.answersWithin(ctx, timeout-every, every) {
				cancel(ErrGaveUp)
			}
		}
	}()
	return exchange[Out](ctx, c, method, name, in)
}

func (c Client) answersWithin(ctx context.Context, limit, pause time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for again := true; again; again = retry.Sleep(ctx, pause) {
		if _, err := exchange[*Disk](ctx, c, http.MethodGet, "disks/"+noVM, nil); !errors.Is(err, NodeDown) {
			return true
		}
	}
	return false
}
