package farm

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/retry"
)

type outcome[Reply any] struct {
	origin string
	reply  Reply
	err    error
}

// gather calls every origin at once, and returns the outcomes so far, in the origins' order, once all
// are in or once the first success is patience(reply) old. After a success it does not wait
// for origins that this host cannot check in with. One origin's verdict is final.
// The other calls go on by themselves.
func gather[Reply any](ctx context.Context, c *Client, path string, request any,
	patience func(Reply) time.Duration) ([]outcome[Reply], error) {
	arrivals := make(chan outcome[Reply], len(c.origins))
	c.mu.Lock()
	if c.life.Err() != nil {
		c.mu.Unlock()
		return nil, retry.Later(net.ErrClosed)
	}
	for _, origin := range c.origins {
		c.stragglers.Go(func() {
			ctx, cancel := briefly(c.life, origin)
			defer cancel()
			reply, err := call[Reply](ctx, c, origin, path, request)
			arrivals <- outcome[Reply]{origin, reply, err}
		})
	}
	c.mu.Unlock()

	var outcomes []outcome[Reply]
	pending := slices.Clone(c.origins)
	var enough <-chan time.Time
	for waiting := true; waiting; {
		select {
		case arrived := <-arrivals:
			outcomes = append(outcomes, arrived)
			pending = slices.DeleteFunc(pending, func(origin string) bool { return origin == arrived.origin })
			if arrived.err == nil && enough == nil {
				enough = time.After(patience(arrived.reply))
			}
			waiting = len(pending) > 0 && !isVerdict(arrived.err) && (enough == nil || slices.ContainsFunc(pending, c.present))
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
func isVerdict(err error) bool { return errors.Is(err, ErrRemoved) || errors.Is(err, ErrDisputed) }

func (c *Client) present(origin string) bool {
	_, absent := c.absent.Load(origin)
	return !absent
}
