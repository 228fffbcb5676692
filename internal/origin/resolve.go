package origin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"swarmboot/internal/image/profile"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
)

func (o *Origin) resolve(r *http.Request, q originapi.Query) (originapi.Answer, error) {
	if err := store.CheckName(q.Name); err != nil {
		return originapi.Answer{}, refused("%w", err)
	}
	if callerOf(r.Context()).Role != keys.Node {
		q.By = nil
	} else if q.By != nil {
		if err := checkCaller(*q.By); err != nil {
			return originapi.Answer{}, err
		}
	}
	// The other origins' first answers, or else the hosts, may show that this disk is old.
	for time.Since(o.started) < returnTime && len(o.catalog.Unmet()) > 0 {
		time.Sleep(5 * time.Millisecond)
	}
	o.notice(q.Name)
	answer, err := o.catalog.Resolve(q.Name, q.By)
	if errors.Is(err, store.ErrNotFound) {
		err = cmp.Or(o.catalog.CheckWhole(), err)
	}
	if err != nil {
		return originapi.Answer{}, err
	}
	plan, err := o.library.Plan(r.Context(), answer.Record)
	if err != nil && r.Context().Err() == nil { // a plan only saves time
		o.diskTrouble.Do(func() { o.log.Warn("no fresh prefetch plan", "image", q.Name, "err", err) })
	}
	return originapi.Answer{Answer: answer, Plan: plan}, nil
}

func (o *Origin) handIn(r *http.Request, in originapi.Boot) (struct{}, error) {
	return struct{}{}, o.addBoot(r.Context(), in)
}

func (o *Origin) addBoot(ctx context.Context, in originapi.Boot) error {
	var boot profile.Boot
	if err := boot.UnmarshalBinary(in.Data); err != nil {
		return refused("%w", err)
	}
	if err := o.checkDigest(in.Digest); err != nil {
		return err
	}
	return o.library.Add(ctx, in.Digest, in.ID, boot)
}
