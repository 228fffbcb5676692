package grid

import "slices"

// Share is the keys for which a host is its row's first delegate, or the first that is not away.
// Where that would leave its rack without some key, the share also has the host's part of a deal among the rack's present hosts.
// Shares can be compared, and the zero Share is empty.
type Share struct {
	hand
	even      hand // what it would be if all hosts had equal weights
	evened    bool // the hand is the even one, and routes follow another
	inService bool
}

// hand is what one deal of a row gives a host.
type hand struct{ own, away, forRack slotSet }

type slotSet [slots / 64]uint64

func (s *slotSet) add(slot int)      { s[slot/64] |= 1 << (slot % 64) }
func (s *slotSet) has(slot int) bool { return s[slot/64]&(1<<(slot%64)) != 0 }

// Share returns this host's share. It includes its part of the shares of those hosts, among the given ones, that are down.
func (v View) Share(standingInFor ...string) Share {
	away := make([]bool, len(v.Row()))
	for i, m := range v.Row() {
		away[i] = m.Down && slices.Contains(standingInFor, m.Addr)
	}
	equals := slices.Clone(v.Row())
	for i := range equals {
		equals[i].Mbit, equals[i].Stock = 0, Stocked
	}
	return Share{hand: v.row.handOf(v.host, away), even: newRow("", equals).handOf(v.host, away), inService: true}
}

func (r *row) handOf(host int, away []bool) (share hand) {
	anyHeld := false
	for slot, owner := range r.deal.owner {
		anyHeld = anyHeld || !away[owner]
		if int(owner) == host {
			share.own.add(slot)
		} else if away[owner] {
			share.away.add(slot)
		}
	}
	rack, pooled := r.members[host].Rack, false
	var present []Member
	var self int
	for i, m := range r.members {
		if i == host {
			self = len(present)
		}
		if m.Rack == rack && (i == host || !away[i]) {
			present = append(present, m)
		}
		pooled = pooled || m.Rack != rack
	}
	if pooled && rack != "" || !anyHeld {
		for slot, owner := range newRow("", present).deal.owner {
			if int(owner) == self {
				share.forRack.add(slot)
			}
		}
	}
	return share
}

// Evened returns the host's share of a deal that ignores speeds. A row holds every key only if all of its hosts use the same deal.
func (s Share) Evened() Share {
	s.hand, s.evened = s.even, s.evened || s.hand != s.even
	return s
}

// InService is false only for the zero Share, which is that of a drained host. A slow host is in service, though it may hold no key.
func (s Share) InService() bool { return s.inService }

// StandsIn reports whether the share includes parts of others'.
func (s Share) StandsIn() bool { return s.away != slotSet{} }

// ExceedsRoutes reports whether the share may hold keys for which the host is not the first delegate.
func (s Share) ExceedsRoutes() bool { return s.evened || s.StandsIn() || s.forRack != slotSet{} }

// Within is true only if another share holds every key that this one does.
func (s Share) Within(other Share) bool {
	for i := range s.own {
		first := other.forRack[i] | other.own[i] // the slots of which other has every key
		if s.forRack[i]&^first != 0 || s.own[i]&^other.own[i] != 0 {
			return false
		}
	}
	return s.away == other.away
}

// Holds reports whether a key is in the share.
func (s Share) Holds(key uint64) bool { return s.holds(key) }

// Holder returns Holds for a caller with very many keys. It does not copy the share for each.
func (s Share) Holder() func(key uint64) bool { return s.holds }

func (h *hand) holds(key uint64) bool { return h.forRack.has(slotOf(key, 0)) || h.holdsForRow(key) }

// HoldsForRow leaves out the keys that only the rack's own copy needs. It goes on beyond the delegates of a route,
// so that every key is in one share.
func (s Share) HoldsForRow(key uint64) bool { return s.holdsForRow(key) }

func (h *hand) holdsForRow(key uint64) bool {
	for choice := 0; ; choice++ {
		if slot := slotOf(key, choice); !h.away.has(slot) {
			return h.own.has(slot)
		} else if h.own == (slotSet{}) { // every slot may be away
			return false
		}
	}
}
