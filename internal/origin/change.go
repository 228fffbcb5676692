package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// errOldCommand refuses a request that lacks what every command has sent since 0.6.0. The releases before and after that have one
// originapi.Version, so nothing else tells them apart.
var errOldCommand = serve.Refused("this command is older than 0.6.0, and skips a check that the farm needs: upgrade it")

func (o *Origin) identify(_ *http.Request, purpose originapi.Purpose) (originapi.Identity, error) {
	if purpose.Freeing {
		o.farm.freeingUntil.Store(new(time.Now().Add(freeingTime)))
	}
	status, backup := o.farm.Status(), o.farm.Restored()
	return originapi.Identity{Run: o.farm.run, Self: status.Self, Waking: !status.Awake, Farm: o.catalog.Farm(), Witness: o.witness,
		Origins: o.catalog.Summary().Origins, ShutOut: o.revokedMemberKeys(), Restored: backup.Taken, Emptied: backup.Emptied}, nil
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
	if host := o.fleet.OfLargerFarm(summary.Origins); summary.Farm == "" && host != "" {
		return summary, retry.Later(fmt.Errorf("its store is new, but host %s is of a farm with more origins: "+
			"give it every origin's address in --peers or, for a new farm, restart the nodes with only these in --origins", host))
	}
	return summary, nil
}

// change puts an operator's command in the log. An error means that this request has not done so, unless it is originapi.ErrUnknown.
func (o *Origin) change(r *http.Request, asked catalog.Command) (catalog.Outcome, error) {
	ctx := r.Context()
	command, err := permit(serve.CallerOf(ctx).Holder, asked)
	if err != nil {
		return catalog.Outcome{}, serve.Refused("%w", err)
	} else if err := o.teams().CheckCommand(serve.CallerOf(ctx).Holder, command); err != nil {
		return catalog.Outcome{}, err
	} else if outcome, decided := o.catalog.Decided(command.ID); decided {
		outcome.Image = o.catalog.WithProvenance(outcome.Image)
		return outcome, nil
	}
	var release func()
	switch {
	case command.Bind != nil:
		release, err = o.uploads.PrepareBinding(r, command.Bind)
	case command.Tag != nil:
		release, err = o.prepareTagging(ctx, *command.Tag)
	case command.Remove != nil:
		o.prepareRemoval(ctx, command.Remove)
	case command.Retire != nil && command.Retire.Now.IsZero(): // it would remove the images that clients read
		err = errOldCommand
	case command.Sweep != nil: // A client may have taken its hold again since the roll.
		command.Sweep.Reading = append(command.Sweep.Reading, originapi.Reading(o.holds.readers(), command.Sweep.Grace)...)
	case command.Pardon: // A host may bring back the revocation of the caller's key, which ends the request.
		o.awaitHosts(ctx)
		err = ctx.Err()
	}
	if err != nil {
		return catalog.Outcome{}, err
	} else if release != nil {
		defer release()
	}
	command.By = serve.AuthorOf(ctx)
	outcome, err := o.propose(context.WithoutCancel(ctx), command) // the locks are held until the outcome is known
	outcome.Image = o.catalog.WithProvenance(outcome.Image)
	return outcome, err
}

// permit returns the part of a command that an operator may give, if the key allows it.
func permit(key keys.Holder, c catalog.Command) (catalog.Command, error) {
	command := catalog.Command{ID: c.ID, Began: c.Began, At: time.Now().UTC()}
	switch {
	case c.ID == "" && c.Sweep == nil && c.ForgetHosts == nil || serve.CheckLabel(c.ID) != nil:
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
		return command, cmp.Or(err, record.Check())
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

// prepareTagging fails unless hosts could boot the image from this origin.
func (o *Origin) prepareTagging(ctx context.Context, t catalog.Tagging) (release func(), err error) {
	o.shelf.Notice(ctx, t.Image.Name)
	o.awaitFirstCount()
	if err := o.confirm(ctx); err != nil {
		return nil, err
	}
	if image, err := o.catalog.Target(t); err == nil && (!o.offers(image) || !o.replica.Whole(image.Digest)) {
		return nil, fmt.Errorf("image %s is %w: wait for its copy, or repeat its publish", image.Name, store.ErrIncomplete)
	}
	return o.shelf.Claim(ctx, []string{t.Tag})
}

func (o *Origin) prepareRemoval(ctx context.Context, removal *catalog.Removal) {
	removal.Unreadable = nil
	for _, name := range removal.Names {
		o.shelf.Notice(ctx, name)
		if _, unknown := o.catalog.Image(name); !errors.Is(unknown, store.ErrNotFound) {
			continue
		} else if _, err := o.store.Image(name); errors.Is(err, store.ErrDamaged) {
			removal.Unreadable = append(removal.Unreadable, name)
		}
	}
}
