package offline

import (
	"context"
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// catchUpTimeout is how long a member gets to save what the farm has confirmed. It asks the others for revocations once a second.
const catchUpTimeout = 5 * time.Second

// AskFarm gets the present moment from the members at some addresses.
type AskFarm func(ctx context.Context, members []string) (originapi.Moment, error)

// awaitMoment returns what the farm has confirmed, and gives the store a while to get that.
// A lone origin confirms only what it has saved, so nobody is asked about its store.
func (f Folder) awaitMoment(ctx context.Context, ask AskFarm) (moment originapi.Moment, _ error) {
	s, _ := f.read() // the check of the copy meets the same failure
	if ask == nil || s.members <= 1 {
		return moment, nil
	}
	moment, err := ask(ctx, s.addrs)
	if err != nil {
		return moment, fmt.Errorf("it may lack changes, since the farm has not confirmed it (%s). %s", err.Error(), staleCure)
	}
	if !store.Claimed(f.FS, f.Dir) { // It may lack nothing yet, but a nightly job must not stay green until it does.
		return moment, errors.New("no origin runs on the store, so it gets none of the farm's changes. " + staleCure)
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for waiting := true; waiting; {
		waiting = f.checkReached(moment) != nil && retry.Sleep(ctx, verdictPause)
	}
	return moment, nil
}

const staleCure = "Back up an origin that runs and reaches a majority, or add --unconfirmed to copy this store as it is"

// checkReached fails unless a farm that is restored from the folder has all the changes and revocations of a moment.
func (f Folder) checkReached(moment originapi.Moment) error {
	s, _ := f.read() // what cannot be read is lacking
	s.settle()
	for _, receipt := range moment.Receipts {
		if receipt.Farm != "" && (s.Farm() == "" || s.Farm().Excludes(receipt.Farm) || s.Lacks(receipt)) {
			return errors.New("it lacks changes that the farm has confirmed. " + staleCure)
		}
	}
	revoked, _ := f.revocations()
	if missed := lacking(revoked, moment.Revocations); len(missed) > 0 {
		return fmt.Errorf("it lacks the revocation of %s. %s", missed[0].Name, staleCure)
	}
	return nil
}
