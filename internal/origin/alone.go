package origin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"swarmboot/internal/origin/fleet"
	"swarmboot/internal/platform/health"
)

// A lone origin has nobody to confirm its log, and may be on a snapshot from before the farm gained other members.
// This file limits the harm, and reports it. See journal/bugs/X62-backup-from-lone-days-answers-alone.md.

// loneAnswers are the tags that an origin has given while it was the only member.
type loneAnswers struct {
	tags     sync.Map
	outdated health.Lately
}

func (o *Origin) isAlone() bool { return len(o.catalog.Summary().Members) == 1 }

// warnIfAlone is for the start, which is when an operator who has restored a snapshot can still act.
func (o *Origin) warnIfAlone() {
	if tags := o.catalog.Pointers(); len(tags) > 0 && o.isAlone() && len(o.peers.listed) <= 1 {
		o.log.Warn("this origin is alone, so nothing confirms its tags: if its store is from before the farm gained members, stop it and give it all in --peers",
			"last_moved", tags[0].Tag, "to", tags[0].Image.Name)
	}
}

// prepareLoneAnswer comes before the lookup of a tag. A lone origin that has just started gives the members and hosts
// that are running the time to call, since any of them may know of a later move.
func (o *Origin) prepareLoneAnswer(ctx context.Context, tag string) {
	if o.isAlone() {
		o.awaitHosts(ctx)
	}
	if o.isAlone() {
		o.farm.alone.tags.Store(tag, nil)
	}
}

// reviewLoneAnswers names the tags that the origin has given, once another member has shown that its log was old.
func (o *Origin) reviewLoneAnswers() error {
	var tags []string
	for tag := range o.farm.alone.tags.Range {
		tags = append(tags, tag.(string))
	}
	if len(tags) > 0 && o.farm.Status().Superseded {
		slices.Sort(tags)
		err := fmt.Errorf("it had started alone on an old copy of its store, so jobs that have attached %s since then may have an old image: "+
			"see `swarmboot vms --all`", strings.Join(tags, " or "))
		o.log.Error("this origin may have given old tags", "err", err)
		o.farm.alone.outdated.Note(err)
		o.farm.alone.tags.Clear()
	}
	return nil
}

// isReliedOn reports whether the farm has names but no ID, and a host takes it for all that there is.
func (o *Origin) isReliedOn() bool {
	if summary := o.catalog.Summary(); summary.Farm != "" || summary.Seq == 0 || !o.catalog.Upgraded() || time.Since(o.started) < fleet.ReturnTime {
		return false
	}
	return o.fleet.OfLargerFarm(1) == "" && o.fleet.AnyNamesOneOrigin()
}
