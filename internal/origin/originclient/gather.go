package originclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

const askAgainPause = 250 * time.Millisecond

type outcome[Reply any] struct {
	origin string
	reply  Reply
	err    error
}

// grace is how long the other origins get once enough have answered.
type grace struct {
	time.Duration
	evenAbsent bool // an origin may be back before this client has noticed
}

// gather calls every origin at once, and returns the outcomes so far, in the origins' order, once all
// are in or once the last of the successes that it needs is graceAfter(reply) old.
// One origin's verdict is final. The other calls go on by themselves.
// An origin that says to try later is asked again meanwhile, so that one which hangs cannot hide another's recovery.
func gather[Reply any](ctx context.Context, c *Client, path string, request any, need int,
	graceAfter func(Reply) grace) ([]outcome[Reply], error) {
	arrivals := make(chan outcome[Reply], len(c.origins))
	gathering, stop := context.WithCancel(ctx)
	defer stop()
	c.mu.Lock()
	if c.life.Err() != nil {
		c.mu.Unlock()
		return nil, retry.Later(net.ErrClosed)
	}
	for _, origin := range c.origins {
		c.stragglers.Go(func() {
			for again := true; again; {
				reply, err := ask[Reply](c.life, c, origin, path, request)
				select {
				case arrivals <- outcome[Reply]{origin, reply, err}:
				case <-gathering.Done():
				}
				again = retry.Worthwhile(err) && retry.Sleep(gathering, askAgainPause)
			}
		})
	}
	c.mu.Unlock()

	var outcomes []outcome[Reply]
	pending := slices.Clone(c.origins)
	var enough <-chan time.Time
	wait := grace{evenAbsent: true}
	for waiting := true; waiting; {
		select {
		case arrived := <-arrivals:
			outcomes = append(slices.DeleteFunc(outcomes, func(o outcome[Reply]) bool { return o.origin == arrived.origin }), arrived)
			pending = slices.DeleteFunc(pending, func(origin string) bool { return origin == arrived.origin })
			if arrived.err == nil {
				need--
				if need == 0 {
					wait = graceAfter(arrived.reply)
					enough = time.After(wait.Duration)
				}
			}
			waiting = len(pending) > 0 && !isVerdict(arrived.err) && (wait.evenAbsent || slices.ContainsFunc(pending, c.present))
		case <-enough:
			waiting = false
		case <-ctx.Done():
			if enough == nil {
				return nil, cutShort(ctx, outcomes)
			}
			waiting = false
		}
	}
	slices.SortFunc(outcomes, func(a, b outcome[Reply]) int { return strings.Compare(a.origin, b.origin) })
	return outcomes, nil
}

// cutShort is the error of a gather whose context has ended. It has the failures so far only as text, since none of them is the last word.
func cutShort[Reply any](ctx context.Context, outcomes []outcome[Reply]) error {
	err := fmt.Errorf("waiting for the origins: %w", context.Cause(ctx))
	if _, failures := sortOut(outcomes, nil); failures != nil {
		err = fmt.Errorf("%w; %s", err, failures.Error())
	}
	return retry.Later(err)
}

// sortOut returns the replies of a gather by origin, and its failures joined.
func sortOut[Reply any](outcomes []outcome[Reply], err error) (map[string]Reply, error) {
	replies := map[string]Reply{}
	for _, o := range outcomes {
		if o.err == nil {
			replies[o.origin] = o.reply
		}
		err = errors.Join(err, o.err)
	}
	return replies, err
}

// askAny is gather for a call that one origin can answer. It fails only if none does.
func askAny[Reply any](ctx context.Context, c *Client, path string, request any, others grace) (map[string]Reply, error) {
	replies, err := sortOut(gather(ctx, c, path, request, 1, func(Reply) grace { return others }))
	if len(replies) > 0 {
		err = nil
	}
	return replies, err
}

// askInTurn returns the first reply, or every origin's failure.
func askInTurn[Reply any](ctx context.Context, c *Client, origins []string, path string, request any) (none Reply, failures error) {
	for _, origin := range origins {
		reply, err := call[Reply](ctx, c, origin, path, request)
		if err == nil {
			return reply, nil
		}
		failures = errors.Join(failures, err)
	}
	return none, cmp.Or(failures, ErrSilent)
}

// isVerdict reports whether an error stands whatever the other origins say.
func isVerdict(err error) bool {
	return errors.Is(err, originapi.ErrRemoved) || errors.Is(err, originapi.ErrNowhere)
}

func (c *Client) present(origin string) bool {
	_, absent := c.absent.Load(origin)
	return !absent
}

// each calls every origin at once, and returns the successes by origin and the failures joined.
func each[Reply any](ctx context.Context, c *Client, path string, request any) (map[string]Reply, error) {
	return AtOnce(c.origins, func(origin string) (Reply, error) { return call[Reply](ctx, c, origin, path, request) })
}

// AtOnce deals with several members or hosts concurrently. It returns the successes, and the failures joined.
func AtOnce[Party comparable, Reply any](parties []Party, deal func(Party) (Reply, error)) (map[Party]Reply, error) {
	replies, errs := make([]Reply, len(parties)), make([]error, len(parties))
	var all sync.WaitGroup
	for i, party := range parties {
		all.Go(func() { replies[i], errs[i] = deal(party) })
	}
	all.Wait()
	successes := map[Party]Reply{}
	for i, party := range parties {
		if errs[i] == nil {
			successes[party] = replies[i]
		}
	}
	return successes, errors.Join(errs...)
}

// askEach is each for a call that does little work.
func askEach[Reply any](ctx context.Context, c *Client, path string, request any) (map[string]Reply, error) {
	return AtOnce(c.origins, func(origin string) (Reply, error) { return ask[Reply](ctx, c, origin, path, request) })
}

// sortedSet joins several origins' lists. It is never nil.
func sortedSet(lists ...[]string) []string {
	return append([]string{}, slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))...)
}
