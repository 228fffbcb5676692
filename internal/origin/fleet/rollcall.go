package fleet

import (
	"context"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// rollTimeout is how long a host has to answer a roll call, and to save the latest removals.
const rollTimeout = 3 * time.Second

// CallRoll returns the IDs of the hosts that are checked in, and of those that have said what they use since it began. A host that is
// cut off stays checked in for some seconds, and may attach images from memory meanwhile. It also waits until they have saved the latest removals.
func (f *Fleet) CallRoll(ctx context.Context) (up, heard []string) {
	ctx, cancel := context.WithTimeout(ctx, rollTimeout)
	defer cancel()
	for v, reply := range f.visits.askAll(ctx, originapi.Ask{}) {
		up = append(up, v.Caller.ID)
		if reply != nil {
			heard = append(heard, v.Caller.ID)
		}
	}
	for !f.config.Catalog.Heeding(up) && retry.Sleep(ctx, 5*time.Millisecond) {
		continue
	}
	return up, heard
}
