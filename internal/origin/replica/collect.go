package replica

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
)

// KeepRoom tops up the store's reserve.
func (r *Replica) KeepRoom() error {
	r.reserving.Lock()
	defer r.reserving.Unlock()
	return r.config.Store.Reserve(r.ctx)
}

// Completes fetches the image that a collection was refused for, and reports whether another origin has supplied it.
// Beside an unreadable pack, the store cannot tell a page that is yet to be copied from one that is lost.
func (r *Replica) Completes(ctx context.Context, refusal error) bool {
	var incomplete store.IncompleteError
	if !errors.As(refusal, &incomplete) {
		return false
	}
	for _, peer := range r.config.Others {
		if r.Fetch(ctx, peer, store.Record{Digest: incomplete.Digest, Size: index.AnySize}) == nil {
			return true
		}
	}
	return false
}

// Gone asks the store, since it keeps the pieces of a freed image that a host has claimed in time.
func (r *Replica) Gone(req *http.Request, digest piece.Name) (bool, error) {
	if err := r.checkDigest(digest); !errors.Is(err, store.ErrNotFound) {
		return false, err
	}
	missing, err := r.config.Store.Missing(req.Context(), store.Record{Digest: digest, Size: index.AnySize})
	return len(missing) > 0, err
}

// Usage compares an image with the other live ones. That looks up all of its pieces, so requests take turns.
func (r *Replica) Usage(req *http.Request, name string) (usage originapi.Usage, _ error) {
	if err := r.measuring.Acquire(req.Context(), 1); err != nil {
		return usage, err
	}
	defer r.measuring.Release(1)
	image, err := r.config.Catalog.Image(name)
	if err != nil {
		return usage, err
	}
	others := slices.DeleteFunc(slices.Concat(r.config.Catalog.Live()), func(other store.Record) bool { return other.Name == name })
	usage.Usage, err = r.config.Store.Usage(req.Context(), image, others)
	if err == nil {
		usage.Parts, err = index.New(r.config.Store, image.Digest, image.Size).Parts(req.Context(), piece.Need{})
	}
	return usage, err
}

// checkDigest fails unless a live image has a digest, or the store has a removed one with it.
func (r *Replica) checkDigest(digest piece.Name) error {
	if len(r.config.Store.NamesOf(digest)) > 0 {
		return nil
	} else if lacking, _ := r.config.Catalog.Lacking(); slices.ContainsFunc(lacking, func(record store.Record) bool { return record.Digest == digest }) {
		return nil
	}
	_, err := r.config.Store.ByDigest(digest)
	return err
}
