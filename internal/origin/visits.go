package origin

import (
	"slices"
	"sync"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
)

// A visit is one check-in.
type visit struct {
	originapi.Hello
	from string // the IP address that it came from
	end  func()
	roll roll
}

// visits knows the hosts that are checked in, by their IDs. The roster knows them by their addresses.
type visits struct {
	mu     sync.Mutex
	open   map[*visit]bool
	cloned map[string]bool // IDs that two hosts have shown

	calling sync.Mutex // held through a roll call, and taken before mu
	calls   uint64
}

// begin adds a visit, and reports whether another host has its address. A restarted host's last visit
// may still be open, but it is from the same place. One from elsewhere means a copy of a whole disk.
func (all *visits) begin(v *visit) (clash bool, err error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	id := v.Caller.ID
	for other := range all.open {
		sameAddr := other.Self.Addr == v.Self.Addr
		if other.Caller.ID != id {
			clash = clash || sameAddr
		} else if other.Run != v.Run && (!sameAddr || other.from != v.from) {
			all.cloned[id] = true
			other.end()
		}
	}
	if all.cloned[id] {
		return false, originapi.ErrCloned
	}
	all.open[v] = true
	return clash, nil
}

func (all *visits) finish(v *visit) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.open, v)
}

// callers returns each host as it introduced itself.
func (all *visits) callers() (callers []catalog.Caller) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for v := range all.open {
		callers = append(callers, v.Caller)
	}
	return callers
}

// ofLargerFarm returns the address of a host that has been in a farm, and names more than some number of origins, or "".
func (all *visits) ofLargerFarm(origins int) string {
	all.mu.Lock()
	defer all.mu.Unlock()
	for v := range all.open {
		if v.Caller.Farm != "" && len(v.Origins) > origins {
			return v.Self.Addr
		}
	}
	return ""
}

func (all *visits) up() map[string]bool {
	ids := map[string]bool{}
	for _, caller := range all.callers() {
		ids[caller.ID] = true
	}
	return ids
}

// clashes returns the addresses that several hosts have.
func (all *visits) clashes() map[string]bool {
	owners, shared := map[string]string{}, map[string]bool{}
	for _, caller := range all.callers() {
		if owner, taken := owners[caller.Addr]; taken && owner != caller.ID {
			shared[caller.Addr] = true
		}
		owners[caller.Addr] = caller.ID
	}
	return shared
}

// addresses lists the hosts' addresses, sorted, and apart those whose --origins lacks one of some members.
func (all *visits) addresses(members []string) (visitors, unaware []string) {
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
