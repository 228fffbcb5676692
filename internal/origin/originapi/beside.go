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
	name string
	ask  func() (store.Record, error)
}

// AskBeside has the origins asked at each lookup of a name, since it may be given away during a publish.
// Once they have known it, that answer stands, since they may also fall silent.
func (c *Client) AskBeside(ctx context.Context, saved catalog.Saved, name string) Beside {
	record, err := store.Record{}, store.ErrNotFound
	return Beside{saved, name, func() (store.Record, error) {
		if errors.Is(err, store.ErrNotFound) {
			record, err = c.lookUpAnywhere(ctx, name)
		}
		return record, err
	}}
}

// LookUp goes by the origins if the store's catalogue lacks the name.
func (b Beside) LookUp(name string) (store.Record, error) {
	record, err := b.Saved.LookUp(name)
	if name == b.name && errors.Is(err, store.ErrNotFound) {
		return b.ask()
	}
	return record, err
}

// lookUpAnywhere counts an origin that fails to answer as not knowing the name.
// It does not ask as a host does, since an origin that is unsure, or lacks the image, tells a host nothing.
func (c *Client) lookUpAnywhere(ctx context.Context, name string) (store.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, besidePatience)
	defer cancel()
	records, err := each[store.Record](ctx, c, PathLookUp, name)
	if errors.Is(err, ErrRemoved) || errors.Is(err, ErrDisputed) || errors.Is(err, ErrTaken) {
		return store.Record{}, errors.New(err.Error()) // another origin's "not found" must not show through
	}
	for _, record := range records {
		if record.Name != name {
			return record, fmt.Errorf("%s is a tag on the origins, and so %w", name, ErrTaken)
		}
		return record, nil
	}
	if errors.Is(err, ErrRefused) { // as the third release does to an origin's key
		return store.Record{}, fmt.Errorf("the origins do not say whether %s is free, so upgrade them or use a publisher's key: %s", name, err.Error())
	}
	return store.Record{}, store.ErrNotFound
}
