package farm

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"swarmboot/internal/retry"
	"swarmboot/internal/store"
)

// bindTries covers lost races with other publishers.
const bindTries = 8

// Upload sends an image to every origin while it is being cut into pieces. It is a publish.Destination.
// After any failure a new Upload goes on from the pieces that each origin has kept.
type Upload struct {
	*transfer
}

// Upload starts an upload, after waiting for any gc to end. Until it is closed, no gc starts.
func (c *Client) Upload(ctx context.Context) (*Upload, error) {
	t, err := c.startTransfer(ctx, c.origins)
	if err != nil {
		return nil, err
	}
	return &Upload{t}, nil
}

// Image looks up a name on every origin.
func (u *Upload) Image(ctx context.Context, name string) (store.Record, error) {
	notes, err := u.client.Notes(ctx, Introduction{})
	if err != nil {
		return store.Record{}, err
	}
	if isRemoved(notes, name) {
		return store.Record{}, fmt.Errorf("image %s was %w", name, ErrRemoved)
	}
	for _, listing := range List(notes) {
		if listing.Name == name {
			return listing.Record, nil
		}
	}
	return store.Record{}, fmt.Errorf("image %s: %w", name, ErrNotFound)
}

// Finish returns once every origin holds the image durably, under its name. No origin binds the
// name until all have the pieces. The origins set the time, and the parent if r has none.
func (u *Upload) Finish(ctx context.Context, r store.Record) (bound store.Record, err error) {
	if err := u.complete(); err != nil {
		return bound, err
	}
	for try := 1; ; try++ {
		if bound, err = u.bind(ctx, r); !retry.Worthwhile(err) || try == bindTries {
			return bound, err
		}
		if !retry.Sleep(ctx, rand.N(10*time.Millisecond<<try)) {
			return bound, ctx.Err()
		}
	}
}

// bind goes to one origin at a time, because each backs off if it sees another's claim on the name.
func (u *Upload) bind(ctx context.Context, r store.Record) (bound store.Record, err error) {
	for _, origin := range u.client.origins {
		if bound, err = call[store.Record](ctx, u.client, origin, PathBind, r); err != nil {
			break
		}
	}
	return bound, err
}
