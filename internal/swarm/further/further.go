// Package further handles the addresses at which a host can be reached besides the one that names it in the roster.
package further

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"swarmboot/internal/swarm/grid"
)

// Max bounds a Member's further addresses, which every host receives and may try.
const Max = 3

// Join returns a Member's Also. That is one text, so that members can be compared.
func Join(ips []netip.Addr) string {
	texts := make([]string, len(ips))
	for i, ip := range ips {
		texts[i] = ip.String()
	}
	return strings.Join(texts, " ")
}

// Check fails unless Join could have made a text.
func Check(also string) error {
	var ips []netip.Addr
	for text := range strings.FieldsSeq(also) {
		if ip, err := netip.ParseAddr(text); err == nil && len(ips) < Max {
			ips = append(ips, ip.WithZone(""))
		}
	}
	if Join(ips) != also {
		return fmt.Errorf("%.80q is not a list of up to %d IP addresses", also, Max)
	}
	return nil
}

// Of returns the further IP addresses of the member at addr. It leaves out those that another member at that port
// has too, as machines do behind NAT, since a connection could reach either.
func Of(members []grid.Member, addr string) (ips []string) {
	at := slices.IndexFunc(members, func(m grid.Member) bool { return m.Addr == addr })
	if at < 0 {
		return nil
	}
	_, port, _ := net.SplitHostPort(addr)
	for ip := range strings.FieldsSeq(members[at].Also) {
		taken := net.JoinHostPort(ip, port)
		if !slices.ContainsFunc(members, func(m grid.Member) bool {
			return m.Addr != addr && !m.Down && (m.Addr == taken || strings.HasSuffix(m.Addr, ":"+port) && slices.Contains(strings.Fields(m.Also), ip))
		}) {
			ips = append(ips, ip)
		}
	}
	return ips
}
