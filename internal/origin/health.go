package origin

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/health"
)

// askPeriod is the pause between asking the other origins how they are.
const askPeriod = 2 * time.Second

// condition is what an origin knows of its own health and the others'.
type condition struct {
	disk          health.Disk
	storeBytes    atomic.Int64
	lackingSpared atomic.Int64 // removed images that gc spares, and that it has yet to copy
	wrongKey      health.Lately
	unreadable    health.Lately // a piece
	outOfStep     sync.Map      // by address: the error with which exchanges keep failing
	others        atomic.Pointer[[]dashboard.Origin]
}

// startWatching needs the watcher.
func (o *Origin) startWatching(dir string) {
	disk := &o.condition.disk
	disk.FS, disk.Dir, disk.Check, disk.Log = o.disk, dir, o.tryStore, o.log
	o.condition.others.Store(new([]dashboard.Origin))
	o.rememberHosts(filepath.Join(dir, racksFile))
	o.tasks.Go(func() { disk.Run(o.ctx) })
	o.tasks.Go(func() { o.watcher.Run(o.ctx) })
	o.tasks.Go(func() { o.every(askPeriod, "ask the other origins", o.askOthers) })
}

// tryStore measures the store, lists the images, and reads a piece of the newest.
func (o *Origin) tryStore() error {
	o.condition.storeBytes.Store(o.store.Size())
	images, err := o.store.Images()
	if err == nil && len(images) > 0 {
		newest := slices.MaxFunc(images, store.OldestFirst)
		_, err = o.read(newest.Digest)
		if err != nil {
			if _, gone := o.store.Image(newest.Name); errors.Is(gone, store.ErrRemoved) {
				return nil
			}
		}
	}
	if err != nil {
		return fmt.Errorf("the store cannot be read: %w", err)
	}
	return nil
}

func (o *Origin) askOthers() error {
	addrs := o.catalog.Others()
	others := make([]dashboard.Origin, len(addrs))
	var all sync.WaitGroup
	for i, addr := range addrs {
		all.Go(func() {
			var views map[string]dashboard.View
			client, err := o.peers.client(addr)
			if err == nil {
				views, err = originapi.Watch[dashboard.View](o.ctx, client, originapi.WatchQuery{Brief: true})
			}
			others[i] = views[addr].Origin(addr)
			if err != nil {
				others[i] = dashboard.Origin{Addr: addr, Health: dashboard.Health{Problems: []string{err.Error()}}}
			}
		})
	}
	all.Wait()
	o.condition.others.Store(&others)
	return nil
}

// Others describes the other origins, as of a moment ago.
func (o *Origin) Others() []dashboard.Origin { return *o.condition.others.Load() }

// Images lists the images that are not removed, oldest first.
func (o *Origin) Images() []catalog.Listing { return o.census.correct(o.catalog.Listings()) }

// Health describes this origin's disk, and who is turned away.
func (o *Origin) Health() dashboard.Health {
	free, problem := o.condition.disk.State()
	h := dashboard.Health{Key: o.peers.ring.Trust(), FreeBytes: free, StoreBytes: o.condition.storeBytes.Load(), Lacking: int(o.condition.lackingSpared.Load())}
	for _, err := range []error{problem, o.condition.unreadable.Err(), o.condition.wrongKey.Err(), o.catalog.Refusal(),
		o.catalog.Foreigner(), o.peers.ring.Problem()} {
		if err != nil {
			h.Problems = append(h.Problems, err.Error())
		}
	}
	h.Problems = append(h.Problems, o.unreached()...)
	o.scrubbed.describe(&h)
	return h
}

// unreached describes the origins that this one has met, and then lost. The catalogue's Refusal tells of those never met.
func (o *Origin) unreached() (problems []string) {
	unmet := o.catalog.Unmet()
	for _, addr := range o.catalog.Others() {
		if err, failing := o.condition.outOfStep.Load(addr); failing && !slices.Contains(unmet, addr) {
			problems = append(problems, fmt.Sprintf("changes that need every origin fail, since it cannot keep in step with %s: %v", addr, err))
		}
	}
	return problems
}

// View describes the farm as this origin sees it.
func (o *Origin) View(query originapi.WatchQuery) dashboard.View { return o.watcher.View(query) }

func (o *Origin) giveView(_ *http.Request, query originapi.WatchQuery) (dashboard.View, error) {
	return o.View(query), nil
}

// Ready fails if the disk is unusable, if tags are refused, or if every host that calls has another farm's key.
func (o *Origin) Ready() error {
	_, problem := o.condition.disk.State()
	problem = errors.Join(problem, o.catalog.Refusal())
	if err := o.condition.wrongKey.Err(); err != nil && len(o.visits.up()) == 0 {
		return errors.Join(problem, err)
	}
	return problem
}
