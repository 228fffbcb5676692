package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/retry"
)

// PrepareBinding checks that the store has the image whole, keeps gc from it, and chooses its parent.
func (u *Uploads) PrepareBinding(r *http.Request, b *catalog.Binding) (release func(), err error) {
	ctx, record := r.Context(), &b.Record
	unpin, pinErr := u.config.Store.Pin(ctx) // the publisher's lease ends if it dies, and the name may still be bound
	if pinErr != nil {
		unpin = func() {}
	}
	unclaim, err := u.config.Shelf.Claim(ctx, slices.Concat([]string{record.Name}, b.Tags, b.Later))
	if err != nil {
		unpin()
		return nil, err
	}
	if bound, unbound := u.config.Catalog.Image(record.Name); errors.Is(unbound, store.ErrNotFound) {
		err = u.checkUnbound(r, b)
	} else if unbound == nil && bound.Digest == record.Digest {
		err = u.checkBound(r, b, bound)
	}
	if err != nil {
		unclaim()
		unpin()
		return nil, err
	}
	return func() { unclaim(); unpin() }, nil
}

// checkReadied fails unless the request's lease has passed the check that the binding's stage needs.
func (u *Uploads) checkReadied(r *http.Request, b *catalog.Binding) error {
	lease, err := u.leases.of(r)
	if err != nil {
		return err
	}
	switch extent := lease.extent(b.Record.Digest); {
	case extent == "":
		return serve.Refused("image %s has not been uploaded", b.Record.Name)
	case extent != originapi.Sound && b.Rereaders == 0:
		return serve.Refused("image %s has not been reread", b.Record.Name)
	default:
		b.Uploaded = extent != originapi.Indexed
		return nil
	}
}

// checkBound prepares a further entry for a name. One that may make the image safe, or move a tag to it, needs it recorded here.
func (u *Uploads) checkBound(r *http.Request, b *catalog.Binding, bound store.Record) error {
	held := u.config.Catalog.Holds(bound.Name)
	if !held || u.config.Catalog.Pending(bound.Name) != nil {
		if err := u.checkReadied(r, b); err != nil {
			return err
		}
	}
	b.Promised = u.config.Catalog.Due(bound.Name, false)
	if !held && b.Rereaders == 0 {
		return retry.Later(u.config.Replica.Shelve(bound))
	}
	return nil
}

func (u *Uploads) checkUnbound(r *http.Request, b *catalog.Binding) (err error) {
	if err := u.checkReadied(r, b); err != nil {
		return err
	}
	record := &b.Record
	if _, err := u.config.Store.Image(record.Name); errors.Is(err, store.ErrDamaged) {
		return fmt.Errorf("what %s stands for is unknown, so remove the name, or restore its record: %w", record.Name, err)
	}
	u.chooseParent(r.Context(), record)
	return nil
}

// OfferImage follows the binding of a name. The rereading goes on meanwhile, and may have found rot since the upload was checked.
func (u *Uploads) OfferImage(r *http.Request, ref catalog.Ref) (none struct{}, _ error) {
	if err := serve.CallerOf(r.Context()).MayUse(ref.Name); err != nil {
		return none, serve.Refused("%w", err)
	}
	record, err := u.config.Catalog.Image(ref.Name)
	if errors.Is(err, store.ErrNotFound) && u.config.Member.Confirm(r.Context()) == nil { // the entry is on its way here
		record, err = u.config.Catalog.Image(ref.Name)
	}
	if err := cmp.Or(err, ref.Check(record)); err != nil {
		return none, err
	}
	if !record.Commit && u.config.Tasks.Enter() { // a release's plan is compiled while the store checks that it has every piece
		go func() {
			defer u.config.Tasks.Done()
			_, _ = u.config.Library.Plan(u.ctx, record) // whoever needs it hears of any failure
		}()
	}
	return none, u.shelveWithHelp(record)
}
