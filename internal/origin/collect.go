package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// giveRoll is this origin's part in a sweep. It takes in the removals first, so that it gives those images to no more hosts,
// and then reports every host to which it may have given them.
func (o *Origin) giveRoll(r *http.Request, _ struct{}) (roll originapi.Roll, err error) {
	ctx := r.Context()
	o.awaitHosts(ctx)
	if err := o.confirm(ctx); err != nil {
		return roll, err
	} else if err := errors.Join(o.look(), o.takeStrays(ctx)); err != nil {
		return roll, err
	}
	roll.Summary, roll.Run = o.catalog.Summary(), o.farm.run
	roll.Up, roll.Heard = o.visits.callRoll(ctx, o.catalog.Heeding)
	roll.Readers, roll.Now = o.holds.readers(), time.Now().UTC()
	o.awaitFirstCount()
	for _, image := range o.Images() {
		if !image.Held {
			roll.Lacking = append(roll.Lacking, image.Name)
		}
	}
	return roll, o.report(ctx)
}

// try serves a dry run.
func (o *Origin) try(r *http.Request, commands []catalog.Command) ([]catalog.Outcome, error) {
	if len(commands) == 0 {
		return nil, refused("there is nothing to try")
	} else if err := o.confirm(r.Context()); err != nil {
		return nil, err
	}
	commands[0].Tick, commands[0].At = o.catalog.Tick(), time.Now()
	return o.catalog.Try(commands...), nil
}

// collect frees the data of the images that the log has freed.
func (o *Origin) collect(r *http.Request, c originapi.Collection) (report store.Report, err error) {
	ctx := r.Context()
	o.buried.Store(nil)
	if err := o.confirm(ctx); err != nil {
		return report, err
	} else if err := errors.Join(o.bury(), o.look()); err != nil {
		return report, err
	}
	unreadable, err := o.store.UnreadableRemoved()
	if err != nil {
		return report, err
	}
	if !c.DryRun {
		c.Assume = nil
	}
	plan := o.catalog.Plan(slices.Sorted(maps.Keys(unreadable)), c.Assume)
	plan.DryRun, plan.Strict = c.DryRun, c.Strict
	plan.Keep = append(plan.Keep, originapi.Reading(o.holds.readers(), 0)...) // the sweep may have missed a client that was cut off
	report, err = o.store.Collect(ctx, plan)
	if errors.Is(err, store.ErrPublishing) || o.completes(ctx, err) {
		return report, fmt.Errorf("%w: one with --store on the origin's machine, a backup, or a copy from another origin", store.ErrPublishing)
	} else if err != nil || c.DryRun {
		return report, err
	}
	_ = o.keepRoom() // the timer logs any failure
	o.audit(ctx, "collected", "images", len(report.Images), "freed", report.Freed)
	return report, errors.Join(o.look(), o.library.Prune(plan.Keep))
}

// completes fetches the image that a collection was refused for, and reports whether another origin has supplied it.
// Beside an unreadable pack, the store cannot tell a page that is yet to be copied from one that is lost.
func (o *Origin) completes(ctx context.Context, refusal error) bool {
	var incomplete store.IncompleteError
	if !errors.As(refusal, &incomplete) {
		return false
	}
	for _, peer := range o.others {
		if o.fetch(ctx, peer, store.Record{Digest: incomplete.Digest, Size: index.AnySize}) == nil {
			return true
		}
	}
	return false
}

// gone asks the store, since it keeps the pieces of a freed image that a host has claimed in time.
func (o *Origin) gone(r *http.Request, digest piece.Name) (bool, error) {
	if err := o.checkDigest(digest); !errors.Is(err, store.ErrNotFound) {
		return false, err
	}
	missing, err := o.store.Missing(r.Context(), store.Record{Digest: digest, Size: index.AnySize})
	return len(missing) > 0, err
}

// usage compares an image with the other live ones. That reads all their indexes, so requests take turns.
func (o *Origin) usage(r *http.Request, name string) (store.Usage, error) {
	if err := o.measuring.Acquire(r.Context(), 1); err != nil {
		return store.Usage{}, err
	}
	defer o.measuring.Release(1)
	image, err := o.catalog.Image(name)
	if err != nil {
		return store.Usage{}, err
	}
	others := slices.DeleteFunc(slices.Concat(o.catalog.Live()), func(other store.Record) bool { return other.Name == name })
	return o.store.Usage(r.Context(), image, others)
}

// keepRoom tops up the store's reserve.
func (o *Origin) keepRoom() error {
	o.reserving.Lock()
	defer o.reserving.Unlock()
	return o.store.Reserve(o.ctx)
}

func (o *Origin) list(r *http.Request, query originapi.ListQuery) (catalog.Inventory, error) {
	if err := o.look(); err != nil {
		return catalog.Inventory{}, retry.Later(err) // an origin whose disk has failed is as good as down
	}
	doubt := o.checkList(r.Context(), query)
	o.awaitFirstCount()
	inventory := o.catalog.Inventory()
	inventory.Run = o.farm.run
	if doubt != nil {
		inventory.Doubt = doubt.Error()
	}
	o.census.correct(inventory.Images)
	if query.CatchUp {
		inventory.Visitors, inventory.Unaware = o.visits.addresses(o.otherOrigins())
	}
	return inventory, nil
}

// checkList says why the catalogue may be out of date or, for a check, why this origin's disk may lack some of it.
func (o *Origin) checkList(ctx context.Context, query originapi.ListQuery) error {
	shown := o.farm.shown.Load()
	reading, cancel := context.WithTimeout(ctx, tagTimeout)
	defer cancel()
	_ = o.takeStrays(reading) // the timer logs any failure
	err := o.farm.Read(reading, func(entry []byte) bool { return catalog.IDOf(entry) != "" })
	if err == nil && query.CatchUp {
		o.buried.Store(nil)
		err = cmp.Or(o.confirm(ctx), o.report(ctx), o.farm.Rewrite(ctx), o.bury(), o.checkFellows(ctx))
	}
	return cmp.Or(err, o.checkHistory(shown))
}
