package originclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

const (
	// collectTimeout is how long gc waits for a moment with no publish. It outlasts a large one, and ends before a timer's next gc.
	collectTimeout = 10 * time.Minute
	// DefaultKeepTagged is how far a tag can be rolled back after a gc.
	DefaultKeepTagged = 3
)

// Freed is one origin's collection.
type Freed struct {
	store.Report
	SparedFor []catalog.Spare `json:"spared_for,omitempty"`
}

// Retention says what Collect may do.
type Retention struct {
	KeepLast   int           // how many of the newest images stay, as in catalog.Retention
	OlderThan  time.Duration // likewise; if both are 0, no name is removed
	Prefix     string
	KeepTagged *int           // nil = DefaultKeepTagged
	Grace      *time.Duration // nil = catalog.DefaultGrace
	DryRun     bool
	// Waiting, if set, hears why Collect waits, at most once for each origin, and perhaps concurrently.
	Waiting func(why error)
}

// Collected is what Collect did, or would do.
type Collected struct {
	catalog.Retired
	Trash   []catalog.Held   `json:"trash,omitempty"`
	Origins map[string]Freed `json:"origins"`
	// StillRead has the removed images whose data stays for a reader, or for the repeat of a publish.
	StillRead []string           `json:"still_read,omitempty"`
	Readers   []originapi.Reader `json:"readers,omitempty"`
}

// Collect removes the old images that nothing needs, and has every origin free what the trash can give up.
func (c *Client) Collect(ctx context.Context, r Retention) (Collected, error) {
	r.Grace = cmp.Or(r.Grace, new(catalog.DefaultGrace))
	run := collector{Retention: r}
	run.Retired = catalog.Retired{Removed: []string{}, InUse: []string{}, Tagged: []string{}}
	var err error
	run.Quorum, err = c.convene(ctx, 0, originapi.Purpose{Freeing: true})
	if err == nil {
		run.meeting, err = run.meet(ctx, originapi.Occasion{})
	}
	if err == nil && (r.KeepLast > 0 || r.OlderThan > 0) {
		err = run.retire(ctx)
	}
	if err == nil {
		err = run.free(ctx)
	}
	if err != nil && !r.DryRun && len(run.Removed) > 0 {
		err = retry.Later(fmt.Errorf("removed %s, but could not free the space: %w", strings.Join(run.Removed, ", "), err))
	}
	return run.Collected, err
}

// A collector is one run of Collect.
type collector struct {
	Quorum
	Retention
	Collected
	meeting Meeting
	tried   []catalog.Command // so far in a dry run
}

// callRoll returns what all origins' rolls have in common, and the origins' runs.
func (c *collector) callRoll(ctx context.Context) (all originapi.Roll, runs []string, err error) {
	rolls, err := askEach[originapi.Roll](ctx, c.Client, originapi.PathRoll, nil)
	all.Seq, all.Removals, all.Now = math.MaxUint64, math.MaxUint64, time.Now().UTC()
	for _, roll := range rolls {
		all.Seq, all.Removals = min(all.Seq, roll.Seq), min(all.Removals, roll.Removals)
		all.Up, all.Heard = sortedSet(all.Up, roll.Up), sortedSet(all.Heard, roll.Heard)
		if len(runs) > 0 {
			roll.Lacking = slices.DeleteFunc(roll.Lacking, func(name string) bool { return !slices.Contains(all.Lacking, name) })
		}
		if !roll.Now.IsZero() && roll.Now.Before(all.Now) {
			all.Now = roll.Now
		}
		all.Readers = append(all.Readers, roll.Readers...)
		all.Lacking, runs = roll.Lacking, append(runs, roll.Run)
	}
	return all, runs, err
}

// order makes a change or, in a dry run, works out what it would do after the earlier ones.
func (c *collector) order(ctx context.Context, command catalog.Command) (catalog.Outcome, error) {
	if !c.DryRun {
		return c.change(ctx, command, nil)
	}
	if command.Retire != nil {
		command.ID, command.Began = "dry run", math.MaxUint64
	}
	c.tried = append(c.tried, command)
	outcomes, err := call[[]catalog.Outcome](ctx, c.Client, c.meeting.Origin, originapi.PathTry, c.tried)
	if err != nil {
		return catalog.Outcome{}, err
	}
	last := outcomes[len(outcomes)-1]
	return last, last.Err()
}

