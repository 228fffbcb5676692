package originapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
)

// The paths that operators' commands use. Those that take an Order name its content.
const (
	PathRun     = "/run"     // -> a word that is new for each process
	PathRules   = "/rules"   // -> catalog.Rules
	PathChanges = "/changes" // -> the catalogue's Changes
	PathList    = "/list"    // ListQuery -> catalog.Inventory
	PathLookUp  = "/lookup"  // a name or a tag -> store.Record
	PathWho     = "/who"     // a host's address or ID -> []KnownHost
	PathMeet    = "/meet"    // nothing: fails if a change would
	PathBind    = "/bind"    // store.Record -> the store.Record as bound
	PathBegin   = "/begin"   // the same for a commit, which no host can attach yet
	PathFinish  = "/finish"  // a commit's catalog.Tagging, perhaps with no tag -> Finished
	PathShelve  = "/shelve"  // a bound image's catalog.Ref, not in an Order: the origin records that it holds the image
	PathTag     = "/tag"     // catalog.Tagging -> catalog.Tagged
	PathRemove  = "/remove"  // []string of names -> []catalog.Listing
	PathRetire  = "/retire"  // catalog.Retention -> catalog.Retired
	PathCollect = "/collect" // Collection -> Freed
	PathForget  = "/forget"  // Forgetting -> Forgotten

	PathLease  = "/lease"  // a reply that stays open, and meanwhile keeps gc from the pieces of the requests that name it
	PathFind   = "/find"   // Contents -> Finds; needs a lease
	PathRecall = "/recall" // the same, as earlier publishers ask
	PathOffer  = "/offer"  // []piece.Name -> []bool: whether the origin lacks each
	PathUpload = "/upload" // pieces, see AppendPiece -> their tally, see StorePieces
	PathRelay  = "/relay"  // the same, for this origin and every other
)

const (
	// quorumGrace is how long a command that has enough origins waits for the rest.
	quorumGrace = time.Second
	// removalTries outlasts a burst of moves of a tag.
	removalTries = 100
	// collectPatience is how long gc waits for a moment with no publish. It outlasts a large one, and ends before a timer's next gc.
	collectPatience = 10 * time.Minute
)

// Tag moves a tag on every origin or, if least is not 0, on at least that many.
func (c *Client) Tag(ctx context.Context, t catalog.Tagging, least int) (catalog.Tagged, error) {
	q, err := c.convene(ctx, least)
	if err != nil {
		return catalog.Tagged{}, err
	}
	return firstAble(q, func(q quorum, origin string) (catalog.Tagged, error) {
		for t.Replacing = []string{}; ; {
			done, err := change[catalog.Tagged](ctx, q, origin, PathTag, t)
			if err != nil || done.Standing == nil {
				return done, err
			}
			t.Replacing = done.Standing
		}
	})
}

// Remove retires names for good on every origin, and returns the images that they named.
// It removes nothing unless all origins answer and each name is, or was, an image's.
func (c *Client) Remove(ctx context.Context, names []string) ([]catalog.Listing, error) {
	q, err := c.convene(ctx, 0)
	if err == nil {
		err = q.checkRules(ctx)
	}
	if err != nil {
		return nil, err
	}
	return orderRemoval[[]catalog.Listing](ctx, q, PathRemove, names)
}

// Collection asks an origin to free what removed images leave.
type Collection struct {
	DryRun bool     `json:"dry_run,omitempty"`
	Assume []string `json:"assume,omitempty"` // names that a dry run takes as removed
	Strict bool     `json:"strict,omitempty"` // see store.Plan
}

// Freed is one origin's collection.
type Freed struct {
	store.Report
	SparedFor []catalog.Spare `json:"spared_for,omitempty"`
}

// Retention says which images Collect removes first: none if KeepLast is 0.
type Retention = catalog.Retention

// Collected is what Collect did, or would do.
type Collected struct {
	catalog.Retired
	Origins map[string]Freed `json:"origins"`
}

// Collect removes the old images that have no VM and no tag, and has every origin free what is no longer needed.
func (c *Client) Collect(ctx context.Context, r Retention) (Collected, error) {
	return c.CollectAloud(ctx, r, func(error) {})
}

