package originapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
)

// besidePatience is the wait for origins that a publish into a store can do without.
const besidePatience = 3 * time.Second

// Beside is a store's catalogue, and the origins' word on the one name that is to be published there. The store may be empty or old.
type Beside struct {
	catalog.Saved
	name   string
	record store.Record
	err    error
}

// AskBeside asks the origins what a name stands for. Those that fail to answer count as not knowing it.
// It does not ask as a host does, since an origin that is unsure, or lacks the image, tells a host nothing.
func (c *Client) AskBeside(ctx context.Context, saved catalog.Saved, name string) Beside {
	ctx, cancel := context.WithTimeout(ctx, besidePatience)
	defer cancel()
	b := Beside{Saved: saved, name: name, err: store.ErrNotFound}
	records, err := each[store.Record](ctx, c, PathLookUp, name)
	for _, record := range records {
		b.record, b.err = record, nil
		if record.Name != name {
			b.err = fmt.Errorf("%s is a tag on the origins, and so %w", name, ErrTaken)
		}
	}
	if errors.Is(err, ErrRemoved) || errors.Is(err, ErrDisputed) || errors.Is(err, ErrTaken) {
		b.err = errors.New(err.Error()) // another origin's "not found" must not show through
	}
	return b
}

// LookUp goes by the origins if the store's catalogue lacks the name.
func (b Beside) LookUp(name string) (store.Record, error) {
	record, err := b.Saved.LookUp(name)
	if name == b.name && errors.Is(err, store.ErrNotFound) && !errors.Is(b.err, store.ErrNotFound) {
		return b.record, b.err
	}
	return record, err
}
