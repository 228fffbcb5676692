package originclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

const (
	warmPoll = 100 * time.Millisecond
	// leaverGrace follows a host's leaving during a wait. In that time it returns, if it was the origin that stalled,
	// or the others report that their shares have grown. A drain needs none once all hosts have answered for the farm as it now is.
	leaverGrace = 10 * time.Second
	// recheckPause spaces the checks while some hosts answer for another farm than the origins list.
	recheckPause = time.Second
	// WarmTimeout is how long a wait lasts while no host gets any further.
	WarmTimeout = 10 * time.Minute
	// shortestRun tells a node that has restarted from one that keeps doing so.
	shortestRun = time.Minute
	// warmRounds is how many orders a wait gives to hosts that keep needing another.
	warmRounds = 3
	// warmUneven is that of a host that has ignored WarmOrder.Even.
	warmUneven = "other hosts' shares do not fit in their caches, and it cannot take part of them: upgrade it and the origins, or raise their --cache-size"
)

// Warming is the whole farm's progress.
type Warming struct {
	Image   string            `json:"image"`
	Digest  string            `json:"digest"`
	Done    bool              `json:"done"`              // no host is left to wait for
	GaveUp  bool              `json:"gave_up,omitempty"` // no host got any further for WarmTimeout
	Warm    int               `json:"warm"`
	Pending []string          `json:"pending"`
	Absent  []string          `json:"absent"`
	Failed  map[string]string `json:"failed"`

	hosts     map[string]originapi.WarmOutcome
	unchecked int // of the pending hosts, those that are done but have yet to answer the latest check
}

// Succeeded reports whether some hosts are up, and all of them are warm.
func (w Warming) Succeeded() bool { return w.Done && w.Warm > 0 && len(w.Failed) == 0 }

// agreed reports whether every warm host counts on just the hosts that are in service.
func (w Warming) agreed() bool {
	serving := slices.DeleteFunc(slices.Collect(maps.Keys(w.hosts)), func(addr string) bool { return w.hosts[addr].State == originapi.WarmAbsent })
	sum := originapi.SumHosts(serving)
	return !slices.ContainsFunc(serving, func(addr string) bool { return w.hosts[addr].State == originapi.WarmDone && w.hosts[addr].Among != sum })
}

// WarmAsOrigin is Client.Warm for an origin, which passes the orders on by itself, and through the others that answer.
func WarmAsOrigin(ctx context.Context, image store.Record, wait func(Warming) bool, pass func(originapi.WarmOrder) originapi.WarmProgress, others map[string]*Client) (Warming, error) {
	return warm(ctx, catalog.Ref{Name: image.Name, Digest: image.Digest.String()}, wait, func(order originapi.WarmOrder) (Warming, error) {
		replies, _ := AtOnce(slices.Collect(maps.Keys(others)), func(origin string) (originapi.WarmProgress, error) {
			return ask[originapi.WarmProgress](ctx, others[origin], origin, originapi.PathWarm, order)
		})
		outcomes := []outcome[originapi.WarmProgress]{{reply: pass(order)}}
		for _, reply := range replies {
			outcomes = append(outcomes, outcome[originapi.WarmProgress]{reply: reply})
		}
		return sumUp(order, outcomes)
	})
}

// Warm gives every host an order, by way of the origins that answer. Then, for as long as wait is content with
// the progress so far, it waits until the order is done or has come to a standstill.
func (c *Client) Warm(ctx context.Context, image store.Record, wait func(Warming) bool) (Warming, error) {
	return warm(ctx, catalog.Ref{Name: image.Name, Digest: image.Digest.String()}, wait, func(order originapi.WarmOrder) (Warming, error) {
		outcomes, err := gather(ctx, c, originapi.PathWarm, order, 1, func(originapi.WarmProgress) grace { return grace{Duration: warmGrace} })
		if err != nil {
			return Warming{}, err
		}
		return sumUp(order, outcomes)
	})
}

// warm gives a new order if a host has lost what it fetched, is back in service, or has outlived its failure. No host can do that by itself,
// since none knows whether anybody still waits. It also gives one for equal shares, if any host needs those, and again whenever another
// command's first order has undone them.
func warm(ctx context.Context, image catalog.Ref, wait func(Warming) bool, give func(originapi.WarmOrder) (Warming, error)) (Warming, error) {
	needsAnother := func(failure string) bool {
		return slices.Contains([]string{originapi.WarmLost, originapi.WarmDrained, originapi.WarmOutdated}, failure)
	}
	for round, even := 1, false; ; {
		warming, err := awaitOrder(ctx, originapi.WarmOrder{ID: rand.Text(), Image: image, Check: 1, Even: even}, wait, give)
		switch {
		case err != nil || !warming.Done:
			return warming, err
		case !even && slices.ContainsFunc(slices.Collect(maps.Values(warming.hosts)), func(host originapi.WarmOutcome) bool { return host.Even }):
			even = true
		case slices.Contains(slices.Collect(maps.Values(warming.Failed)), originapi.WarmRedealt):
			even = true // No host is at fault, so it costs no round.
		case round < warmRounds && slices.ContainsFunc(slices.Collect(maps.Values(warming.Failed)), needsAnother):
			round++
		default:
			return warming, nil
		}
	}
}

