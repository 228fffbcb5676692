package roster

import (
	"cmp"
	"slices"
	"time"

	"swarmboot/internal/origin/originapi"
)

// orderLife is how long after it was last asked an order still reaches a host that checks in.
const orderLife = 10 * time.Minute

type order struct {
	originapi.WarmOrder
	asked time.Time
}

// Warm passes an order on to the hosts, unless it is a repeat, and returns what they have reported of it.
func (r *Roster) Warm(o originapi.WarmOrder) originapi.WarmProgress {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.ContainsFunc(r.orders, func(known order) bool { return known.WarmOrder == o }) {
		r.feed.orders = append(r.feed.orders, o)
		r.schedule()
	}
	r.orders = slices.DeleteFunc(r.orders, func(known order) bool { return known.ID == o.ID })
	r.orders = append(r.orders[max(0, len(r.orders)+1-originapi.MaxWarmOrders):], order{o, time.Now()})

	progress := originapi.WarmProgress{Hosts: map[string]originapi.WarmOutcome{}, Settled: r.settled}
	for addr, e := range r.hosts {
		progress.Hosts[addr] = (originapi.WarmOutcome{State: originapi.WarmAbsent})
		if !e.Down && e.Drain == "" {
			progress.Hosts[addr] = cmp.Or(e.Report.Warmed[o.ID], originapi.WarmOutcome{State: originapi.WarmPending})
		}
	}
	return progress
}

// liveOrders forgets the orders that have expired, and returns the rest. It needs mu.
func (r *Roster) liveOrders() (orders []originapi.WarmOrder) {
	for len(r.orders) > 0 && time.Since(r.orders[0].asked) > orderLife {
		r.orders, r.feed.whole = r.orders[1:], nil
	}
	for _, o := range r.orders {
		orders = append(orders, o.WarmOrder)
	}
	return orders
}
