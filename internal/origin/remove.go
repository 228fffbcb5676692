package origin

import (
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/farm"
	"swarmboot/internal/retry"
	"swarmboot/internal/store"
)

// concurrentRemovals lets syncs overlap, for an empty origin that learns of every name ever removed.
const concurrentRemovals = 32

func (o *Origin) removeNames(_ *http.Request, names []string) (done struct{}, err error) {
	for _, name := range names {
		if err := store.CheckName(name); err != nil {
			return done, refused("%w", err)
		}
	}
	return done, o.remove(names, true)
}

// remove writes tombstones. With again, it also syncs those that exist, which a failed try may have left.
func (o *Origin) remove(names []string, again bool) error {
	removed, err := o.store.Removed()
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, exists := slices.BinarySearch(removed, name)
		return exists && !again
	})
	if len(names) == 0 {
		return nil
	}
	o.collecting.Lock()
	defer o.collecting.Unlock()
	defer o.announce()
	group, ctx := errgroup.WithContext(o.ctx)
	group.SetLimit(concurrentRemovals)
	for _, name := range names {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return retry.Later(err)
			}
			if err := o.store.Remove(name); err != nil {
				return err
			}
			o.log.Info("removed", "image", name)
			return nil
		})
	}
	return group.Wait()
}

// forget drops a dead host with its holds, or a dead origin.
func (o *Origin) forget(r *http.Request, addr string) (was farm.Forgotten, err error) {
	if o.roster.Up(addr) {
		return was, refused("host %s is up, and only a host that is down can be forgotten", addr)
	}
	if was.Host, err = o.holds.Forget(addr); err != nil {
		return was, err
	}
	remembered, err := o.memories.Forget(addr)
	if err != nil {
		return was, err
	}
	was.Host = o.roster.Forget(addr) || remembered || was.Host
	was.Host = o.watcher.Forget(addr) || was.Host
	was.Origin, err = o.peers.Forget(r.Context(), addr)
	return was, err
}
