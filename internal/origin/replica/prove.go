package replica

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
	"swarmboot/internal/origin/serve"
)

// progressPeriod is how often a proof says how far it has got.
const progressPeriod = 500 * time.Millisecond

// ProveStore reads from the device all that gc would keep.
func (r *Replica) ProveStore(w http.ResponseWriter, req *http.Request) error {
	if err := r.proving.Acquire(req.Context(), 1); err != nil {
		return err
	}
	defer r.proving.Release(1)
	proof, err := r.config.Guests.NewProof(r.config.Store)
	if err != nil {
		return err
	}
	total, done := r.config.Store.Size(), make(chan originapi.Proven)
	go func() { done <- r.proveDuties(req.Context(), proof) }()
	tick := time.NewTicker(progressPeriod)
	defer tick.Stop()
	for state := (originapi.Proven{}); !state.Done; {
		select {
		case state = <-done:
		case <-tick.C:
		}
		state.Read, state.Total = min(proof.Bytes(), total), total
		line, _ := json.Marshal(state) // it has no value that can fail
		_ = serve.Send(w, line)        // if the caller has gone, the proof ends
	}
	return nil
}

func (r *Replica) proveDuties(ctx context.Context, proof *store.Proof) originapi.Proven {
	result := originapi.Proven{Done: true, Run: r.config.Member.Status().Run}
	for _, image := range r.duties() {
		switch err := r.Complete(ctx, image.Record, image.recorded, proof.Damaged); {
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

// Complete asks the other origins, and then the hosts, for the pieces that list finds lacking in an image. It fails with store.ErrIncomplete if any still are.
// Only what a recorded image lacked counts as damage.
func (r *Replica) Complete(ctx context.Context, image store.Record, recorded bool,
	list func(context.Context, store.Record) ([]piece.Ref, error),
) error {
	lacking, err := list(ctx, image)
	if err == nil && len(lacking) > 0 {
		r.mend(ctx, duty{image, recorded}, len(lacking))
		lacking, err = list(ctx, image)
	}
	if err == nil && len(lacking) > 0 {
		err = fmt.Errorf("image %s is %w: at least %d pieces are missing or damaged", image.Name, store.ErrIncomplete, len(lacking))
	}
	return err
}
