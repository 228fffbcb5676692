package origin

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// rollPatience is how long a host has to answer a roll call, and to save the latest removals.
const rollPatience = 3 * time.Second

// roll is a visit's part in roll calls, which are numbered.
type roll struct {
	due      chan uint64 // has room for one
	answered atomic.Uint64
}

// passOn sends a host the roll calls that are due, until ctx ends.
func (r *roll) passOn(ctx context.Context, send func(line []byte) error) {
	for {
		select {
		case number := <-r.due:
			line, _ := json.Marshal(originapi.Update{Roll: number}) // it has only a number
			if send(append(line, '\n')) != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// callRoll returns the IDs of the hosts that are checked in, and of those that have said what they use since it began. A host that is
// cut off stays checked in for some seconds, and may attach images from memory meanwhile. It also waits until settled holds for them.
func (all *visits) callRoll(ctx context.Context, settled func(ids []string) bool) (up, heard []string) {
	all.calling.Lock()
	defer all.calling.Unlock()
	all.calls++
	all.mu.Lock()
	called := slices.Collect(maps.Keys(all.open))
	all.mu.Unlock()
	for _, v := range called {
		select {
		case <-v.roll.due:
		default:
		}
		v.roll.due <- all.calls
		up = append(up, v.Caller.ID)
	}
	ctx, cancel := context.WithTimeout(ctx, rollPatience)
	defer cancel()
	silent := func(v *visit) bool { return v.roll.answered.Load() < all.calls }
	for (slices.ContainsFunc(called, silent) || !settled(up)) && ctx.Err() == nil {
		retry.Sleep(ctx, 5*time.Millisecond)
	}
	for _, v := range slices.DeleteFunc(called, silent) {
		heard = append(heard, v.Caller.ID)
	}
	return up, heard
}
