package nodeapi

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"swarmboot/internal/platform/retry"
)

// RedialEvery is how often a command tries a node that is down.
const RedialEvery = 50 * time.Millisecond

// OverRestart repeats a call while the node is down, for as long as a restart takes or until waitEnds. Until then, a node that has held
// the call for a while has come back, and may restart again.
func OverRestart[Out any](ctx context.Context, log *slog.Logger, waitEnds time.Time, call func() (Out, error)) (Out, error) {
	out, err := call()
	deadline := time.Now().Add(Timeout)
	mayReturn := func() bool {
		return errors.Is(err, NodeDown) && (time.Now().Before(waitEnds) || time.Now().Before(deadline) && !errors.Is(err, ErrGaveUp))
	}
	if mayReturn() {
		log.Info("waiting for the node", "at_most", max(Timeout, time.Until(waitEnds).Round(time.Second)), "err", err)
	}
	for mayReturn() && retry.Sleep(ctx, RedialEvery) {
		began := time.Now()
		out, err = call()
		if now := time.Now(); now.Sub(began) > time.Second && now.Before(waitEnds) {
			deadline = now.Add(Timeout)
		}
	}
	return out, err
}

// ForLastWord returns a context that leaves a command a second after a signal, to tell the node how it has ended.
func ForLastWord(signalled context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(signalled))
	stop := context.AfterFunc(signalled, func() { time.AfterFunc(time.Second, cancel) })
	return ctx, func() { stop(); cancel() }
}
