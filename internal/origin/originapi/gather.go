package originapi

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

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
// are in or once the last of the successes that it needs is timeout(reply) old.
// One origin's verdict is final. The other calls go on by themselves.
// An origin that says to try later is asked again meanwhile, so that one which hangs cannot hide another's recovery.
func gather[Reply any](ctx context.Context, c *Client, path string, request any, need int,
	timeout func(Reply) grace) ([]outcome[Reply], error) {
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
				ctx, cancel := briefly(c.life, origin)
				reply, err := call[Reply](ctx, c, origin, path, request)
				cancel()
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
					wait = timeout(arrived.reply)
					enough = time.After(wait.Duration)
				}
			}
			waiting = len(pending) > 0 && !isVerdict(arrived.err) && (wait.evenAbsent || slices.ContainsFunc(pending, c.present))
		case <-enough:
			waiting = false
		case <-ctx.Done():
			if enough == nil {
				return nil, retry.Later(fmt.Errorf("waiting for the origins: %w", context.Cause(ctx)))
			}
			waiting = false
		}
	}
	slices.SortFunc(outcomes, func(a, b outcome[Reply]) int { return strings.Compare(a.origin, b.origin) })
	return outcomes, nil
}

// isVerdict reports whether an error stands whatever the other origins say.
func isVerdict(err error) bool { return errors.Is(err, ErrRemoved) }

func (c *Client) present(origin string) bool {
	_, absent := c.absent.Load(origin)
	return !absent
}

// each calls every origin at once, and returns the successes by origin and the failures joined.
func each[Reply any](ctx context.Context, c *Client, path string, request any) (map[string]Reply, error) {
	return withEach(c, func(origin string) (Reply, error) { return call[Reply](ctx, c, origin, path, request) })
}

// withEach is each for any dealing with an origin.
func withEach[Reply any](c *Client, deal func(origin string) (Reply, error)) (map[string]Reply, error) {
	replies, errs := make([]Reply, len(c.origins)), make([]error, len(c.origins))
	var all sync.WaitGroup
	for i, origin := range c.origins {
		all.Go(func() { replies[i], errs[i] = deal(origin) })
	}
	all.Wait()
	byOrigin := map[string]Reply{}
	for i, origin := range c.origins {
		if errs[i] == nil {
			byOrigin[origin] = replies[i]
		}
	}
	return byOrigin, errors.Join(errs...)
}

// askEach is each for a call that does little work.
func askEach[Reply any](ctx context.Context, c *Client, path string, request any) (map[string]Reply, error) {
	ctx, cancel := briefly(ctx, c.origins...)
	defer cancel()
	return each[Reply](ctx, c, path, request)
}

// sortedSet joins several origins' lists. It is never nil.
func sortedSet(lists ...[]string) []string {
	return append([]string{}, slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))...)
}
