package node

import (
	"context"
	"slices"
	"sync"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
)

// orders are the latest that `warm --farm` has given this host.
type orders struct {
	mu   sync.Mutex
	list []*order // the oldest first
}

type order struct {
	id      string
	image   string
	cancel  context.CancelFunc
	outcome originapi.WarmOutcome
	digest  piece.Name
	placed  grid.Share // the share for which it is done
}

// obey starts on an order, unless it has been given before: every origin passes it on.
func (n *Node) obey(given originapi.WarmOrder) {
	n.orders.mu.Lock()
	defer n.orders.mu.Unlock()
	if slices.ContainsFunc(n.orders.list, func(o *order) bool { return o.id == given.ID }) {
		return
	}
	if len(n.orders.list) == originapi.MaxWarmOrders {
		n.orders.list[0].cancel()
		n.orders.list = n.orders.list[1:]
	}
	ctx, cancel := context.WithCancel(n.ctx)
	o := &order{id: given.ID, image: given.Image.Name, cancel: cancel, outcome: originapi.WarmOutcome{State: originapi.WarmPending}}
	_ = o.digest.UnmarshalText([]byte(given.Image.Digest)) // if it is malformed, so does the order fail
	o.placed, _, _ = n.placer.Share(o.digest)
	n.orders.list = append(n.orders.list, o)
	n.tasks.Go(func() {
		defer cancel()
		outcome := n.carryOut(ctx, given)
		n.orders.mu.Lock()
		defer n.orders.mu.Unlock()
		if ctx.Err() == nil { // a host that is stopping has not failed
			o.outcome = outcome
			n.origins.ReportNow()
		}
	})
}

func (n *Node) carryOut(ctx context.Context, order originapi.WarmOrder) originapi.WarmOutcome {
	if n.drain.on.Load() {
		return originapi.WarmOutcome{State: originapi.WarmFailed, Error: "the host was drained when the order came"}
	}
	image, hot, err := n.warmer.persist(ctx, order.Image, eager)
	if err == nil {
		err = n.placer.Await(ctx, releaseOf(image))
	}
	if err == nil { // last, since the share outranks the hot set in a full cache
		err = prefetch.Keep(ctx, n.swarm, hot, piece.Bulk)
	}
	if err != nil {
		return originapi.WarmOutcome{State: originapi.WarmFailed, Error: err.Error()}
	}
	return originapi.WarmOutcome{State: originapi.WarmDone}
}

// outcomes takes back an order's success for as long as a new share of its image is not in place.
func (all *orders) outcomes(placer *prefetch.Placer) map[string]originapi.WarmOutcome {
	all.mu.Lock()
	defer all.mu.Unlock()
	outcomes := map[string]originapi.WarmOutcome{}
	for _, o := range all.list {
		switch share, pending, failed := placer.Share(o.digest); {
		case o.outcome.State != originapi.WarmDone || share == o.placed:
			outcomes[o.id] = o.outcome
		case pending:
			outcomes[o.id] = originapi.WarmOutcome{State: originapi.WarmPending}
		case failed:
			outcomes[o.id] = originapi.WarmOutcome{State: originapi.WarmFailed, Error: "its share has changed, and the new one could not be placed"}
		default:
			outcomes[o.id], o.placed = o.outcome, share
		}
	}
	return outcomes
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
