package origin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/piece"
	"swarmboot/internal/retry"
	"swarmboot/internal/store"
)

// checkFree fails if a record's name can never be bound to its digest here.
func (o *Origin) checkFree(record store.Record) error {
	if err := store.CheckName(record.Name); err != nil {
		return refused("%w", err)
	}
	switch bound, err := o.store.Image(record.Name); {
	case errors.Is(err, store.ErrNotFound):
		return nil
	case err == nil && bound.Digest != record.Digest:
		return taken(bound)
	default:
		return err
	}
}

func taken(bound store.Record) error {
	return fmt.Errorf("%s %w (its digest is %s)", bound.Name, store.ErrTaken, bound.Digest)
}

// bind gives an uploaded image its name. It claims the name and then reads every peer's claims and
// records, so of two origins that race for a name, at least one sees the other and backs off.
func (o *Origin) bind(r *http.Request, record store.Record) (none store.Record, err error) {
	if err := o.checkFree(record); err != nil {
		return none, err
	}
	if _, err := o.store.Image(record.Name); err != nil {
		if !o.claims.take(record) {
			return none, contested(record)
		}
		defer o.claims.drop(record)
		if record, err = o.agree(r.Context(), record); err != nil {
			return none, err
		}
	}
	if err := o.store.Bind(record); errors.Is(err, store.ErrIncomplete) {
		return none, retry.Later(err) // a piece that the upload relied on has since been found damaged
	} else if err != nil {
		return none, err
	}
	o.log.Info("published", "image", record.Name, "digest", record.Digest)
	o.announce()
	return o.store.Image(record.Name)
}

func contested(record store.Record) error {
	return retry.Later(fmt.Errorf("another publisher is binding the name %s", record.Name))
}

// agree returns the record to bind: a peer's if one has the image, so that all are the same.
func (o *Origin) agree(ctx context.Context, record store.Record) (store.Record, error) {
	all, err := o.peers.Compare(ctx)
	if err != nil {
		return record, err
	}
	var agreed *store.Record
	for _, notes := range all {
		if i := slices.IndexFunc(notes.Images, named(record.Name)); i >= 0 {
			if agreed = &notes.Images[i]; agreed.Digest != record.Digest {
				return record, taken(*agreed)
			}
		} else if _, claimed := notes.Claims[record.Name]; claimed {
			return record, contested(record)
		}
	}
	if agreed != nil {
		return *agreed, nil
	}
	record.Published = time.Now().UTC()
	if _, unknown := o.store.ByDigest(record.Parent); unknown != nil {
		record.Parent, err = o.store.Closest(ctx, record)
	}
	return record, err
}

func named(name string) func(store.Record) bool {
	return func(r store.Record) bool { return r.Name == name }
}

// claims are the names being bound. They need no disk: a crash also ends the binding.
type claims struct {
	mu    sync.Mutex
	names map[string]piece.Name
}

func (c *claims) take(record store.Record) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, claimed := c.names[record.Name]
	if !claimed {
		c.names[record.Name] = record.Digest
	}
	return !claimed
}

func (c *claims) drop(record store.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.names, record.Name)
}

func (c *claims) all() map[string]piece.Name {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.names)
}
