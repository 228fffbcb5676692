package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/tasks"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/refcount"
	"swarmboot/internal/platform/retry"
)

// maxWatches bounds the images that a host waits for at once. Each takes a stream of its connection to every origin.
const maxWatches = 256

// diskImages implements disks.Images.
type diskImages struct {
	resolver *resolver
	drain    *drainSwitch
	tasks    *tasks.Group

	standalone bool

	mu      sync.Mutex // guards watches
	watches refcount.Map[catalog.Ref, watch]
}

// watch is one long poll of the origins, which all the attaches that wait for an image share.
type watch struct {
	absent chan struct{} // closed once an origin has said that the image is not there yet
	done   chan struct{} // closed once a lookup is worth making
	stop   context.CancelFunc
}

func (d *diskImages) Resolve(ctx context.Context, ref catalog.Ref, a nodeapi.Attach) (originclient.Image, error) {
	image, err := d.resolver.resolveToAttach(ctx, ref, a)
	if err != nil {
		return image, err
	} else if err := d.hold(ctx, image); err != nil {
		d.Release(image)
		return originclient.Image{}, err
	}
	return image, nil
}

// hold keeps an image from gc until a standalone node stops. A host's statements do that for its images.
func (d *diskImages) hold(ctx context.Context, image originclient.Image) error {
	if !d.standalone {
		return nil
	}
	release, err := d.resolver.origins.HoldResolved(ctx, image)
	if err == nil {
		d.tasks.Go(func() {
			<-d.tasks.Context().Done()
			release()
		})
	}
	return err
}

func (d *diskImages) Release(image originclient.Image) { d.resolver.origins.Release(image) }

func (d *diskImages) Plan(digest piece.Name) piece.Ref { return d.resolver.plan(digest) }

func (d *diskImages) Freed(ctx context.Context, name string, digest piece.Name) bool {
	_, err := d.resolver.identity.Recall(name)
	return errors.Is(err, originapi.ErrRemoved) && d.resolver.origins.Gone(ctx, digest)
}

func (d *diskImages) Await(ctx context.Context, ref catalog.Ref, text string, a nodeapi.Attach, onAbsent func()) error {
	if d.resolver.hasUsed(ref.Name) || mayBeStale(ref, a) && d.resolver.recalls(ref) {
		return nil
	}
	limit := a.Wait()
	watch, unwatch, err := d.watch(ref)
	if err != nil {
		return err
	}
	defer unwatch()
	// However short the wait, the origins get as long to answer as they would without it.
	timeUp, absent := time.After(limit), watch.absent
	giveUp := time.After(max(limit, d.resolver.timeout))
	failure := fmt.Errorf("the wait for image %s is over, and no origin has answered", text)
	for {
		select {
		case <-watch.done:
			return nil
		case <-d.drain.begun(): // the attach is refused now, so that the job can go to another host
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-absent:
			d.resolver.log.Info("waiting for an image", "image", text, "at_most", limit.Round(time.Second))
			onAbsent()
			absent, giveUp = nil, timeUp
			failure = nodeapi.NoImage.Errorf("the wait is over, and image %s is not bootable yet", text)
		case <-giveUp:
			return retry.Later(failure)
		}
	}
}

func (d *diskImages) watch(ref catalog.Ref) (_ watch, unwatch func(), _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.watches[ref] == nil && len(d.watches) >= maxWatches {
		return watch{}, nil, retry.Later(fmt.Errorf("this host already waits for %d images, which is the most that it can", maxWatches))
	}
	w := d.watches.Take(ref, func() watch {
		ctx, stop := context.WithCancel(d.tasks.Context())
		w := watch{make(chan struct{}), make(chan struct{}), stop}
		d.tasks.Go(func() {
			d.resolver.origins.Await(ctx, ref, sync.OnceFunc(func() { close(w.absent) }))
			close(w.done)
		})
		return w
	})
	return w, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.watches.Drop(ref) {
			w.stop()
		}
	}, nil
}
