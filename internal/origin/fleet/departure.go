package fleet

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/chores"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/retry"
)

// drainTimeout outlasts a host's own waits in a drain, and ends before the command's.
const drainTimeout = 9 * time.Second

// Named gives the addresses of the hosts with a host name.
func (f *Fleet) Named(r *http.Request, name string) ([]string, error) {
	f.config.AwaitHosts(r.Context())
	return f.config.Watcher.AddressesOf(name), nil
}

// Drain passes an operator's command on to a host.
func (f *Fleet) Drain(r *http.Request, d originapi.RemoteDrain) (drained originapi.Drained, _ error) {
	ctx, cancel := context.WithTimeout(r.Context(), drainTimeout)
	defer cancel()
	who := cmp.Or(d.ID, d.Host)
	v, err := f.findVisit(ctx, who)
	if id, named := f.leavers.Load(d.Host); named && d.ID == "" && len(f.config.Watcher.AddressesOf(d.Host)) == 0 {
		who = id.(string)
	}
	if err != nil && d.Leave && f.hasLeft(who) { // the command is being repeated
		return originapi.Departure(), f.config.Member.Report(ctx)
	} else if err != nil {
		return drained, err
	}
	if d.Leave {
		id := v.Caller.ID
		f.leavers.Store(d.Host, id)
		time.AfterFunc(catalog.LeftLife, func() { f.leavers.CompareAndDelete(d.Host, id) })
	}
	if !d.Look {
		serve.Audit(ctx, f.config.Log, "passed on a drain", "host", v.Self.Addr, "undo", d.Undo, "leave", d.Leave)
	}
	switch reply := v.ask(ctx, originapi.Ask{Drain: &d.Drain}); {
	case d.Leave && f.hasLeft(v.Caller.ID): // it hangs up as it leaves, and so may not reply
		return originapi.Departure(), f.config.Member.Report(ctx)
	case reply == nil:
		return drained, retry.Later(fmt.Errorf("host %s has not answered, and may yet obey", v.Self.Addr))
	default:
		reply.Drained.ID = v.Caller.ID
		return reply.Drained, catalog.Outcome{Refusal: reply.Refusal}.Err()
	}
}

// hasLeft reports whether the catalogue has hosts with an address or an ID, and all of them have left.
func (f *Fleet) hasLeft(who string) (left bool) {
	for id, host := range f.config.Catalog.Hosts() {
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
func (f *Fleet) findVisit(ctx context.Context, who string) (*visit, error) {
	f.config.AwaitHosts(ctx)
	var addrs []string
	visits := f.visits.of(who)
	if len(visits) == 0 {
		addrs = f.config.Watcher.AddressesOf(who)
	}
	for _, addr := range addrs {
		visits = append(visits, f.visits.of(addr)...)
	}
	if host := f.config.Catalog.Host(who); host.Addr != "" && !host.HasLeft() { // who is the ID of a host that may return
		addrs = append(addrs, host.Addr)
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
		return nil, serve.Refused("it knows no host %.80q", who)
	}
}

// LetLeave takes a host's last word. The secret of its ID shows that it speaks only for itself.
func (f *Fleet) LetLeave(r *http.Request, host catalog.Caller) (none struct{}, _ error) {
	if err := CheckCaller(host); err != nil {
		return none, err
	} else if err := f.CheckFarm(host); err != nil {
		return none, err
	} else if err := f.config.Catalog.Arrive(host); err != nil {
		return none, err
	}
	f.config.Catalog.Leave(host.ID, 0)
	f.unlistIfLeft(host.ID)
	serve.Audit(r.Context(), f.config.Log, "a host leaves", "host", host.Addr)
	ctx, cancel := context.WithTimeout(r.Context(), f.config.MajorityTimeout)
	defer cancel()
	return none, f.config.Member.Report(ctx)
}

// unlistIfLeft shares out the slots of a host that has left at once, where one that is down keeps them for a while.
func (f *Fleet) unlistIfLeft(id string) {
	if host := f.config.Catalog.Host(id); host.HasLeft() {
		f.Unlist(host.Addr)
	}
}

func (f *Fleet) forgetLapsedHosts() {
	for f.config.AwaitHosts(f.ctx); retry.Sleep(f.ctx, chores.LookPeriod); {
		if f.config.Catalog.LapseDue() && f.config.Member.Report(f.ctx) == nil {
			_, _ = f.config.Member.Propose(f.ctx, catalog.Command{Lapse: true}) // the origin's health tells why the log takes no entry
		}
	}
}
