package originclient

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
)

// Remove retires names for good, and returns the images that they named. It removes nothing unless each name is, or was, an image's.
func (c *Client) Remove(ctx context.Context, names []string) ([]catalog.Listing, error) {
	q, err := c.convene(ctx, 1, originapi.Purpose{Freeing: true})
	if err != nil {
		return nil, err
	}
	before, _ := q.List(ctx, names...) // it only describes the images
	outcome, err := q.change(ctx, catalog.Command{Remove: &catalog.Removal{Names: names}}, nil)
	removed := []catalog.Listing{}
	for _, name := range outcome.Retired.Removed {
		var listing catalog.Listing
		if i := slices.IndexFunc(before.Images, func(l originapi.Listing) bool { return l.Name == name }); i >= 0 {
			listing = before.Images[i].Listing
		}
		listing.Name = name
		removed = append(removed, listing)
	}
	return removed, err
}

// Pardon accepts that the log has lost changes, so that the farm takes tags and changes again.
func (c *Client) Pardon(ctx context.Context) error {
	q, err := c.convene(ctx, 1, originapi.Purpose{Freeing: true})
	if err == nil {
		_, err = q.change(ctx, catalog.Command{Pardon: true}, nil)
	}
	return err
}

// Restored returns the time of the backup whose restore awaits a Pardon, or zero. See originapi.Identity for emptied.
func (c *Client) Restored(ctx context.Context) (taken time.Time, emptied bool, _ error) {
	q, err := c.convene(ctx, 1, originapi.Purpose{})
	for _, who := range q.who {
		if !who.Restored.IsZero() {
			return who.Restored, who.Emptied, err
		}
	}
	return time.Time{}, false, err
}

// Replace gives each of the client's members the operator's word that the machine which had its address is off.
// All are told at once, since one may get its vote only with the help of another.
func (c *Client) Replace(ctx context.Context) error {
	_, err := AtOnce(c.origins, func(addr string) (struct{}, error) {
		return ask[struct{}](ctx, c, addr, originapi.PathReplace, struct{}{})
	})
	return err
}

// Forget tells the farm that a member, or the hosts that are down and have an address or an ID, are gone for good.
// Hosts that had VMs need force, and so does a member if those that are left are no majority.
func (c *Client) Forget(ctx context.Context, who string, force bool) (all originapi.Forgotten, err error) {
	q, err := c.convene(ctx, 1, originapi.Purpose{Freeing: true})
	if err != nil {
		return all, err
	}
	all, logged, err := q.forget(ctx, who, force)
	if err != nil || logged {
		return all, err
	}
	// Only a catalogue that a majority has confirmed can show that nobody has the address.
	if _, err := q.meet(ctx, originapi.Occasion{Preliminary: true}); err != nil {
		return all, err
	}
	again, _, err := q.forget(ctx, who, force)
	return originapi.Forgotten{Host: all.Host || again.Host, Origin: again.Origin, HistoryLost: again.HistoryLost}, err
}

func (q Quorum) forget(ctx context.Context, who string, force bool) (all originapi.Forgotten, logged bool, err error) {
	gone, err := q.hostsToForget(ctx, who, force)
	if err == nil && len(gone) > 0 {
		all.Host = true
		_, err = q.change(ctx, catalog.Command{ForgetHosts: gone}, nil)
	}
	forgetting := originapi.Forgetting{Addr: who, Force: force, Checked: true}
	if err == nil {
		err = q.mayForget(ctx, forgetting)
	}
	for _, origin := range q.origins {
		if err != nil {
			break
		}
		var was originapi.Forgotten
		was, err = call[originapi.Forgotten](ctx, q.Client, origin, originapi.PathForget, forgetting)
		all = originapi.Forgotten{Host: all.Host || was.Host, Origin: all.Origin || was.Origin, HistoryLost: all.HistoryLost || was.HistoryLost}
	}
	return all, len(gone) > 0 || all.Origin, err
}

func (q Quorum) mayForget(ctx context.Context, forgetting originapi.Forgetting) error {
	for origin, who := range q.who {
		forgetting.Running = append(forgetting.Running, cmp.Or(who.Self, origin))
	}
	_, err := AtOnce(q.origins, func(origin string) (struct{}, error) {
		return call[struct{}](ctx, q.Client, origin, originapi.PathMayForget, forgetting)
	})
	return err
}

// Missing says what became of the hosts that have long been missing, by their addresses.
type Missing struct {
	Forgotten []string `json:"forgotten"`
	WithVMs   []string `json:"with_vms"` // these stay
}

// ForgetMissing is Forget for every host that has been silent for some time. It passes over those that had VMs, unless forced.
func (c *Client) ForgetMissing(ctx context.Context, silence time.Duration, force bool) (Missing, error) {
	missing, gone := Missing{[]string{}, []string{}}, map[string]uint64{}
	q, err := c.convene(ctx, 0, originapi.Purpose{Freeing: true})
	if err != nil {
		return missing, err
	}
	hosts, err := q.findHosts(ctx, originapi.Who{SilentFor: silence})
	for id, host := range hosts {
		switch {
		case host.origins < len(q.origins): // another has heard from it
		case len(host.Images) > 0 && !force:
			missing.WithVMs = append(missing.WithVMs, host.Addr)
		default:
			gone[id], missing.Forgotten = host.Version, append(missing.Forgotten, host.Addr)
		}
	}
	if err == nil && len(gone) > 0 {
		_, err = q.change(ctx, catalog.Command{ForgetHosts: gone}, nil)
	}
	slices.Sort(missing.Forgotten)
	slices.Sort(missing.WithVMs)
	return missing, err
}

// foundHost is the latest that any origin knows of a host. It is up if any says so.
type foundHost struct {
	originapi.KnownHost
	origins int // how many have listed it
}

func (q Quorum) findHosts(ctx context.Context, who originapi.Who) (map[string]foundHost, error) {
	known, err := askEach[[]originapi.KnownHost](ctx, q.Client, originapi.PathWho, who)
	hosts := map[string]foundHost{}
	for _, host := range slices.Concat(slices.Collect(maps.Values(known))...) {
		found := hosts[host.ID]
		up := found.Up || host.Up
		if host.Version >= found.Version {
			found.KnownHost = host
		}
		found.Up, found.origins = up, found.origins+1
		hosts[host.ID] = found
	}
	return hosts, err
}

// hostsToForget returns, by ID, the versions of the latest statements. A late command then spares a host that has returned.
func (q Quorum) hostsToForget(ctx context.Context, who string, force bool) (map[string]uint64, error) {
	latest, err := q.findHosts(ctx, originapi.Who{Name: who})
	if err != nil {
		return nil, err
	}
	gone := map[string]uint64{}
	for id, host := range latest {
		if host.Up {
			continue
		} else if len(host.Images) > 0 && !force {
			return nil, fmt.Errorf("%w: host %s has VMs on %s, and gc could then free those images; if its disks are gone for good, add --force",
				originapi.ErrRefused, who, strings.Join(host.Images, ", "))
		}
		gone[id] = host.Version
	}
	if len(latest) > 0 && len(gone) == 0 {
		return nil, fmt.Errorf("%w: host %s is up, and only a host that is down can be forgotten", originapi.ErrRefused, who)
	}
	return gone, nil
}
