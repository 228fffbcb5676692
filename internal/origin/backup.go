package origin

import (
	"context"
	"net/http"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/serve"
)

// giveMoment tells a backup which change its copy must have.
func (o *Origin) giveMoment(r *http.Request, _ struct{}) (catalog.Receipt, error) {
	if err := o.confirm(r.Context()); err != nil {
		return catalog.Receipt{}, err
	}
	return o.catalog.Receipt(), o.checkHistory(nil)
}

// checkRestored fails while the farm has only a backup's log. That holds for a whole farm only once this member has woken.
func (o *Origin) checkRestored() error {
	backup := o.farm.Restored()
	return catalog.CheckRestored(backup.Taken, backup.Emptied)
}

func (o *Origin) restoreProblem() error {
	if !o.farm.Status().Awake {
		return nil
	}
	return o.checkRestored()
}

// admitAfterRestore refuses what the catalogue refuses while history is lost, and the forgetting of hosts, since the caller's key
// may have been revoked. A member with no log may be about to get a backup's.
func (o *Origin) admitAfterRestore(ctx context.Context, command catalog.Command) error {
	if command.Pardon {
		return o.permitPardon(ctx)
	} else if command.ID == "" && command.Sweep == nil && command.ForgetHosts == nil || o.farm.Status().HasLog && o.checkRestored() == nil {
		return nil
	} else if err := o.confirm(ctx); err != nil {
		return err
	}
	return o.checkRestored()
}

// permitPardon lets only the farm's own key end a restore from a backup, since any other may have been revoked after it was taken.
func (o *Origin) permitPardon(ctx context.Context) error {
	if serve.CallerOf(ctx).IsFarm() {
		return nil
	} else if err := o.confirm(ctx); err != nil || o.checkRestored() == nil {
		return err
	}
	return serve.Refused("%w", catalog.ErrNeedsFarmKey)
}
