package originapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
)

// Order is a request that changes the farm.
type Order[T any] struct {
	Quorum catalog.Quorum `json:"quorum"`
	What   T              `json:"what"`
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

// A quorum is the origins that answered a command.
type quorum struct {
	*Client // has only those
	catalog.Quorum
}

// convene finds the origins that answer, and fails if they are fewer than least. With 0 it needs all.
func (c *Client) convene(ctx context.Context, least int) (quorum, error) {
	path := PathRun
	if least > 0 {
		path += "?" + Optional
	}
	outcomes, err := gather(ctx, c, path, nil, cmp.Or(least, len(c.origins)), func(string) grace { return grace{Duration: quorumGrace} })
	runs := map[string]string{}
	for _, o := range outcomes {
		err = errors.Join(err, o.err)
		if o.err == nil {
			runs[o.origin] = o.reply
		}
	}
	if err != nil && (least == 0 || len(runs) < least) {
		return quorum{}, err
	} else if len(runs) < least {
		return quorum{}, fmt.Errorf("%d origins are needed, and only %d are named", least, len(runs))
	}
	q := quorum{c.only(runs), catalog.Quorum{Runs: map[string]string{}, Min: least}}
	q.optional = least > 0
	for _, origin := range c.origins {
		q.Runs[origin] = runs[origin]
		if runs[origin] == "" {
			c.absent.Store(origin, cmp.Or(err, context.DeadlineExceeded))
		} else {
			c.absent.Delete(origin)
		}
	}
	if q.copies() < least {
		return q, cmp.Or(err, fmt.Errorf("%d origins are needed, and the addresses lead to only %d", least, q.copies()))
	}
	// A load balancer would take a second connection elsewhere.
	second := q.only(runs)
	second.transport = c.transport.Clone()
	defer second.transport.CloseIdleConnections()
	again, _ := askEach[string](ctx, second, PathRun, nil) // the command itself meets any failure
	for origin, run := range again {
		if run != runs[origin] {
			return q, catalog.Balanced(origin)
		}
	}
	return q, nil
}

// only returns a view of a client that has some of its origins. It needs no Close.
func (c *Client) only(origins map[string]string) *Client {
	some := slices.DeleteFunc(c.Origins(), func(origin string) bool { return origins[origin] == "" })
	return &Client{origins: some, ring: c.ring, transport: c.transport, optional: c.optional, life: c.life}
}

// without returns the quorum of a command that treats some origins as silent.
func (q quorum) without(origins map[string]bool) quorum {
	runs := maps.Clone(q.Runs)
	for origin := range origins {
		runs[origin] = ""
	}
	q.Client, q.Runs = q.only(runs), runs
	return q
}

// checkRules fails if an origin would remove images by an earlier release's rules. Such a one does not ask the others for theirs.
func (q quorum) checkRules(ctx context.Context) error {
	kept, err := askEach[int](ctx, q.Client, PathRules, nil)
	if err != nil && !errors.Is(err, ErrRefused) {
		return err
	}
	for _, origin := range q.origins {
		if kept[origin] < catalog.Rules {
			return catalog.Outdated(origin, "remove images")
		}
	}
	return nil
}

var errUnanswered = errors.New("the change may have been made, and the same command finishes it")

// change has one origin make a change, which it passes on to the others before it answers.
func change[Reply, T any](ctx context.Context, q quorum, origin, path string, what T) (Reply, error) {
	reply, err := call[Reply](ctx, q.Client, origin, path, Order[T]{q.Quorum, what})
	if path != PathMeet && err != nil && (!errors.As(err, new(remoteError)) || errors.Is(err, catalog.ErrUnsynced)) {
		err = fmt.Errorf("%w; %w", err, errUnanswered)
	}
	return reply, err
}

// order is change on the first origin that is able to.
func order[Reply, T any](ctx context.Context, q quorum, path string, what T) (Reply, error) {
	return firstAble(q, func(q quorum, origin string) (Reply, error) { return change[Reply](ctx, q, origin, path, what) })
}

// orderRemoval dates an order, so that one which the network holds up until after its command's end undoes no later tag.
func orderRemoval[Reply, T any](ctx context.Context, q quorum, path string, what T) (reply Reply, err error) {
	first := q.origins[0]
	for range removalTries {
		changes, askErr := askEach[uint64](ctx, q.Client, PathChanges, nil)
		if askErr != nil {
			return reply, askErr
		}
		q.Began = new(changes[first])
		reply, err = change[Reply](ctx, q, first, path, what)
		if !errors.Is(err, catalog.ErrLate) {
			return reply, err
		}
	}
	return reply, retry.Later(err)
}

// firstAble tries the origins in turn, until one has the image and, if the command can do without the rest, a disk that works.
func firstAble[Reply any](q quorum, try func(q quorum, origin string) (Reply, error)) (reply Reply, err error) {
	for _, origin := range q.origins {
		reply, err = try(q, origin)
		rest := q.without(map[string]bool{origin: true})
		switch {
		case errors.Is(err, store.ErrIncomplete):
			err = retry.Later(err)
		case errors.Is(err, catalog.ErrUnfit) && q.Min > 0 && rest.copies() >= q.Min:
			q = rest
		default:
			return reply, err
		}
	}
	return reply, err
}