// awaitOrder asks the hosts again once the last is done, since each report is of an earlier moment.
func awaitOrder(ctx context.Context, order originapi.WarmOrder, wait func(Warming) bool, give func(originapi.WarmOrder) (Warming, error)) (Warming, error) {
	var absent []string
	var lastDown, lastDrained, lastCheck time.Time
	checking := false
	seen := headway{began: time.Now(), last: time.Now(), hosts: map[string]hostHeadway{}}
	for first := true; ; first = false {
		warming, err := give(order) // the origins keep orders only in memory, so each call repeats it
		for _, addr := range warming.Absent {
			switch _, was := slices.BinarySearch(absent, addr); {
			case first || was:
			case warming.hosts[addr].Drained && len(warming.Absent) < len(warming.hosts): // the last host is given time to return
				lastDrained = time.Now()
			default:
				lastDown = time.Now()
			}
		}
		absent, warming.Done = warming.Absent, warming.Done && time.Since(lastDown) > leaverGrace
		if warming.Done && !checking {
			checking, order.Check, lastCheck = true, order.Check+1, time.Now()
			continue
		}
		checking, warming.Done = warming.Done, warming.Done && warming.unchecked == 0
		if warming.Done && lastCheck.Sub(lastDrained) <= leaverGrace && !warming.agreed() {
			checking, warming.Done = time.Since(lastCheck) < recheckPause, false
		}
		warming.GaveUp = !warming.Done && seen.stalled(warming.hosts)
		if err != nil || warming.Done || warming.GaveUp || !wait(warming) {
			return warming, err
		}
		if !retry.Sleep(ctx, warmPoll) {
			return warming, retry.Later(context.Cause(ctx))
		}
	}
}

// headway notices a wait that would never end. A host that keeps restarting makes none, and nor do hosts that keep arriving.
type headway struct {
	began, last time.Time
	hosts       map[string]hostHeadway // those that came within WarmTimeout
}

type hostHeadway struct {
	latest, best int64 // of Progress
	restarted    time.Time
}

func (h *headway) stalled(hosts map[string]originapi.WarmOutcome) bool {
	for addr, host := range hosts {
		seen, known := h.hosts[addr]
		if !known && time.Since(h.began) > WarmTimeout {
			continue
		}
		if host.Progress > 0 && host.Progress < seen.latest { // its node counts anew
			if time.Since(seen.restarted) > shortestRun {
				seen.best = 0
			}
			seen.restarted = time.Now()
		}
		if host.Progress > seen.best {
			h.last = time.Now()
		}
		seen.latest, seen.best = cmp.Or(host.Progress, seen.latest), max(seen.best, host.Progress)
		h.hosts[addr] = seen
	}
	return time.Since(h.last) > WarmTimeout
}

func sumUp(order originapi.WarmOrder, outcomes []outcome[originapi.WarmProgress]) (Warming, error) {
	sum := Warming{Image: order.Image.Name, Digest: order.Image.Digest, Pending: []string{}, Absent: []string{}, Failed: map[string]string{}}
	hosts := map[string]originapi.WarmOutcome{}
	sum.hosts = hosts
	var failures []error
	for _, o := range outcomes {
		if isVerdict(o.err) {
			return sum, o.err
		} else if o.err != nil {
			failures = append(failures, o.err)
		}
		sum.Done = sum.Done || o.reply.Settled // until then, an origin that has just started may not list every host
		for addr, host := range o.reply.Hosts {
			if known := hosts[addr]; host.Compare(known) >= 0 {
				hosts[addr] = host
			}
		}
	}
	if len(failures) == len(outcomes) {
		return sum, errors.Join(failures...)
	}
	for _, addr := range slices.Sorted(maps.Keys(hosts)) {
		switch host := hosts[addr]; host.State {
		case originapi.WarmAbsent:
			sum.Absent = append(sum.Absent, addr)
		case originapi.WarmFailed:
			sum.Failed[addr] = host.Error
		case originapi.WarmDone:
			switch {
			case order.Even && !host.Even:
				sum.Failed[addr] = warmUneven
			case host.Checked >= order.Check:
				sum.Warm++
			default:
				sum.Pending, sum.unchecked = append(sum.Pending, addr), sum.unchecked+1
			}
		default:
			sum.Pending, sum.Done = append(sum.Pending, addr), false
		}
	}
	return sum, nil
}
