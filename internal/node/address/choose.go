package address

import (
	"net/netip"
	"slices"

	"swarmboot/internal/swarm/further"
)

// Choice is what a host offers.
type Choice struct {
	Own  // not valid if the machine has no address that peers could dial
	Also []netip.Addr
	// Routed means that the address leads to an origin, or last did. Otherwise it is a guess.
	Routed bool
}

// Choose picks the host's addresses. last is the one that was last Routed, if any.
func (s Survey) Choose(last netip.Addr) Choice {
	ranked := slices.DeleteFunc(slices.Clone(s.Own), func(own Own) bool { return !own.Addr().IsGlobalUnicast() })
	if len(ranked) == 0 {
		return Choice{}
	}
	slices.SortStableFunc(ranked, func(a, b Own) int { return slices.Compare(s.faults(a, last), s.faults(b, last)) })
	choice := Choice{Own: ranked[0], Routed: s.routed(ranked[0], last)}
	taken := ranked[:1:1]
	for _, other := range ranked[1:] {
		repeats := slices.ContainsFunc(taken, func(own Own) bool { return own.Device == other.Device && own.Addr().Is4() == other.Addr().Is4() })
		// A site whose origins are all behind a tunnel has a network of its own, to which no route points.
		leadsToPeers := other.Device == choice.Device || s.routed(other, last) || s.kind(choice.Own) == Tunnel && s.kind(other) == Ordinary
		if leadsToPeers && !repeats && !other.Temporary && s.kind(other) != GuestBridge && len(choice.Also) < further.Max {
			taken, choice.Also = append(taken, other), append(choice.Also, other.Addr())
		}
	}
	return choice
}

// faults lists what speaks against an address, the gravest first.
func (s Survey) faults(own Own, last netip.Addr) []int {
	besideOrigin := slices.ContainsFunc(s.Routes, func(r Route) bool { return own.Contains(r.To) })
	return []int{unless(s.routed(own, last)), int(s.kind(own)), unless(!own.Temporary && !own.Deprecated), unless(own.Addr() == last),
		unless(besideOrigin), unless(own.Addr().Is4())}
}

func unless(good bool) int {
	if good {
		return 0
	}
	return 1
}

// kind takes an address with no subnet for a tunnel's if the machine is on a subnet with an origin. Otherwise it may be a cloud's.
func (s Survey) kind(own Own) Kind {
	if s.Kinds[own.Device] == Ordinary && own.Subnet() == "" && slices.ContainsFunc(s.Routes, func(r Route) bool {
		from, _ := s.Find(r.From)
		return s.Kinds[from.Device] == Ordinary && from.Subnet() != "" && from.Contains(r.To) && from.Device != own.Device &&
			from.Addr().IsGlobalUnicast()
	}) {
		return Tunnel
	}
	return s.Kinds[own.Device]
}

// routed reports whether an address leads to an origin. A temporary one vouches for the others of its subnet.
func (s Survey) routed(own Own, last netip.Addr) bool {
	if own.Addr() == last && (s.Partial || len(s.Routes) == 0) {
		return true
	}
	return slices.ContainsFunc(s.Routes, func(r Route) bool {
		from, _ := s.Find(r.From)
		return from == own || from.Temporary && from.Device == own.Device && from.Contains(own.Addr())
	})
}
