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

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/retry"
)

// giveRoll is this origin's part in a sweep. It takes in the removals first, so that it gives those images to no more hosts,
// and then reports every host to which it may have given them.
func (o *Origin) giveRoll(r *http.Request, _ struct{}) (roll originapi.Roll, err error) {
	ctx := r.Context()
	o.awaitHosts(ctx)
	if err := o.confirm(ctx); err != nil {
		return roll, err
	} else if err := errors.Join(o.shelf.LookAtAll(), o.shelf.TakeStrays(ctx)); err != nil {
		return roll, err
	}
	roll.Summary, roll.Run = o.catalog.Summary(), o.farm.run
	roll.Up, roll.Heard = o.fleet.CallRoll(ctx)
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
		return nil, serve.Refused("there is nothing to try")
	} else if err := o.confirm(r.Context()); err != nil {
		return nil, err
	}
	commands[0].Tick, commands[0].At = o.catalog.Tick(), time.Now()
	return o.catalog.Try(commands...), nil
}

// collect frees the data of the images that the log has freed.
func (o *Origin) collect(r *http.Request, c originapi.Collection) (report store.Report, err error) {
	ctx := r.Context()
	o.shelf.CompareAnew()
	if err := o.confirm(ctx); err != nil {
		return report, err
	} else if err := errors.Join(o.shelf.Bury(), o.shelf.LookAtAll()); err != nil {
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
	if errors.Is(err, store.ErrPublishing) || o.replica.Completes(ctx, err) {
		return report, fmt.Errorf("%w: one with --store on the origin's machine, a backup, or a copy from another origin", store.ErrPublishing)
	} else if err != nil || c.DryRun {
		return report, err
	}
	_ = o.replica.KeepRoom() // the timer logs any failure
	serve.Audit(ctx, o.log, "collected", "images", len(report.Images), "freed", report.Freed)
	return report, errors.Join(o.shelf.Look(), o.library.Prune(plan.Keep))
}

func (o *Origin) list(r *http.Request, query originapi.ListQuery) (catalog.Inventory, error) {
	look := o.shelf.Look
	if query.CatchUp {
		look = o.shelf.LookAtAll
	}
	if err := look(); err != nil {
		return catalog.Inventory{}, retry.Later(err) // an origin whose disk has failed is as good as down
	}
	doubt := o.checkList(r.Context(), query)
	o.awaitFirstCount()
	inventory := o.catalog.Inventory(query.Names...)
	inventory.Run = o.farm.run
	if doubt != nil {
		inventory.Doubt = doubt.Error()
	}
	o.correct(inventory.Images)
	if query.CatchUp {
		inventory.Visitors, inventory.Unaware = o.fleet.Addresses(o.otherOrigins())
	}
	return inventory, nil
}

// checkList says why the catalogue may be out of date or, for a check, why this origin's disk may lack some of it.
func (o *Origin) checkList(ctx context.Context, query originapi.ListQuery) error {
	shown := o.farm.shown.Load()
	reading, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	_ = o.shelf.TakeStrays(reading) // the timer logs any failure
	err := o.farm.Read(reading, func(entry []byte) bool { return catalog.IDOf(entry) != "" })
	if err == nil && query.CatchUp {
		o.shelf.CompareAnew()
		err = cmp.Or(o.confirm(ctx), o.report(ctx), o.farm.Rewrite(ctx), o.shelf.Bury(), o.checkFellows(ctx))
	}
	return cmp.Or(err, o.checkHistory(shown))
}
