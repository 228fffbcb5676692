package grid

import "slices"

// hostChoices is how many delegates a key names in a row, so that everyone agrees on the alternates.
const hostChoices = 4

// Rank orders the hosts for one key. A route names only hosts of a lower rank, so requests
// cannot wait for each other in a circle. 0 is never used.
type Rank uint8

// Root is the rank of the host that fetches a key from the origins for its site.
const Root Rank = 1

func rank(host, row, pod int) Rank { return Root + Rank((host*(choices+1)+row)*(choices+1)+pod) }

// Route returns this host's rank for a key, and appends the live hosts that it may ask, best
// first. They are all at its site. After them come the origins.
func (v View) Route(addrs []string, key uint64) (Rank, []string) {
	for choice := range hostChoices {
		slot := slotOf(key, choice)
		if int(v.row.deal.owner[slot]) == v.host {
			row, pod, addrs := v.above(addrs, slot)
			return rank(choice, row, pod), addrs
		}
		addrs = appendLive(addrs, v.row.delegate(slot))
	}
	return rank(hostChoices, 0, 0), addrs
}

// above appends the hosts of other rows that this host may ask as a slot's delegate. It also returns
// which choice its row is in its pod, and its pod in its site.
func (v View) above(addrs []string, slot int) (row, pod int, _ []string) {
	for ; row < choices && v.pod.row(slot, row) != v.row; row++ {
		addrs = appendLive(addrs, v.pod.row(slot, row).delegate(slot))
	}
	for ; row < choices && pod < choices && v.site.pod(slot, pod) != v.pod; pod++ {
		addrs = appendLive(addrs, v.site.pod(slot, pod).row(slot, 0).delegate(slot))
	}
	return row, pod, addrs
}

func (s *site) pod(slot, choice int) *pod { return s.pods[s.roots[slot][choice]] }
func (p *pod) row(slot, choice int) *row  { return p.rows[p.delegates[slot][choice]] }
func (r *row) delegate(slot int) *Member  { return &r.members[r.deal.owner[slot]] }

func appendLive(addrs []string, m *Member) []string {
	if m.Down || slices.Contains(addrs, m.Addr) {
		return addrs
	}
	return append(addrs, m.Addr)
}

// Delegate returns the index in Row of the key's first delegate.
func (v View) Delegate(key uint64) int { return int(v.row.deal.owner[slotOf(key, 0)]) }

// NextRoot returns the key's first alternate root that is live, or "".
func (v View) NextRoot(key uint64) string {
	slot := slotOf(key, 0)
	for choice := 1; choice < min(choices, len(v.site.pods)); choice++ {
		if m := v.site.pod(slot, choice).row(slot, 0).delegate(slot); !m.Down {
			return m.Addr
		}
	}
	return ""
}

// Origin returns which of n origins is a key's own.
func Origin(key uint64, n int) int { return int(mix(key) % uint64(n)) }
