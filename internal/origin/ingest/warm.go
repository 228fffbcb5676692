package ingest

import (
	"errors"
	"maps"
	"net/http"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// warmSilence shows that no command waits for a warming, since one that does asks ten times a second.
const warmSilence = 3 * time.Second

// Warm passes an order on to the hosts.
func (u *Uploads) Warm(r *http.Request, order originapi.WarmOrder) (originapi.WarmProgress, error) {
	record, err := u.config.Catalog.Image(order.Image.Name)
	if err != nil {
		return originapi.WarmProgress{}, err
	}
	if err := errors.Join(serve.CheckLabel(order.ID), order.Image.Check(record)); err != nil {
		return originapi.WarmProgress{}, serve.Refused("%w", err)
	}
	if !u.config.Roster.HasOrder(order.ID) { // the command repeats it while it waits
		serve.Audit(r.Context(), u.config.Log, "passed on a warm", "image", record.Name)
	}
	if asked, waits := u.warmings.Load(record.Name); waits && serve.CallerOf(r.Context()).Role == keys.Publisher {
		asked.(*atomic.Bool).Store(true)
	}
	return u.config.Roster.Warm(order), nil
}

// finishWarmings has finishWarming run once for each image that needs it.
func (u *Uploads) finishWarmings() {
	for _, record := range u.config.Catalog.Warming() {
		asked := new(atomic.Bool)
		_, runs := u.warmings.LoadOrStore(record.Name, asked)
		if !runs {
			u.config.Tasks.Go(func() { u.finishWarming(record, asked); u.warmings.Delete(record.Name) })
		}
	}
}

// finishWarming returns once none of a safe image's tags waits for the hosts. It warms them whenever commands have ceased to ask for that.
// After a failure it tries again, except for an outdated image, which would push its successor out of the caches.
func (u *Uploads) finishWarming(record store.Record, asked *atomic.Bool) {
	waits := func() bool { return len(u.config.Catalog.Due(record.Name, true)) > 0 }
	var failed time.Time // zero if a command has asked since
	for pause := warmSilence; retry.Sleep(u.ctx, warmSilence) && waits(); {
		attended := asked.Swap(false)
		if attended {
			failed = time.Time{}
			continue
		} else if !failed.IsZero() && (time.Since(failed) < pause || u.config.Catalog.Outdated(record.Name)) {
			continue
		}
		warming, err := originclient.WarmAsOrigin(u.ctx, record, func(originclient.Warming) bool { return waits() },
			u.config.Roster.Warm, maps.Collect(u.config.Others))
		if err != nil || !waits() {
			continue
		}
		if !warming.Succeeded() {
			u.config.Log.Warn("a release's tags wait for hosts that have failed to warm it",
				"image", record.Name, "warm", warming.Warm, "failed", len(warming.Failed))
		} else if err := u.ReadWhole(record); err != nil { // The hosts may have pieces that the store has lost.
			u.config.Log.Warn("a release's tags wait until its image is repaired", "image", record.Name, "err", err)
		} else {
			_ = u.keepPromises(record, true) // the origin's health tells why the log takes no entry
			continue
		}
		failed, pause = time.Now(), min(2*pause, originclient.WarmTimeout)
	}
}
