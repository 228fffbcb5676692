package originclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// leaveGrace is how long the other origins get to hear from a host that it has left. The log tells them otherwise.
const leaveGrace = 100 * time.Millisecond

// Drain reaches a host through the first origin that it is checked in with. It first asks them all whom the name fits,
// since each may have heard it from only one of the hosts that share it.
func (c *Client) Drain(ctx context.Context, host string, d originapi.Drain) (originapi.Drained, error) {
	q, err := c.convene(ctx, 1, originapi.Purpose{})
	if err != nil {
		return originapi.Drained{}, err
	}
	named, err := askEach[[]string](ctx, q.Client, originapi.PathNamed, cmp.Or(d.ID, host))
	if len(named) == 0 {
		return originapi.Drained{}, err
	} else if addrs := sortedSet(slices.Collect(maps.Values(named))...); len(addrs) > 1 {
		return originapi.Drained{}, originapi.SeveralHosts(host, addrs)
	} else if byName := len(addrs) == 1 && addrs[0] != host; byName && !d.Look && (err != nil || !q.isWhole()) {
		return originapi.Drained{}, retry.Later(errors.Join(fmt.Errorf("an origin has not answered, or is not in --origins, and it may know another host "+
			"with the name %.80q: give the address, which is %s for this one", host, addrs[0]), err))
	}
	drained, failures := askInTurn[originapi.Drained](ctx, c, slices.Sorted(maps.Keys(named)), originapi.PathDrain, originapi.RemoteDrain{Host: host, Drain: d})
	if failures != nil { // The host may be checked in only with an origin that has not answered.
		return drained, errors.Join(err, failures)
	}
	return drained, nil
}

// isWhole reports whether it has every origin of the farm. One that is waking may not know how many those are.
func (q Quorum) isWhole() bool {
	origins := 0
	for _, who := range q.who {
		if !who.Waking {
			origins = max(origins, who.Origins)
		}
	}
	return q.Copies() >= origins && (origins > 0 || !slices.ContainsFunc(q.named, func(addr string) bool { return !q.Has(addr) }))
}

// Leave takes a host that has no disks out of the farm. If it fails, the host has left but the farm may not know, so call it again.
func (c *Client) Leave(ctx context.Context, absence catalog.Absence) error {
	if err := c.host.Leave(absence); err != nil {
		return retry.Later(err)
	}
	caller := c.host.Statement()
	for ; !caller.Left; caller = c.host.Statement() {
		if !retry.Sleep(ctx, 20*time.Millisecond) {
			return retry.Later(errors.New("the host is still fetching an image"))
		}
	}
	if _, err := askAny[struct{}](ctx, c, originapi.PathLeave, caller, grace{leaveGrace, true}); err != nil {
		return fmt.Errorf("the farm has not confirmed that the host has left: %w", err)
	}
	return nil
}
