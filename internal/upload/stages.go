package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
)

// Finish returns once the image is safe: its name is bound, and each origin of the upload has written or read every piece, and
// has recorded that. If it fails after it may have bound the name, it does so with originapi.ErrUnknown. The origins set the time
// and the order, and the parent if r has none.
func (u *Upload) Finish(ctx context.Context, r store.Record) (store.Record, error) {
	if err := u.prepare(r); err != nil {
		return r, err
	}
	first, err := u.remaining().Bind(ctx, u.id, u.firstBinding(timedToNow(r)))
	if err != nil {
		return r, err
	}
	u.since = first.Decision
	if first.Image.Seq <= u.meeting.Seq { // A repeat overtakes only what the log had when it began.
		u.since = u.meeting.Decided + 1
	}
	if r.Commit { // Its writes are shared now, so it must not fail for an origin that has the pieces and will catch up.
		u.settleForOne()
	}
	r, err = u.conclude(ctx, first.Image)
	return r, betweenStages(first.Image.Name, err)
}

// firstBinding moves no tag, since no origin has recorded the image yet.
func (u *Upload) firstBinding(r store.Record) catalog.Binding {
	b := catalog.Binding{Record: r, Base: u.base, Later: u.tags, Warm: u.warms}
	if u.staged {
		b.Rereaders = cmp.Or(u.least, u.remaining().Copies())
	}
	if u.staged && !u.warms { // a log that has yet to leave the rules of 0.5.0 keeps only this form
		b.Tags, b.Later = u.tags, nil
	}
	return b
}

// conclude takes the steps that follow the first binding.
func (u *Upload) conclude(ctx context.Context, r store.Record) (store.Record, error) {
	if u.lending {
		u.bootable(r)
		if err := u.deliver(r, originapi.Whole); err != nil {
			return r, err
		}
	}
	if err := u.shelve(ctx, r); err != nil {
		return r, err
	} else if !u.lending {
		u.bootable(r)
	}
	if u.staged {
		if err := u.ready(r, originapi.Sound); err != nil {
			return r, err
		}
	}
	switch {
	case len(u.tags) > 0 && !u.warms:
		return u.Bind(ctx, r)
	case u.staged:
		return u.bindSafe(ctx, r, nil)
	default:
		return r, nil
	}
}

// timedToNow adds the time since a record was made to that of its publish.
func timedToNow(r store.Record) store.Record {
	if r.Publishing > 0 {
		r.Publishing += max(0, time.Since(r.Published))
	}
	return r
}

// prepare returns once the image may have its name: the origins could serve all of it or, in one stage, each has read it.
func (u *Upload) prepare(r store.Record) error {
	if !u.staged {
		return u.deliver(r, originapi.Sound)
	}
	if u.early != nil {
		if err := u.early.completeIndex(); err != nil {
			return err
		}
		u.lending = u.baseCheck.Wait() == nil // the spool lacks what the image takes over from a base
	}
	if u.lending {
		return u.ready(r, originapi.Indexed)
	} else if err := u.finishSending(); err != nil {
		return err
	}
	awaitRereading := u.dealRereading(r)
	if err := u.ready(r, originapi.Whole); err != nil {
		return err
	}
	err := awaitRereading()
	if len(u.remaining().Origins()) < len(u.origins) { // Any verdict may rest on what a dropped origin has read.
		return u.ready(r, originapi.Sound)
	}
	return err
}

// dealRereading has the origins share the rereading. await returns once one of them knows that each piece has a sound copy on
// some origin, from which the others can mend theirs.
func (u *Upload) dealRereading(r store.Record) (await func() error) {
	origins := u.remaining().Origins()
	verdicts := make(chan error, len(origins))
	for _, origin := range origins {
		u.background.Go(func() { verdicts <- u.lease(origin).ReadyDealt(u.dealWith(u.ctx, origin), r) })
	}
	return func() (failures error) {
		for range origins {
			err := <-verdicts
			if err == nil {
				return nil
			}
			failures = errors.Join(failures, err)
		}
		return cmp.Or(context.Cause(u.ctx), repairable(failures))
	}
}

// deliver ends the sending of pieces, and has the origins check the result.
func (u *Upload) deliver(r store.Record, extent originapi.Extent) error {
	if err := u.finishSending(); err != nil {
		return err
	}
	return u.ready(r, extent)
}

// finishSending returns once the origins hold every piece durably.
func (u *Upload) finishSending() error {
	if u.early != nil {
		<-u.early.drained
	}
	return u.complete()
}

// ready fails unless each origin that the upload needs has the image to an extent.
func (u *Upload) ready(r store.Record, extent originapi.Extent) error {
	_, err := askAll(u.transfer, func(l originclient.Upload) ([]struct{}, error) { return nil, l.Ready(u.ctx, r, extent) })
	return repairable(err)
}

// repairable marks a lack of pieces as worth a repeat, which brings them.
func repairable(err error) error {
	if errors.Is(err, store.ErrIncomplete) {
		return retry.Later(err)
	}
	return err
}

// shelve fails unless each origin that the upload needs has recorded the image. Any other offers it only while the lease lasts.
func (u *Upload) shelve(ctx context.Context, r store.Record) error {
	_, err := originclient.AtOnce(u.remaining().Origins(), func(origin string) (none struct{}, _ error) {
		err := u.lease(origin).Shelve(u.dealWith(ctx, origin), r)
		if err == nil || u.drop(origin, err) {
			return none, nil
		}
		return none, err
	})
	return err
}

// Bind is the last entry alone, which moves the tags. Finish leaves it to the caller if hosts are to be warmed first.
func (u *Upload) Bind(ctx context.Context, r store.Record) (store.Record, error) {
	return u.bindSafe(ctx, r, u.tags)
}

func (u *Upload) bindSafe(ctx context.Context, r store.Record, tags []string) (store.Record, error) {
	outcome, err := u.remaining().Bind(ctx, u.id, catalog.Binding{Record: r, Tags: tags, Since: u.since})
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
