package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/refcount"
	"swarmboot/internal/platform/retry"
)

// maxWatches bounds the images that a host waits for at once. Each takes a stream of its connection to every origin.
const maxWatches = 256

// watches has one long poll of the origins for each image that attaches wait for, however many they are.
type watches struct {
	mu    sync.Mutex
	byRef refcount.Map[catalog.Ref, watch]
}

type watch struct {
	absent chan struct{} // closed once an origin has said that the image is not there yet
	done   chan struct{} // closed once a lookup is worth making
	stop   context.CancelFunc
}

// awaitImages waits for the images of an attach to become bootable. It holds no claim on the VM, so it delays no other command.
// It decides nothing but that the time is up: the attach that follows looks each image up as any other does.
// It reports whether the attach came before one of its images.
func (n *Node) awaitImages(ctx context.Context, wanted []wantedDisk, a nodeapi.Attach) (early bool, _ error) {
	if a.Wait() == 0 || records.CheckName(a.VM) != nil || a.Resume && n.vmNamed(a.VM) != nil {
		return false, nil
	}
	ctx, end, err := n.tasks.Begin(ctx)
	if err != nil {
		return false, err
	}
	defer end()
	var absent atomic.Bool
	err = eachDisk(wanted, func(_ int, w wantedDisk) error {
		if w.blank() || n.resolver.recalls(w.ref, max(usedName, fallbackOf(a))) {
			return nil
		}
		return n.awaitImage(ctx, w, a.Wait(), &absent)
	})
	return absent.Load(), err
}

func (n *Node) awaitImage(ctx context.Context, w wantedDisk, limit time.Duration, wasAbsent *atomic.Bool) error {
	watch, unwatch, err := n.watch(w.ref)
	if err != nil {
		return err
	}
	defer unwatch()
	// However short the wait, the origins get as long to answer as they would without it.
	timeUp, absent := time.After(limit), watch.absent
	giveUp := time.After(max(limit, n.resolver.timeout))
	failure := fmt.Errorf("the wait for image %s is over, and no origin has answered", w.image)
	for {
		select {
		case <-watch.done:
			return nil
		case <-n.drain.begun(): // the attach is refused now, so that the job can go to another host
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-absent:
			n.log.Info("waiting for an image", "image", w.image, "at_most", limit.Round(time.Second))
			wasAbsent.Store(true)
			absent, giveUp = nil, timeUp
			failure = nodeapi.NoImage.Errorf("the wait is over, and image %s is not bootable yet", w.image)
		case <-giveUp:
			return retry.Later(failure)
		}
	}
}

func (n *Node) watch(ref catalog.Ref) (_ watch, unwatch func(), _ error) {
	all := &n.watches
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byRef[ref] == nil && len(all.byRef) >= maxWatches {
		return watch{}, nil, retry.Later(fmt.Errorf("this host already waits for %d images, which is the most that it can", maxWatches))
	}
	w := all.byRef.Take(ref, func() watch {
		ctx, stop := context.WithCancel(n.ctx)
		w := watch{make(chan struct{}), make(chan struct{}), stop}
		n.tasks.Go(func() {
			n.origins.Await(ctx, ref, sync.OnceFunc(func() { close(w.absent) }))
			close(w.done)
		})
		return w
	})
	return w, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.byRef.Drop(ref) {
			w.stop()
		}
	}, nil
}
