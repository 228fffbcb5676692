package origin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

const (
	// releasePatience covers a host's write of a removal, and its next statement.
	releasePatience = 3 * time.Second
	// returnTime is how long after the start the hosts that were trying to check in have done so.
	returnTime = 1500 * time.Millisecond
)

// awaitHosts keeps a disk from a backup from missing the hosts that came after it.
func (o *Origin) awaitHosts(ctx context.Context) {
	retry.SleepUntil(ctx, o.started.Add(returnTime))
}

// collect frees the removed images that every host has released.
func (o *Origin) collect(ctx context.Context, q catalog.Quorum, c originapi.Collection) (freed originapi.Freed, err error) {
	o.awaitHosts(ctx)
	o.inherit(ctx)
	// The first meeting brings any removal that this origin has missed.
	if err := errors.Join(o.catalog.Check(ctx, q), o.look()); err != nil {
		return freed, err
	}
	plan, spares, err := o.plan(ctx, q, c)
	if err == nil && !c.DryRun {
		err = o.catalog.PrepareToFree(ctx, plan.Free)
	}
	if err != nil {
		return freed, err
	}
	freed.SparedFor = spares
	freed.Report, err = o.store.Collect(ctx, plan)
	if errors.Is(err, store.ErrPublishing) {
		return freed, fmt.Errorf("%w: %s", err, o.publishers())
	} else if err != nil || c.DryRun {
		return freed, err
	}
	_ = o.keepRoom() // the timer logs any failure
	o.audit(ctx, "collected", "images", len(freed.Images), "freed", freed.Freed)
	return freed, errors.Join(o.look(), o.library.Prune(plan.Keep))
}

// keepRoom tops up the store's reserve.
func (o *Origin) keepRoom() error {
	o.reserving.Lock()
	defer o.reserving.Unlock()
	return o.store.Reserve(o.ctx)
}

// plan gives the hosts that are up time to release the latest removals. A dry run takes it that they will.
func (o *Origin) plan(ctx context.Context, q catalog.Quorum, c originapi.Collection) (store.Plan, []catalog.Spare, error) {
	if !c.DryRun {
		c.Assume = nil
	}
	for began := time.Now(); ; retry.Sleep(ctx, releasePatience/100) {
		unreadable, listErr := o.store.UnreadableRemoved() // before the meeting, which makes the hosts' claims final
		lost := slices.Sorted(maps.Keys(unreadable))
		o.announceUnreadable(lost)
		plan, spares, err := o.catalog.Collectable(ctx, q, c.Assume)
		err = errors.Join(err, listErr)
		released := o.catalog.Unclaimed(slices.Clone(lost))
		if len(released) < len(lost) && err == nil && time.Since(began) < releasePatience && ctx.Err() == nil {
			continue
		}
		plan.Free = append(plan.Free, released...)
		plan.Named = o.catalog.Unrecorded
		up, expected, firm := o.visits.up(), map[string]bool{}, map[string]bool{}
		for i, spare := range spares {
			spares[i].Up = up[spare.ID]
			if spares[i].Up && !spare.InUse {
				expected[spare.Image] = true
			} else {
				firm[spare.Image] = true
			}
		}
		plan.DryRun, plan.Strict = c.DryRun, c.Strict
		if c.DryRun {
			for name := range expected {
				if !firm[name] {
					plan.Free = append(plan.Free, name)
				}
			}
			return plan, slices.DeleteFunc(spares, func(s catalog.Spare) bool { return s.Up && !s.InUse }), err
		}
		if len(expected) == 0 || time.Since(began) > releasePatience || ctx.Err() != nil {
			return plan, spares, err
		}
	}
}
