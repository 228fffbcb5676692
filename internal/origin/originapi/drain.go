package originapi

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/grid"
)

// The paths by which a host is taken out.
const (
	PathNamed = "/named" // a host name or an address -> the addresses of the listed hosts that have it
	PathDrain = "/drain" // RemoteDrain -> Drained
	PathLeave = "/leave" // a catalog.Caller that has left; the reply comes once the log has that
)

// leaveGrace is how long the other origins get to hear from a host that it has left. The log tells them otherwise.
const leaveGrace = 100 * time.Millisecond

// Drain takes a host out of service. At most one of its fields is set.
type Drain struct {
	Undo  bool `json:"undo,omitempty"`  // put it back instead
	Leave bool `json:"leave,omitempty"` // if it has no guests, it also leaves the farm
	Look  bool `json:"look,omitempty"`  // change nothing
}

// Drained is the outcome of a Drain.
type Drained struct {
	State grid.Drain `json:"state"`
	VMs   []string   `json:"vms"`   // whose disks are not kept
	Heard bool       `json:"heard"` // the origins that answer know the state, and at least one does
	// Unsaved says why the drain would not last over a restart of the node, which goes on trying to save it.
	Unsaved string `json:"unsaved,omitempty"`
	Left    bool   `json:"left,omitempty"` // and the log has that
}

// Departure is the outcome of a Drain by which the host has left.
func Departure() Drained {
	return Drained{State: grid.Drained, VMs: []string{}, Heard: true, Left: true}
}

// RemoteDrain is a Drain for an origin to pass on.
type RemoteDrain struct {
	Host string `json:"host"` // its address, host name or ID
	Drain
}

// Drain reaches a host through the first origin that it is checked in with. It first asks them all whom the name fits,
// since each may have heard it from only one of the hosts that share it.
func (c *Client) Drain(ctx context.Context, host string, d Drain) (Drained, error) {
	q, err := c.convene(ctx, 1, Purpose{})
	if err != nil {
		return Drained{}, err
	}
	named, err := askEach[[]string](ctx, q.Client, PathNamed, host)
	if len(named) == 0 {
		return Drained{}, err
	} else if addrs := sortedSet(slices.Collect(maps.Values(named))...); len(addrs) > 1 {
		return Drained{}, SeveralHosts(host, addrs)
	} else if byName := len(addrs) == 1 && addrs[0] != host; byName && !d.Look && (err != nil || !q.isWhole()) {
		return Drained{}, retry.Later(errors.Join(fmt.Errorf("an origin has not answered, or is not in --origins, and it may know another host "+
			"with the name %.80q: give the address, which is %s for this one", host, addrs[0]), err))
	}
	drained, failures := askInTurn[Drained](ctx, c, slices.Sorted(maps.Keys(named)), PathDrain, RemoteDrain{host, d})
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

// SeveralHosts refuses a name that does not single out one host.
func SeveralHosts(name string, hosts []string) error {
	return fmt.Errorf("%w: %.80q fits several hosts, such as %s: give an address or an ID", ErrRefused, name, strings.Join(hosts[:min(len(hosts), 5)], ", "))
}

// Leave takes a host that has no disks out of the farm. If it fails, the host has left but the farm may not know, so call it again.
func (c *Client) Leave(ctx context.Context, absence catalog.Absence) error {
	if err := c.ledger.Leave(absence); err != nil {
		return retry.Later(err)
	}
	caller := c.ledger.Statement()
	for ; !caller.Left; caller = c.ledger.Statement() {
		if !retry.Sleep(ctx, 20*time.Millisecond) {
			return retry.Later(errors.New("the host is still fetching an image"))
		}
	}
	if _, err := askAny[struct{}](ctx, c, PathLeave, caller, grace{leaveGrace, true}); err != nil {
		return fmt.Errorf("the farm has not confirmed that the host has left: %w", err)
	}
	return nil
}
