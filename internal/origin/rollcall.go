package origin

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// rollPatience is how long a host has to answer a roll call.
const rollPatience = 2 * time.Second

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

// callRoll returns the IDs of the hosts that have said what they use since it began. A host that is cut off
// stays checked in for some seconds, and may attach images from memory meanwhile.
func (all *visits) callRoll(ctx context.Context) []string {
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
	}
	ctx, cancel := context.WithTimeout(ctx, rollPatience)
	defer cancel()
	silent := func(v *visit) bool { return v.AnswersRoll && v.roll.answered.Load() < all.calls }
	for slices.ContainsFunc(called, silent) && ctx.Err() == nil {
		retry.Sleep(ctx, 5*time.Millisecond)
	}
	var heard []string
	for _, v := range slices.DeleteFunc(called, silent) {
		heard = append(heard, v.Caller.ID)
	}
	return heard
}

func (o *Origin) giveRoll(r *http.Request, _ struct{}) ([]string, error) {
	o.awaitHosts(r.Context())
	return o.visits.callRoll(r.Context()), nil
}

// retireUnused is retire, on the latest word of the hosts and the other origins.
func (o *Origin) retireUnused(ctx context.Context, q catalog.Quorum, rule catalog.Retention) (catalog.Retired, error) {
	o.awaitHosts(ctx)
	o.inherit(ctx)
	for _, addr := range o.catalog.Others() { // this origin may be too full to hold the newest
		if client, err := o.peers.client(addr); err == nil {
			stock, _ := client.Stock(ctx) // the meeting reports an origin that fails
			rule.Elsewhere = append(rule.Elsewhere, stock.Images...)
		}
	}
	rule.Heard = o.callFarmRoll(ctx)
	return o.retire(ctx, q, rule)
}

// callFarmRoll is callRoll on every origin. The next meeting brings what the hosts told the others.
func (o *Origin) callFarmRoll(ctx context.Context) []string {
	others := o.catalog.Others()
	heard := make([][]string, len(others))
	var all sync.WaitGroup
	for i, addr := range others {
		all.Go(func() {
			if client, err := o.peers.client(addr); err == nil {
				heard[i], _ = client.CallRoll(ctx) // the meeting reports an origin that fails
			}
		})
	}
	own := o.visits.callRoll(ctx)
	all.Wait()
	return slices.Concat(append(heard, own)...)
}
