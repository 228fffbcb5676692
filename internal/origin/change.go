package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// returnTime is how long after the start the hosts that were trying to check in have done so.
const returnTime = 1500 * time.Millisecond

// awaitHosts lets the hosts show what a store from a backup lacks.
func (o *Origin) awaitHosts(ctx context.Context) { retry.SleepUntil(ctx, o.started.Add(returnTime)) }

func (o *Origin) identify(_ *http.Request, purpose originapi.Purpose) (originapi.Identity, error) {
	if purpose.Freeing {
		o.farm.freeingUntil.Store(new(time.Now().Add(freeingTime)))
	}
	status := o.farm.Status()
	return originapi.Identity{Run: o.farm.run, Self: status.Self, Waking: !status.Awake, Farm: o.catalog.Farm(), Witness: o.witness,
		Origins: o.catalog.Summary().Origins, ShutOut: o.revokedMemberKeys(), Restored: o.farm.Restored()}, nil
}

// meet fails unless the farm can make a change now.
func (o *Origin) meet(r *http.Request, occasion originapi.Occasion) (catalog.Summary, error) {
	ctx, cancel := context.WithTimeout(r.Context(), proposeTimeout)
	defer cancel()
	if err := o.confirm(ctx); err != nil {
		return catalog.Summary{}, err
	}
	// Other members have repaired this one's log. If it is alone, or all were rolled back, only the hosts know.
	if len(o.catalog.Summary().Members) == 1 || o.catalog.KnowsHosts() && !occasion.Preliminary {
		o.awaitHosts(ctx)
	}
	if err := o.report(ctx); err != nil {
		return catalog.Summary{}, err
	}
	summary := o.catalog.Summary()
	if host := o.visits.ofLargerFarm(summary.Origins); summary.Farm == "" && host != "" {
		return summary, retry.Later(fmt.Errorf("its store is new, but host %s is of a farm with more origins: "+
			"give it every origin's address in --peers or, for a new farm, restart the nodes with only these in --origins", host))
	}
	return summary, nil
}

// change puts an operator's command in the log. An error means that this request has not done so, unless it is originapi.ErrUnknown.
func (o *Origin) change(r *http.Request, asked catalog.Command) (catalog.Outcome, error) {
	ctx := r.Context()
	command, err := permit(callerOf(ctx).Holder, asked)
	if err != nil {
		return catalog.Outcome{}, refused("%w", err)
	} else if outcome, decided := o.catalog.Decided(command.ID); decided {
		outcome.Image = o.catalog.WithProvenance(outcome.Image)
		return outcome, nil
	}
	var release func()
	switch {
	case command.Bind != nil:
		release, err = o.prepareBinding(r, command.Bind)
	case command.Tag != nil:
		release, err = o.prepareTagging(ctx, *command.Tag)
	case command.Remove != nil:
		o.prepareRemoval(ctx, command.Remove)
	case command.Pardon: // A host may bring back the revocation of the caller's key, which ends the request.
		o.awaitHosts(ctx)
		err = ctx.Err()
	}
	if err != nil {
		return catalog.Outcome{}, err
	} else if release != nil {
		defer release()
	}
	command.By = authorOf(ctx)
	outcome, err := o.propose(context.WithoutCancel(ctx), command) // the locks are held until the outcome is known
	outcome.Image = o.catalog.WithProvenance(outcome.Image)
	return outcome, err
}

// permit returns the part of a command that an operator may give, if the key allows it.
func permit(key keys.Holder, c catalog.Command) (catalog.Command, error) {
	command := catalog.Command{ID: c.ID, Began: c.Began, At: time.Now().UTC()}
	switch {
	case c.ID == "" && c.Sweep == nil && c.ForgetHosts == nil || CheckLabel(c.ID) != nil:
		return command, errors.New("the command needs a short ID")
	case c.Bind != nil:
		command.Bind = &catalog.Binding{Record: c.Bind.Record, Tags: c.Bind.Tags, Later: c.Bind.Later, Warm: c.Bind.Warm,
			Rereaders: max(c.Bind.Rereaders, 0), Since: c.Bind.Since}
		if store.CheckName(c.Bind.Base) == nil {
			command.Bind.Base = c.Bind.Base
		}
		record := &command.Bind.Record
		command.Bind.Dated = record.Published
		record.Published, record.Publisher, record.Unfinished = command.At, key.String(), false
		if key.Role == keys.Contributor {
			record.Commit = true // or it could push the releases out of --keep-last
			if len(c.Bind.Tags)+len(c.Bind.Later) > 0 {
				return command, errors.New("a contributor's key may not move a tag")
			}
		}
		var err error
		record.Provenance, err = record.Checked()
		return command, cmp.Or(err, record.Check(), key.MayAdd(record.Name))
	case key.Role == keys.Contributor:
		return command, errors.New("a contributor's key may only add images")
	}
	command.Tag, command.Remove, command.Retire, command.Pardon = c.Tag, c.Remove, c.Retire, c.Pardon
	command.Sweep, command.ForgetHosts, command.Answered = c.Sweep, c.ForgetHosts, c.Answered
	if c.Remove != nil {
		for _, name := range c.Remove.Names {
			if err := store.CheckName(name); err != nil {
				return command, err
			}
		}
	}
	return command, nil
}

