package address

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"swarmboot/internal/platform/gate"
)

// laggardTime is how long the other origins' names have once one has been found.
const laggardTime = 250 * time.Millisecond

// Route is the way to one of an origin's addresses.
type Route struct{ From, To netip.Addr }

// Survey is what a machine knows of its network.
type Survey struct {
	Own    []Own
	Kinds  map[int]Kind // by device
	Routes []Route
	// Partial means that some origin's name was not found, so the route to it is not known.
	Partial bool
}

// Look surveys the network. It waits for names until ctx ends, and sends nothing to the origins.
func Look(ctx context.Context, origins []string) (Survey, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan []netip.Addr, len(origins))
	for _, origin := range origins {
		go func() { answers <- Resolve(ctx, origin) }()
	}
	var s Survey
	for range origins {
		found := <-answers
		s.Partial = s.Partial || len(found) == 0
		for _, to := range found {
			if from, ok := sourceFor(to); ok {
				s.Routes = append(s.Routes, Route{from, to})
			}
		}
		if len(s.Routes) > 0 {
			defer time.AfterFunc(laggardTime, cancel).Stop()
		}
	}
	var err error
	s.Own, err = List()
	s.Kinds = kinds()
	return s, err
}

// Resolve returns the IP addresses of a HOST:PORT, or none if they are not found before ctx ends.
func Resolve(ctx context.Context, addr string) (found []netip.Addr) {
	for _, text := range gate.Addresses(ctx, addr) {
		if ip, err := netip.ParseAddr(text); err == nil {
			found = append(found, ip.Unmap())
		}
	}
	return found
}

// sourceFor asks the routing table, which connecting a UDP socket does without sending anything.
func sourceFor(to netip.Addr) (netip.Addr, bool) {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, 1)))
	if err != nil {
		return netip.Addr{}, false
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), true
}

// Find returns the first of some addresses that is the machine's own.
func (s Survey) Find(ips ...netip.Addr) (Own, bool) {
	for _, ip := range ips {
		if i := slices.IndexFunc(s.Own, func(own Own) bool { return own.Addr() == ip }); i >= 0 {
			return s.Own[i], true
		}
	}
	return Own{}, false
}

// Has reports whether an address sets the machine apart from others: it is its own, and not on a bridge for guests.
func (s Survey) Has(ip netip.Addr) bool {
	own, found := s.Find(ip)
	return found && s.Kinds[own.Device] != GuestBridge
}

// HasFamilyOf reports whether the machine has an address of the same family as another, which peers might dial.
func (s Survey) HasFamilyOf(ip netip.Addr) bool {
	return slices.ContainsFunc(s.Own, func(own Own) bool {
		return own.Addr().Is4() == ip.Is4() && own.Addr().IsGlobalUnicast() && s.Kinds[own.Device] != GuestBridge
	})
}
