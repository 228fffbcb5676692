package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/longlock"
	"swarmboot/internal/swarm/grid"
)

// orders are the latest that `warm --farm` has given this host.
type orders struct {
	mu   longlock.Mutex
	list []*order // the oldest first
}

type order struct {
	id      string
	image   string
	cancel  context.CancelFunc
	outcome originapi.WarmOutcome
	digest  piece.Name
	asked   int            // the number of the latest check that the origins have asked for
	checked int            // the number of the latest that the host has made
	placed  grid.Share     // the share for which it is done, or had no room
	even    bool           // it asks for equal shares
	noRoom  bool           // it failed because a share did not fit, which holds only for that share
	hot     prefetch.Watch // set once it is done
}

// obey starts on an order, unless it has been given before: every origin passes it on.
// A new check shows that somebody still waits, so a host that was drained when the order came starts on it then.
func (n *Node) obey(given originapi.WarmOrder) {
	n.orders.mu.Lock()
	defer n.orders.mu.Unlock()
	if i := slices.IndexFunc(n.orders.list, func(o *order) bool { return o.id == given.ID }); i >= 0 {
		o := n.orders.list[i]
		if given.Check <= o.asked {
			return
		}
		if o.outcome.Error != originapi.WarmDrained {
			o.asked = given.Check
			n.coverAbsentees()
			n.tasks.Go(func() { n.checkAgain(o, given.Check) })
			return
		}
		n.orders.list = slices.Delete(n.orders.list, i, i+1)
	}
	if len(n.orders.list) == originapi.MaxWarmOrders {
		n.orders.list[0].cancel()
		if hot := n.orders.list[0].hot; hot != nil {
			hot.Close()
		}
		n.orders.list = n.orders.list[1:]
	}
	ctx, cancel := context.WithCancel(n.ctx)
	o := &order{id: given.ID, image: given.Image.Name, cancel: cancel, outcome: originapi.WarmOutcome{State: originapi.WarmPending}}
	o.asked, o.checked, o.even = given.Check, given.Check, given.Even
	_ = o.digest.UnmarshalText([]byte(given.Image.Digest)) // if it is malformed, so does the order fail
	if !o.even && slices.Contains(n.placer.Evened(), o.digest) {
		n.orders.endEqualDeal(o.digest)
	}
	n.placer.SetEven(o.digest, o.even)
	n.coverAbsentees()
	o.placed, _, _ = n.placer.Share(o.digest)
	n.orders.list = append(n.orders.list, o)
	came := time.Now() // a starting node gets many orders at once, and the latest must come first in a full cache
	n.tasks.Go(func() {
		defer cancel()
		hot, err := n.carryOut(ctx, given, came)
		n.orders.mu.Lock()
		defer n.orders.mu.Unlock()
		switch {
		case ctx.Err() != nil: // a host that is stopping has not failed
			return
		case err != nil:
			o.outcome = originapi.WarmOutcome{State: originapi.WarmFailed, Error: err.Error()}
			o.noRoom = errors.Is(err, prefetch.ErrNoRoom)
		default:
			o.outcome, o.hot = originapi.WarmOutcome{State: originapi.WarmDone}, n.swarm.WatchCache(hot)
		}
		n.origins.ReportNow()
	})
}

// endEqualDeal ends an image's orders, which would otherwise be judged by a share that is known not to fit. It needs mu.
func (all *orders) endEqualDeal(digest piece.Name) {
	for _, o := range all.list {
		if o.digest == digest {
			o.cancel()
			o.outcome, o.noRoom = originapi.WarmOutcome{State: originapi.WarmFailed, Error: originapi.WarmRedealt}, false
		}
	}
}

// checkAgain reports an order's outcome as it is now. By itself, the cache takes a second to notice a deleted file.
func (n *Node) checkAgain(o *order, check int) {
	n.swarm.CacheRoom() // forgets deleted files
	n.orders.mu.Lock()
	defer n.orders.mu.Unlock()
	o.checked = max(o.checked, check)
	n.origins.ReportNow()
}

// carryOut fetches an order's hot set and the host's share of its image, and returns the hot set.
func (n *Node) carryOut(ctx context.Context, order originapi.WarmOrder, came time.Time) ([]piece.Ref, error) {
	if n.drain.on.Load() {
		return nil, errors.New(originapi.WarmDrained)
	}
	image, hot, err := n.warmer.persist(ctx, order.Image, boot.Eager)
	if err == nil {
		n.placeAsTold(image, came)
		err = n.placer.AwaitOrdered(ctx, releaseOf(image), came)
	}
	if err == nil { // last, since the share outranks the hot set in a full cache
		err = n.keepHot(ctx, image.Digest, hot)
	}
	return hot, err
}

func (n *Node) outcomes() map[string]originapi.WarmOutcome {
	n.orders.mu.Lock()
	defer n.orders.mu.Unlock()
	n.absentees.mu.Lock() // so that the share stays that of the hosts that the outcomes name
	defer n.absentees.mu.Unlock()
	outcomes := map[string]originapi.WarmOutcome{}
	for _, o := range n.orders.list {
		outcome := o.current(n.placer, n.placer.Progress()+n.hotFetched.Load()/prefetch.Batch)
		outcome = o.withDeal(outcome, n.placer)
		outcome.Checked, outcome.Among = o.checked, n.absentees.among
		outcomes[o.id] = outcome
	}
	return outcomes
}

// withDeal adds to an outcome whether the host needs equal shares. The latest order for an image decides its deal.
func (o *order) withDeal(outcome originapi.WarmOutcome, placer *prefetch.Placer) originapi.WarmOutcome {
	even := slices.Contains(placer.Evened(), o.digest)
	if o.even && !even && outcome.State == originapi.WarmDone {
		return originapi.WarmOutcome{State: originapi.WarmFailed, Error: originapi.WarmLost}
	}
	share, _, failed := placer.Share(o.digest)
	outcome.Even = even || o.noRoom && failed && share != share.Evened()
	return outcome
}

// current returns an order's outcome as it is now. An order that succeeded no longer counts as done
// while a changed share of its image is not in place, or while the cache lacks part of what it fetched.
func (o *order) current(placer *prefetch.Placer, progress int64) originapi.WarmOutcome {
	failure := func(why string) originapi.WarmOutcome {
		return originapi.WarmOutcome{State: originapi.WarmFailed, Error: why}
	}
	share, pending, failed := placer.Share(o.digest)
	if o.noRoom && failed {
		o.placed = share
	}
	switch {
	case o.outcome.State == originapi.WarmFailed && !o.noRoom:
		return o.outcome
	case o.outcome.State == originapi.WarmPending || pending && share != o.placed:
		return originapi.WarmOutcome{State: originapi.WarmPending, Progress: progress}
	case o.noRoom && !pending && !failed:
		return failure(originapi.WarmOutdated)
	case !o.noRoom && share != o.placed && !slices.Contains(placer.Digests(), o.digest): // later images have taken its place
		return failure(originapi.WarmLost)
	case share.StandsIn() && (o.noRoom || share != o.placed && failed):
		return failure(originapi.WarmCrowded)
	case o.noRoom:
		return o.outcome
	case placer.Lost(o.digest) || !o.hot.Whole():
		return failure(originapi.WarmLost)
	case share != o.placed && failed:
		return failure("its share has changed, and the new one could not be placed")
	default:
		o.placed = share
		return o.outcome
	}
}

// pending names the images of the orders in progress.
func (all *orders) pending() (images []string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, o := range all.list {
		if o.outcome.State == originapi.WarmPending {
			images = append(images, o.image)
		}
	}
	return images
}
