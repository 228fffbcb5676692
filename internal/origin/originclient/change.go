package originclient

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

const (
	// lateTries outlasts a burst of other commands on the same tag.
	lateTries = 100
	// settleTimeout is how long a command whose answer was lost keeps asking. It outlasts an origin's restart.
	settleTimeout = 20 * time.Second
	settlePause   = 100 * time.Millisecond
	// hedgeAfter is how long a tag's move waits for one origin. It takes 7 s to find that one hangs, and the others go on within 3.
	hedgeAfter = time.Second
	// answerGrace is how long an interrupted command still waits for an answer that is on its way.
	answerGrace = time.Second
)

// change has the farm make a change. It fails with ErrUnknown if the change may have been made, and otherwise only if it never will be.
// path gives the request's path for an origin, and may be nil.
func (q Quorum) change(ctx context.Context, command catalog.Command, path func(origin string) string) (outcome catalog.Outcome, err error) {
	if path == nil {
		path = func(string) string { return originapi.PathChange }
	}
	for range lateTries {
		m, meetErr := q.meet(ctx, originapi.Occasion{})
		if meetErr != nil {
			return outcome, meetErr
		}
		if command.Sweep == nil && command.ForgetHosts == nil {
			command.ID, command.Began = rand.Text(), m.Decided
		}
		outcome, err = q.settle(ctx, m.Origin, command, path)
		if outcome.Begun != "" {
			slog.Info("this begins farm " + string(outcome.Begun))
		}
		if !errors.Is(err, catalog.ErrLate) || command.ID == "" {
			return outcome, err
		} else if command.Tag != nil && command.Tag.Back { // the log has forgotten this ID, and a new one could undo a second move
			return outcome, retry.Later(fmt.Errorf("%w: see `swarmboot tags %s`", originapi.ErrUnknown, command.Tag.Tag))
		}
	}
	return outcome, retry.Later(err)
}

// settle sends a command to the origins in turn, starting with first, until one knows its outcome.
func (q Quorum) settle(ctx context.Context, first string, command catalog.Command, path func(origin string) string) (catalog.Outcome, error) {
	origins := slices.Insert(slices.DeleteFunc(q.Origins(), func(origin string) bool { return origin == first }), 0, first)
	var lost error // the first answer that was
	for began := time.Now(); ; {
		var failures error
		for i, origin := range origins {
			if ctx.Err() != nil {
				failures = errors.Join(failures, retry.Later(context.Cause(ctx)))
				break
			}
			outcome, err := q.sendAround(ctx, origin, origins[(i+1)%len(origins)], path, command)
			switch {
			case err == nil:
				return outcome, outcome.Err()
			case lost == nil && leavesDoubt(err):
				lost = err
			case errors.Is(err, store.ErrIncomplete): // another origin may have the image
				err = retry.Later(err)
			case lost == nil && !retry.Worthwhile(err):
				return outcome, err
			}
			failures = errors.Join(failures, err)
		}
		if lost == nil {
			return catalog.Outcome{}, failures
		} else if time.Since(began) > settleTimeout || !retry.Sleep(ctx, settlePause) {
			return catalog.Outcome{}, retry.Later(fmt.Errorf("%w, and the same command settles it: %s", originapi.ErrUnknown, lost.Error()))
		}
	}
}

// sendAround is send that also gives a tag's move to a second origin if the first is slow. The log makes it once.
// If neither has its outcome, the error is the first's, unless only the second may have made the move.
func (q Quorum) sendAround(ctx context.Context, first, second string, path func(string) string, command catalog.Command) (catalog.Outcome, error) {
	if command.Tag == nil || first == second {
		return q.send(ctx, first, path(first), command)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, slow := make(chan outcome[catalog.Outcome], 2), time.After(hedgeAfter)
	send := func(origin string) {
		reply, err := q.send(ctx, origin, path(origin), command)
		answers <- outcome[catalog.Outcome]{origin, reply, err}
	}
	go send(first)
	var failure error
	for awaited := 1; awaited > 0; {
		select {
		case <-slow:
			if ctx.Err() == nil {
				awaited++
				go send(second)
			}
		case answer := <-answers:
			awaited--
			if answer.err == nil {
				return answer.reply, nil
			} else if failure == nil || !leavesDoubt(failure) && (answer.origin == first || leavesDoubt(answer.err)) {
				failure = answer.err
			}
		}
	}
	return catalog.Outcome{}, failure
}

// leavesDoubt reports whether a change that failed in this way may have been made.
func leavesDoubt(err error) bool {
	return errors.Is(err, originapi.ErrUnknown) || !errors.As(err, new(originapi.RemoteError))
}

func (q Quorum) send(ctx context.Context, origin, path string, command catalog.Command) (catalog.Outcome, error) {
	ctx, stop := linger(ctx)
	defer stop()
	return ask[catalog.Outcome](ctx, q.Client, origin, path, command)
}

// linger returns a context that ends answerGrace after ctx.
func linger(ctx context.Context) (_ context.Context, stop func()) {
	lingering, cancel := context.WithCancel(context.WithoutCancel(ctx))
	unwatch := context.AfterFunc(ctx, func() { time.AfterFunc(answerGrace, cancel) })
	return lingering, func() { unwatch(); cancel() }
}