// CollectAloud is Collect that says why it waits, at most once for each origin, and perhaps concurrently.
func (c *Client) CollectAloud(ctx context.Context, r Retention, waiting func(why error)) (Collected, error) {
	result := Collected{Retired: catalog.Retired{Removed: []string{}, InUse: []string{}, Tagged: []string{}}}
	q, err := c.convene(ctx, 0)
	if err == nil && r.KeepLast > 0 && !r.DryRun {
		err = q.checkRules(ctx)
	}
	if err == nil && r.KeepLast > 0 { // a name is removed for good, so no origin may be about to refuse
		_, err = c.collectEach(ctx, Order[Collection]{q.Quorum, Collection{DryRun: true, Strict: true}}, waiting)
	}
	if err == nil && r.KeepLast > 0 {
		retire := orderRemoval[catalog.Retired, Retention]
		if r.DryRun {
			retire = order
		}
		result.Retired, err = retire(ctx, q, PathRetire, r)
	}
	if err != nil {
		return result, err
	}
	result.Origins, err = c.collectEach(ctx, Order[Collection]{q.Quorum, Collection{DryRun: r.DryRun, Assume: result.Removed}}, waiting)
	if err != nil && !r.DryRun && len(result.Removed) > 0 {
		err = fmt.Errorf("removed %s, but could not free the space: %w", strings.Join(result.Removed, ", "), err)
	}
	return result, err
}

func (c *Client) collectEach(ctx context.Context, request Order[Collection], waiting func(why error)) (map[string]Freed, error) {
	began := time.Now()
	return withEach(c, func(origin string) (Freed, error) {
		for first := true; ; first = false {
			freed, err := call[Freed](ctx, c, origin, PathCollect, request) // it waits a while before it says that it is busy
			switch {
			case !errors.Is(err, ErrBusy):
				return freed, err
			case time.Since(began) > collectPatience:
				return freed, retry.Later(fmt.Errorf("gave up after %v: %w", collectPatience, err))
			case first:
				waiting(err)
			}
		}
	})
}

// KnownHost is a data folder that an origin knows.
type KnownHost struct {
	ID      string   `json:"id"`
	Version uint64   `json:"version"` // of its latest statement
	Up      bool     `json:"up"`
	Images  []string `json:"images"` // that its VMs stood on, when it last spoke
}

// Forgetting names what is gone for good.
type Forgetting struct {
	Addr  string            `json:"addr"`
	Hosts []string          `json:"hosts"`          // IDs
	Seen  map[string]uint64 `json:"seen,omitempty"` // their versions, so that a late order spares one that has returned
}

// Forgotten says what the origins knew an address as.
type Forgotten struct {
	Host   bool `json:"host"`
	Origin bool `json:"origin"`
}

// Forget tells every origin that another origin, or the hosts that are down and have an address or an ID,
// are gone for good. Hosts that had VMs need force.
func (c *Client) Forget(ctx context.Context, who string, force bool) (all Forgotten, err error) {
	q, err := c.convene(ctx, 0)
	if err != nil {
		return all, err
	}
	known, err := askEach[[]KnownHost](ctx, c, PathWho, who)
	if err != nil {
		return all, err
	}
	var hosts []KnownHost
	for _, origin := range c.origins {
		hosts = append(hosts, known[origin]...)
	}
	gone := Forgetting{Addr: who, Seen: map[string]uint64{}}
	for _, host := range hosts {
		if slices.ContainsFunc(hosts, func(h KnownHost) bool { return h.ID == host.ID && h.Up }) {
			continue
		} else if len(host.Images) > 0 && !force {
			return all, fmt.Errorf("%w: host %s has VMs on %s, and gc could then free those images; if its disks are gone for good, add --force",
				ErrRefused, who, strings.Join(host.Images, ", "))
		}
		gone.Hosts, gone.Seen[host.ID] = append(gone.Hosts, host.ID), max(gone.Seen[host.ID], host.Version)
	}
	if len(hosts) > 0 && len(gone.Hosts) == 0 {
		return all, fmt.Errorf("%w: host %s is up, and only a host that is down can be forgotten", ErrRefused, who)
	}
	for _, origin := range c.origins {
		was, err := call[Forgotten](ctx, c, origin, PathForget, Order[Forgetting]{q.Quorum, gone})
		if err != nil {
			return all, err
		}
		all = Forgotten{all.Host || was.Host, all.Origin || was.Origin}
	}
	return all, nil
}
