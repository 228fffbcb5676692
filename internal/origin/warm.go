package origin

import (
	"errors"
	"maps"
	"net/http"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// warmSilence shows that no command waits for a warming, since one that does asks ten times a second.
const warmSilence = 3 * time.Second

// warm passes an order on to the hosts.
func (o *Origin) warm(r *http.Request, order originapi.WarmOrder) (originapi.WarmProgress, error) {
	record, err := o.catalog.Image(order.Image.Name)
	if err != nil {
		return originapi.WarmProgress{}, err
	}
	if err := errors.Join(CheckLabel(order.ID), order.Image.Check(record)); err != nil {
		return originapi.WarmProgress{}, refused("%w", err)
	}
	if !o.roster.HasOrder(order.ID) { // the command repeats it while it waits
		o.audit(r.Context(), "passed on a warm", "image", record.Name)
	}
	if asked, waits := o.warmings.Load(record.Name); waits && callerOf(r.Context()).Role == keys.Publisher {
		asked.(*atomic.Bool).Store(true)
	}
	return o.roster.Warm(order), nil
}

// finishWarmings has finishWarming run once for each image that needs it.
func (o *Origin) finishWarmings() {
	for _, record := range o.catalog.Warming() {
		asked := new(atomic.Bool)
		_, runs := o.warmings.LoadOrStore(record.Name, asked)
		if !runs {
			o.tasks.Go(func() { o.finishWarming(record, asked); o.warmings.Delete(record.Name) })
		}
	}
}

// finishWarming returns once none of a safe image's tags waits for the hosts. It warms them whenever commands have ceased to ask for that.
// After a failure it tries again, except for an outdated image, which would push its successor out of the caches.
func (o *Origin) finishWarming(record store.Record, asked *atomic.Bool) {
	waits := func() bool { return len(o.catalog.Due(record.Name, true)) > 0 }
	var failed time.Time // zero if a command has asked since
	for pause := warmSilence; retry.Sleep(o.ctx, warmSilence) && waits(); {
		attended := asked.Swap(false)
		if attended {
			failed = time.Time{}
			continue
		} else if !failed.IsZero() && (time.Since(failed) < pause || o.catalog.Outdated(record.Name)) {
			continue
		}
		warming, err := originclient.WarmAsOrigin(o.ctx, record, func(originclient.Warming) bool { return waits() }, o.roster.Warm, maps.Collect(o.others))
		if err != nil || !waits() {
			continue
		}
		if !warming.Succeeded() {
			o.log.Warn("a release's tags wait for hosts that have failed to warm it", "image", record.Name, "warm", warming.Warm, "failed", len(warming.Failed))
		} else if err := o.readWhole(record); err != nil { // The hosts may have pieces that the store has lost.
			o.log.Warn("a release's tags wait until its image is repaired", "image", record.Name, "err", err)
		} else {
			_ = o.keepPromises(record, true) // the origin's health tells why the log takes no entry
			continue
		}
		failed, pause = time.Now(), min(2*pause, originclient.WarmTimeout)
	}
}
