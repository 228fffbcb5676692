package origin

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/chores"
	"swarmboot/internal/origin/offsite"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// copyPatience is how long a backup waits for a new image to arrive from another origin.
const copyPatience = 30 * time.Minute

// newKeeper returns nil unless the origin has a bucket.
func (o *Origin) newKeeper(config offsite.KeeperConfig) *offsite.Keeper {
	if config.Folder == nil {
		return nil
	}
	config.Dir, config.Log, config.State, config.Ready = o.dir, o.log, o.stateToBackUp, o.readyToBackUp
	config.Ask = func(context.Context, []string) (originapi.Moment, error) { // readyToBackUp has just heard from a majority
		return originapi.Moment{Receipts: []catalog.Receipt{o.catalog.Receipt()}, Revocations: o.peers.ring.Revocations()}, nil
	}
	config.Yield = func(ctx context.Context) { o.guests.Yield(ctx, false); o.guests.YieldLink(ctx) }
	return offsite.NewKeeper(config)
}

func (o *Origin) startKeeper() {
	if o.keeper != nil {
		o.tasks.Go(func() { o.keeper.Run(o.ctx) })
		o.tasks.GoEvery(chores.LookPeriod, "time the backup's lag", func() error { o.keeper.Lag(); return nil })
	}
}

func (o *Origin) stateToBackUp() offsite.State {
	lacking, _ := o.catalog.Lacking()
	newest, _ := o.store.Newest()
	state := offsite.State{Change: o.catalog.Receipt(), Newest: newest.Name, Lacking: len(lacking)}
	o.keyBook.mu.Lock()
	defer o.keyBook.mu.Unlock()
	state.Revocations = len(o.keyBook.saved)
	return state
}

// readyToBackUp also fails until a restore has been accepted, since a restored store would hide any later backup.
func (o *Origin) readyToBackUp(ctx context.Context) error {
	if err := cmp.Or(o.confirm(ctx), o.checkHistory(nil)); err != nil {
		return retry.Later(err)
	}
	lacking, _ := o.catalog.Lacking()
	for _, record := range lacking { // A backup that is not whole costs more, but after a while it is better than none.
		if !o.catalog.MayBeUploading(record.Name) && time.Since(record.Published) < copyPatience {
			return retry.Later(fmt.Errorf("the origin has yet to copy %s from another", record.Name))
		}
	}
	return nil
}

// BackupLag is for how long the origin's bucket has lacked a change, if it has one.
func (o *Origin) BackupLag() (lag time.Duration, keepsBackup bool) {
	if o.keeper == nil {
		return 0, false
	}
	return o.keeper.Lag(), true
}

func (o *Origin) backupProblem() error {
	if o.keeper == nil {
		return nil
	}
	return o.keeper.Problem()
}
