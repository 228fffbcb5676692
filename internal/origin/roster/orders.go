package roster

import (
	"cmp"
	"slices"
	"time"

	"swarmboot/internal/origin/originapi"
)

const (
	// orderLife is how long after it was last asked an order still reaches a host that checks in.
	orderLife = 10 * time.Minute
	// maxOrders is more than a host remembers, so that many waiting commands do not all seem new at each poll.
	maxOrders = 1024
	// remindPause is the time in which a host reports an order that it has been given.
	remindPause = 3 * time.Second
)

type order struct {
	originapi.WarmOrder
	asked, passed time.Time
}

// Warm passes an order on to the hosts, unless it is a repeat that none has forgotten, and returns what they have reported of it.
func (r *Roster) Warm(o originapi.WarmOrder) originapi.WarmProgress {
	r.mu.Lock()
	defer r.mu.Unlock()
	var passed time.Time
	if i := slices.IndexFunc(r.orders, func(known order) bool { return known.WarmOrder == o }); i >= 0 {
		passed = r.orders[i].passed
	}
	if passed.IsZero() || time.Since(passed) > remindPause && r.displaced(o.ID) {
		passed, r.feed.orders = time.Now(), append(r.feed.orders, o)
		r.schedule()
	}
	r.orders = slices.DeleteFunc(r.orders, func(known order) bool { return known.ID == o.ID })
	r.orders = append(r.orders[max(0, len(r.orders)+1-maxOrders):], order{o, time.Now(), passed})

	progress := originapi.WarmProgress{Hosts: map[string]originapi.WarmOutcome{}, Settled: r.settled}
	for addr, e := range r.hosts {
		progress.Hosts[addr] = originapi.WarmOutcome{State: originapi.WarmAbsent, Drained: !e.Down}
		if !e.Down && e.Drain == "" {
			progress.Hosts[addr] = cmp.Or(e.Report.Warmed[o.ID], originapi.WarmOutcome{State: originapi.WarmPending})
		}
	}
	return progress
}

// HasOrder reports whether Warm has lately been given an order.
func (r *Roster) HasOrder(id string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.orders, func(known order) bool { return known.ID == id })
}

// displaced reports whether a host in service has forgotten an order for later ones. It needs mu.
func (r *Roster) displaced(id string) bool {
	for _, e := range r.hosts {
		if _, knows := e.Report.Warmed[id]; !knows && !e.Down && e.Drain == "" && len(e.Report.Warmed) >= originapi.MaxWarmOrders {
			return true
		}
	}
	return false
}

// liveOrders forgets the orders that have expired, and returns the latest of the rest. It needs mu.
func (r *Roster) liveOrders() (orders []originapi.WarmOrder) {
	for len(r.orders) > 0 && time.Since(r.orders[0].asked) > orderLife {
		r.orders, r.feed.whole = r.orders[1:], nil
	}
	for _, o := range r.orders[max(0, len(r.orders)-originapi.MaxWarmOrders):] {
		orders = append(orders, o.WarmOrder)
	}
	return orders
}
