package origin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
)

// progressPeriod is how often a proof says how far it has got.
const progressPeriod = 500 * time.Millisecond

// proveStore reads from the device all that gc would keep.
func (o *Origin) proveStore(w http.ResponseWriter, r *http.Request) error {
	if err := o.proving.Acquire(r.Context(), 1); err != nil {
		return err
	}
	defer o.proving.Release(1)
	proof, err := o.newProof()
	if err != nil {
		return err
	}
	total, done := o.store.Size(), make(chan originapi.Proven)
	go func() { done <- o.proveDuties(r.Context(), proof) }()
	tick := time.NewTicker(progressPeriod)
	defer tick.Stop()
	for state := (originapi.Proven{}); !state.Done; {
		select {
		case state = <-done:
		case <-tick.C:
		}
		state.Read, state.Total = min(proof.Bytes(), total), total
		line, _ := json.Marshal(state) // it has no value that can fail
		_ = send(w, line)              // if the caller has gone, the proof ends
	}
	return nil
}

func (o *Origin) proveDuties(ctx context.Context, proof *store.Proof) originapi.Proven {
	result := originapi.Proven{Done: true, Run: o.farm.run}
	for _, image := range o.duties() {
		switch err := o.complete(ctx, image, proof.Damaged); {
		case err == nil:
		case !errors.Is(err, store.ErrIncomplete):
			result.Failure = fmt.Sprintf("image %s: %v", image.Name, err)
			return result
		case image.recorded:
			result.Damaged = append(result.Damaged, image.Name)
		default:
			result.Unrecorded = append(result.Unrecorded, image.Name)
		}
	}
	return result
}

// complete asks the other origins for the pieces that list finds lacking in an image. It fails with store.ErrIncomplete if any still are.
func (o *Origin) complete(ctx context.Context, image duty, list func(context.Context, store.Record) ([]piece.Ref, error)) error {
	lacking, err := list(ctx, image.Record)
	if err == nil && len(lacking) > 0 {
		o.mend(ctx, image, len(lacking))
		lacking, err = list(ctx, image.Record)
	}
	if err == nil && len(lacking) > 0 {
		err = fmt.Errorf("image %s is %w: at least %d pieces are missing or damaged", image.Name, store.ErrIncomplete, len(lacking))
	}
	return err
}
