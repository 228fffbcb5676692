package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// Finish returns once the image is safe: its name is bound, and each origin of the upload has written or read every piece.
// If it fails after it may have bound the name, it does so with originapi.ErrUnknown. The origins set the time and the order,
// and the parent if r has none.
func (u *Upload) Finish(ctx context.Context, r store.Record) (store.Record, error) {
	if !u.staged && u.early == nil {
		return u.finishAtOnce(ctx, r)
	} else if err := u.prepareBoot(r); err != nil {
		return r, err
	} else if !u.staged { // an earlier try has bound the name
		u.bootable(r)
		return u.makeSafe(ctx, r, 0)
	}
	q := u.remaining()
	first, err := q.Bind(ctx, u.id, catalog.Binding{Record: timedToNow(r), Tags: u.tags, Base: u.base, Rereaders: cmp.Or(u.least, q.Copies())})
	if err != nil {
		return r, err
	} else if u.early == nil {
		u.shelve(ctx, r)
	}
	u.bootable(first.Image)
	r, err = u.makeSafe(ctx, first.Image, first.Decision)
	return r, betweenStages(first.Image.Name, err)
}

func (u *Upload) finishAtOnce(ctx context.Context, r store.Record) (store.Record, error) {
	if err := u.deliver(r, originapi.Sound); err != nil {
		return r, err
	}
	r, err := u.Bind(ctx, timedToNow(r))
	if err == nil {
		u.shelve(ctx, r)
		u.bootable(r)
	}
	return r, err
}

// timedToNow adds the time since a record was made to that of its publish.
func timedToNow(r store.Record) store.Record {
	if r.Publishing > 0 {
		r.Publishing += max(0, time.Since(r.Published))
	}
	return r
}

// prepareBoot returns once the origins could serve all of the image.
func (u *Upload) prepareBoot(r store.Record) error {
	if u.early == nil {
		return u.deliver(r, originapi.Whole)
	} else if err := u.early.completeIndex(); err != nil {
		return err
	}
	return u.ready(r, originapi.Indexed)
}

// makeSafe takes the decision that made the image bootable, if that was this upload's.
func (u *Upload) makeSafe(ctx context.Context, r store.Record, since uint64) (store.Record, error) {
	if u.early != nil {
		<-u.early.drained
		if err := u.deliver(r, originapi.Whole); err != nil {
			return r, err
		}
		u.shelve(ctx, r)
	}
	if err := u.ready(r, originapi.Sound); err != nil {
		return r, err
	}
	return u.bindSafe(ctx, r, since)
}

// deliver ends the sending of pieces, and has the origins check the result.
func (u *Upload) deliver(r store.Record, extent originapi.Extent) error {
	if err := u.complete(); err != nil {
		return err
	}
	return u.ready(r, extent)
}

// ready fails unless each origin that the upload needs has the image to an extent.
func (u *Upload) ready(r store.Record, extent originapi.Extent) error {
	_, err := askAll(u.transfer, func(l originapi.Lease) ([]struct{}, error) { return nil, l.Ready(u.ctx, r, extent) })
	if errors.Is(err, store.ErrIncomplete) {
		return retry.Later(err)
	}
	return err
}

func (u *Upload) shelve(ctx context.Context, r store.Record) {
	if err := u.remaining().Shelve(ctx, r); err != nil && !errors.Is(err, store.ErrRemoved) {
		slog.Warn("the image is published, and an origin that has all of its pieces has yet to record that", "err", err)
	}
}

// Bind is Finish's last entry alone. For an image that is finished, it moves the tags that have been planned since.
func (u *Upload) Bind(ctx context.Context, r store.Record) (store.Record, error) {
	return u.bindSafe(ctx, r, 0)
}

func (u *Upload) bindSafe(ctx context.Context, r store.Record, since uint64) (store.Record, error) {
	outcome, err := u.remaining().Bind(ctx, u.id, catalog.Binding{Record: r, Tags: u.tags, Since: since})
	u.tagged = outcome.Tagged
	return outcome.Image, err
}

// An unsafeError ends a publish between its stages. The origins may yet finish it, and move its tags.
type unsafeError struct {
	name  string
	cause error
}

func betweenStages(name string, err error) error {
	if err == nil {
		return nil
	}
	return retry.Later(unsafeError{name, err})
}

func (e unsafeError) Unwrap() []error { return []error{originapi.ErrUnknown, e.cause} }

func (e unsafeError) Error() string {
	if errors.Is(e.cause, store.ErrRemoved) {
		// Another publish of the same image may have made it safe, and moved its tags, before the removal.
		return e.name + " was bootable, but has been removed before this publish could finish"
	}
	return fmt.Sprintf("%s has its name but is not known to be safe, and the same command finishes publishing it: %v", e.name, e.cause)
}

// AfterRepeat is the outcome of a publish that failed once and was repeated. No second failure takes back a name that the first try bound.
func AfterRepeat(first, second error) error {
	if unsafe, bound := errors.AsType[unsafeError](first); bound {
		return betweenStages(unsafe.name, second)
	}
	return second
}
