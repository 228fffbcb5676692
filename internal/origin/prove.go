package origin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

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
	proof, err := o.store.NewProof()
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
		switch lacking, err := o.prove(ctx, proof, image); {
		case err != nil:
			result.Failure = fmt.Sprintf("image %s: %v", image.Name, err)
			return result
		case lacking > 0 && image.recorded:
			result.Damaged = append(result.Damaged, image.Name)
		case lacking > 0:
			result.Unrecorded = append(result.Unrecorded, image.Name)
		}
	}
	return result
}

// proveCommit reads a commit before it has a name.
func (o *Origin) proveCommit(ctx context.Context, record store.Record) error {
	proof, err := o.store.NewProof()
	if err != nil {
		return err
	}
	lacking, err := o.prove(ctx, proof, duty{Record: record})
	if err == nil && lacking > 0 {
		err = fmt.Errorf("image %s is %w: at least %d pieces of its parent are missing or damaged", record.Name, store.ErrIncomplete, lacking)
	}
	return err
}

// prove returns how many of an image's pieces have no sound copy here, once the other origins have been asked for them.
func (o *Origin) prove(ctx context.Context, proof *store.Proof, image duty) (lacking int, err error) {
	damaged, err := proof.Damaged(ctx, image.Record)
	if err == nil && len(damaged) > 0 {
		o.mend(ctx, image, len(damaged))
		damaged, err = proof.Damaged(ctx, image.Record)
	}
	return len(damaged), err
}