func (c *collector) retire(ctx context.Context) error {
	// A name is removed for good, so no origin may be about to refuse.
	if _, err := c.collectEach(ctx, originapi.Collection{DryRun: true, Strict: true}); err != nil {
		return err
	}
	roll, _, err := c.callRoll(ctx)
	if err != nil {
		return err
	}
	roll.Readers = slices.DeleteFunc(roll.Readers, func(r originapi.Reader) bool { return r.DataOnly })
	rule := catalog.Retention{KeepLast: c.KeepLast, OlderThan: c.OlderThan, Now: roll.Now, Prefix: c.Prefix, KeepTagged: DefaultKeepTagged,
		Heard: roll.Heard, Newest: roll.Seq, Lacking: roll.Lacking, Reading: originapi.Reading(roll.Readers, *c.Grace)}
	if c.KeepTagged != nil {
		rule.KeepTagged = *c.KeepTagged
	}
	outcome, err := c.order(ctx, catalog.Command{Retire: &rule})
	if err == nil {
		c.Retired = outcome.Retired
		markUp(c.Unheard, roll.Heard)
	}
	return err
}

func (c *collector) free(ctx context.Context) error {
	roll, runs, err := c.callRoll(ctx)
	if err != nil {
		return err
	}
	sweep := catalog.Sweep{Removals: roll.Removals, Runs: runs, Grace: *c.Grace, Reading: originapi.Reading(roll.Readers, *c.Grace)}
	c.Readers = roll.Readers
	if c.DryRun { // it takes it that the hosts which are up would heed its removals
		sweep.Removals, sweep.Heeding = math.MaxUint64, roll.Heard
	} else if err := c.rehearse(ctx, sweep); err != nil {
		return err
	}
	return c.sweep(ctx, sweep, roll.Up)
}

// rehearse fails if an origin would refuse to collect after a sweep, so that a gc which fails for that has changed nothing.
func (c *collector) rehearse(ctx context.Context, sweep catalog.Sweep) error {
	trial := collector{Quorum: c.Quorum, Retention: c.Retention, meeting: c.meeting}
	trial.DryRun = true
	return trial.sweep(ctx, sweep, nil)
}

// sweep takes the sorted IDs of the hosts that are up.
func (c *collector) sweep(ctx context.Context, sweep catalog.Sweep, up []string) error {
	outcome, err := c.order(ctx, catalog.Command{Sweep: &sweep})
	if errors.Is(err, catalog.ErrLate) {
		return retry.Later(fmt.Errorf("an origin has restarted or joined: %w", err))
	} else if err != nil {
		return err
	}
	collection := originapi.Collection{DryRun: c.DryRun}
	if c.DryRun {
		collection.Assume = outcome.Swept.Freed
	}
	reports, err := c.collectEach(ctx, collection)
	markUp(outcome.Swept.Spares, up)
	c.Trash, c.StillRead, c.Origins = outcome.Swept.Held, outcome.Swept.Read, map[string]Freed{}
	for origin, report := range reports {
		c.Origins[origin] = Freed{report, outcome.Swept.Spares}
	}
	if err != nil && !c.DryRun && len(outcome.Swept.Freed)+len(reports) > 0 {
		return retry.Later(fmt.Errorf("gc has begun to free space, but not every origin could: %w", err))
	}
	return err
}

func markUp(spares []catalog.Spare, up []string) {
	for i := range spares {
		_, spares[i].Up = slices.BinarySearch(up, spares[i].ID)
	}
}

func (c *collector) collectEach(ctx context.Context, request originapi.Collection) (map[string]store.Report, error) {
	began := time.Now()
	return AtOnce(c.origins, func(origin string) (store.Report, error) {
		for first := true; ; first = false {
			report, err := call[store.Report](ctx, c.Client, origin, originapi.PathCollect, request) // it waits a while before it says that it is busy
			switch {
			case !errors.Is(err, originapi.ErrBusy):
				return report, err
			case time.Since(began) > collectTimeout:
				return report, retry.Later(fmt.Errorf("gave up after %v: %w", collectTimeout, err))
			case first && c.Waiting != nil:
				c.Waiting(err)
			}
		}
	})
}
