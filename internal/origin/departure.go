package origin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// drainTimeout outlasts a host's own waits in a drain, and ends before the command's.
const drainTimeout = 9 * time.Second

func (o *Origin) named(r *http.Request, name string) ([]string, error) {
	o.awaitHosts(r.Context())
	return o.watcher.AddressesOf(name), nil
}

// drain passes an operator's command on to a host.
func (o *Origin) drain(r *http.Request, d originapi.RemoteDrain) (drained originapi.Drained, _ error) {
	ctx, cancel := context.WithTimeout(r.Context(), drainTimeout)
	defer cancel()
	v, err := o.findVisit(ctx, d.Host)
	who := d.Host
	if id, named := o.leavers.Load(d.Host); named && len(o.watcher.AddressesOf(d.Host)) == 0 {
		who = id.(string)
	}
	if err != nil && d.Leave && o.hasLeft(who) { // the command is being repeated
		return originapi.Departure(), o.report(ctx)
	} else if err != nil {
		return drained, err
	}
	if d.Leave {
		id := v.Caller.ID
		o.leavers.Store(d.Host, id)
		time.AfterFunc(catalog.LeftLife, func() { o.leavers.CompareAndDelete(d.Host, id) })
	}
	if !d.Look {
		o.audit(ctx, "passed on a drain", "host", v.Self.Addr, "undo", d.Undo, "leave", d.Leave)
	}
	switch reply := v.ask(ctx, originapi.Ask{Drain: &d.Drain}); {
	case d.Leave && o.hasLeft(v.Caller.ID): // it hangs up as it leaves, and so may not reply
		return originapi.Departure(), o.report(ctx)
	case reply == nil:
		return drained, retry.Later(fmt.Errorf("host %s has not answered, and may yet obey", v.Self.Addr))
	default:
		return reply.Drained, catalog.Outcome{Refusal: reply.Refusal}.Err()
	}
}

// hasLeft reports whether the catalogue has hosts with an address or an ID, and all of them have left.
func (o *Origin) hasLeft(who string) (left bool) {
	for id, host := range o.catalog.Hosts() {
		if id != who && host.Addr != who {
			continue
		} else if !host.HasLeft() {
			return false
		}
		left = true
	}
	return left
}

// findVisit returns the check-in of the one host that has an address, a host name or an ID.
func (o *Origin) findVisit(ctx context.Context, who string) (*visit, error) {
	o.awaitHosts(ctx)
	var addrs []string
	visits := o.visits.of(who)
	if len(visits) == 0 {
		addrs = o.watcher.AddressesOf(who)
	}
	for _, addr := range addrs {
		visits = append(visits, o.visits.of(addr)...)
	}
	switch {
	case severalHosts(visits):
		var names []string
		for _, v := range visits {
			names = append(names, v.Self.Addr+" ("+v.Caller.ID+")")
		}
		return nil, originapi.SeveralHosts(who, names)
	case len(visits) > 0:
		return visits[len(visits)-1], nil
	case len(addrs) > 0:
		return nil, retry.Later(fmt.Errorf("host %s is not checked in; if it is gone for good, use `swarmboot forget`", addrs[0]))
	default:
		return nil, refused("it knows no host %.80q", who)
	}
}

// letLeave takes a host's last word. The secret of its ID shows that it speaks only for itself.
func (o *Origin) letLeave(r *http.Request, host catalog.Caller) (none struct{}, _ error) {
	if err := checkCaller(host); err != nil {
		return none, err
	} else if err := o.checkFarm(host); err != nil {
		return none, err
	} else if err := o.catalog.Arrive(host); err != nil {
		return none, err
	}
	o.catalog.Leave(host.ID, 0)
	o.unlistIfLeft(host.ID)
	o.audit(r.Context(), "a host leaves", "host", host.Addr)
	ctx, cancel := context.WithTimeout(r.Context(), majorityTimeout)
	defer cancel()
	return none, o.report(ctx)
}

// unlistIfLeft shares out the slots of a host that has left at once, where one that is down keeps them for a while.
func (o *Origin) unlistIfLeft(id string) {
	if host := o.catalog.Host(id); host.HasLeft() {
		o.unlist(host.Addr)
	}
}

func (o *Origin) forgetLapsedHosts() {
	for o.awaitHosts(o.ctx); retry.Sleep(o.ctx, lookPeriod); {
		if o.catalog.LapseDue() && o.report(o.ctx) == nil {
			_, _ = o.propose(o.ctx, catalog.Command{Lapse: true}) // the origin's health tells why the log takes no entry
		}
	}
}