// prepareBinding checks that the store has the image whole, keeps gc from it, and chooses its parent.
func (o *Origin) prepareBinding(r *http.Request, b *catalog.Binding) (release func(), err error) {
	ctx, record := r.Context(), &b.Record
	unpin, pinErr := o.store.Pin(ctx) // the publisher's lease ends if it dies, and the name may still be bound
	if pinErr != nil {
		unpin = func() {}
	}
	unclaim, err := o.claim(ctx, slices.Concat([]string{record.Name}, b.Tags, b.Later))
	if err != nil {
		unpin()
		return nil, err
	}
	if bound, unbound := o.catalog.Image(record.Name); errors.Is(unbound, store.ErrNotFound) {
		err = o.checkUnbound(r, b)
	} else if unbound == nil && bound.Digest == record.Digest {
		err = o.checkBound(r, b, bound)
	}
	if err != nil {
		unclaim()
		unpin()
		return nil, err
	}
	return func() { unclaim(); unpin() }, nil
}

// checkReadied fails unless the request's lease has passed the check that the binding's stage needs.
func (o *Origin) checkReadied(r *http.Request, b *catalog.Binding) error {
	lease, err := o.leases.of(r)
	if err != nil {
		return err
	}
	switch extent := lease.extent(b.Record.Digest); {
	case extent == "":
		return refused("image %s has not been uploaded", b.Record.Name)
	case extent != originapi.Sound && b.Rereaders == 0:
		return refused("image %s has not been reread", b.Record.Name)
	default:
		b.Uploaded = extent != originapi.Indexed
		return nil
	}
}

// checkBound prepares a further entry for a name. One that may make the image safe, or move a tag to it, needs it recorded here.
func (o *Origin) checkBound(r *http.Request, b *catalog.Binding, bound store.Record) error {
	held := o.catalog.Holds(bound.Name)
	if !held || o.catalog.Pending(bound.Name) != nil {
		if err := o.checkReadied(r, b); err != nil {
			return err
		}
	}
	b.Promised = o.catalog.Due(bound.Name, false)
	if !held && b.Rereaders == 0 {
		return retry.Later(o.shelve(bound))
	}
	return nil
}

func (o *Origin) checkUnbound(r *http.Request, b *catalog.Binding) (err error) {
	if err := o.checkReadied(r, b); err != nil {
		return err
	}
	record := &b.Record
	if _, err := o.store.Image(record.Name); errors.Is(err, store.ErrDamaged) {
		return fmt.Errorf("what %s stands for is unknown, so remove the name, or restore its record: %w", record.Name, err)
	}
	return o.chooseParent(r.Context(), record)
}

// prepareTagging fails unless hosts could boot the image from this origin.
func (o *Origin) prepareTagging(ctx context.Context, t catalog.Tagging) (release func(), err error) {
	o.notice(ctx, t.Image.Name)
	o.awaitFirstCount()
	if err := o.confirm(ctx); err != nil {
		return nil, err
	}
	if image, err := o.catalog.Target(t); err == nil && (!o.offers(image) || !o.census.whole(image.Digest)) {
		return nil, fmt.Errorf("image %s is %w: wait for its copy, or repeat its publish", image.Name, store.ErrIncomplete)
	}
	return o.claim(ctx, []string{t.Tag})
}

func (o *Origin) prepareRemoval(ctx context.Context, removal *catalog.Removal) {
	removal.Unreadable = nil
	for _, name := range removal.Names {
		o.notice(ctx, name)
		if _, unknown := o.catalog.Image(name); !errors.Is(unknown, store.ErrNotFound) {
			continue
		} else if _, err := o.store.Image(name); errors.Is(err, store.ErrDamaged) {
			removal.Unreadable = append(removal.Unreadable, name)
		}
	}
}

// claim takes in what `publish --store` has made of some words, and keeps it waiting until release.
// A disk that cannot be locked cannot be published into either.
func (o *Origin) claim(ctx context.Context, words []string) (release func(), _ error) {
	release, err := o.store.ShareNames(ctx)
	if err != nil {
		release = func() {}
	}
	for _, word := range words {
		if _, unlogged := o.notice(ctx, word); unlogged {
			release()
			return nil, retry.Later(fmt.Errorf("%s has been published into the store, and the log has yet to take it", word))
		}
	}
	return release, nil
}
