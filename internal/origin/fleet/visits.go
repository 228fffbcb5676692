package fleet

import (
	"context"
	"maps"
	"slices"
	"sync"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
)

// visits knows the hosts that are checked in, by their IDs. The roster knows them by their addresses.
type visits struct {
	mu     sync.Mutex
	begun  uint64
	open   map[*visit]bool
	named  map[string][]*visit // by ID, and also by address
	cloned map[string]bool     // IDs that two hosts have shown
}

// begin adds a visit, and reports whether another host has its address. A restarted host's last visit
// may still be open, but it is from the same place. One from elsewhere means a copy of a whole disk.
func (all *visits) begin(v *visit) (clash bool, err error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	id, addr := v.Caller.ID, v.Self.Addr
	for _, other := range all.named[id] {
		if other.Run != v.Run && (other.Self.Addr != addr || other.from != v.from) {
			all.cloned[id] = true
			other.end()
		}
	}
	if all.cloned[id] {
		return false, originapi.ErrCloned
	}
	all.begun++
	v.number = all.begun
	all.open[v], all.named[id], all.named[addr] = true, append(all.named[id], v), append(all.named[addr], v)
	return severalHosts(all.named[addr]), nil
}

func severalHosts(visits []*visit) bool {
	return slices.ContainsFunc(visits, func(v *visit) bool { return v.Caller.ID != visits[0].Caller.ID })
}

func (all *visits) finish(v *visit) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.open, v)
	for _, name := range []string{v.Caller.ID, v.Self.Addr} {
		all.named[name] = slices.DeleteFunc(all.named[name], func(other *visit) bool { return other == v })
		if len(all.named[name]) == 0 {
			delete(all.named, name)
		}
	}
	all.dismissStrangers(v.Self.Addr)
}

// of returns the visits with an ID or an address, the oldest first.
func (all *visits) of(name string) []*visit {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Clone(all.named[name])
}

// askAll returns each visit's reply, which is nil if none came before ctx ended.
func (all *visits) askAll(ctx context.Context, ask originapi.Ask) map[*visit]*originapi.Reply {
	replies, _ := originclient.AtOnce(all.list(), func(v *visit) (*originapi.Reply, error) { return v.ask(ctx, ask), nil })
	return replies
}

func (all *visits) list() []*visit {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Collect(maps.Keys(all.open))
}

// CheckIns counts the open check-ins.
func (f *Fleet) CheckIns() int {
	all := &f.visits
	all.mu.Lock()
	defer all.mu.Unlock()
	return len(all.open)
}

// OfLargerFarm returns the address of a host that has been in a farm, and names more than some number of origins, or "".
func (f *Fleet) OfLargerFarm(origins int) string {
	all := &f.visits
	all.mu.Lock()
	defer all.mu.Unlock()
	for v := range all.open {
		if v.Caller.Farm != "" && len(v.Origins) > origins {
			return v.Self.Addr
		}
	}
	return ""
}

// Addresses lists the hosts' addresses, sorted, and apart those whose --origins lacks one of some members.
func (f *Fleet) Addresses(members []string) (visitors, unaware []string) {
	all := &f.visits
	all.mu.Lock()
	defer all.mu.Unlock()
	for v := range all.open {
		visitors = append(visitors, v.Self.Addr)
		if slices.ContainsFunc(members, func(addr string) bool { return !slices.Contains(v.Origins, addr) }) {
			unaware = append(unaware, v.Self.Addr)
		}
	}
	slices.Sort(visitors)
	return visitors, unaware
}

// IsUp reports whether a host with an ID or an address is checked in.
func (f *Fleet) IsUp(name string) bool { return len(f.visits.of(name)) > 0 }

// AnyNamesOneOrigin reports whether a host that is checked in has only one address in its --origins.
func (f *Fleet) AnyNamesOneOrigin() bool {
	return slices.ContainsFunc(f.visits.list(), func(v *visit) bool { return len(v.Origins) == 1 })
}

// ShowReceipts shows the member again the receipts with which the hosts have checked in.
func (f *Fleet) ShowReceipts() {
	for _, v := range f.visits.list() {
		f.config.Member.Show(v.Caller.Receipt)
	}
}
