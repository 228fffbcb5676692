package grid

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// MaxAlso bounds a Member's further addresses, which every host receives and may try.
const MaxAlso = 3

// JoinAlso returns a Member's Also. That is one text, so that members can be compared.
func JoinAlso(ips []netip.Addr) string {
	texts := make([]string, len(ips))
	for i, ip := range ips {
		texts[i] = ip.String()
	}
	return strings.Join(texts, " ")
}

// CheckAlso fails unless JoinAlso could have made a text.
func CheckAlso(also string) error {
	var ips []netip.Addr
	for text := range strings.FieldsSeq(also) {
		if ip, err := netip.ParseAddr(text); err == nil && len(ips) < MaxAlso {
			ips = append(ips, ip.WithZone(""))
		}
	}
	if JoinAlso(ips) != also {
		return fmt.Errorf("%.80q is not a list of up to %d IP addresses", also, MaxAlso)
	}
	return nil
}

// Alternatives returns the further IP addresses of the member at addr. It leaves out those that another member at that port
// has too, as machines do behind NAT, since a connection could reach either.
func Alternatives(members []Member, addr string) (ips []string) {
	at := slices.IndexFunc(members, func(m Member) bool { return m.Addr == addr })
	if at < 0 {
		return nil
	}
	_, port, _ := net.SplitHostPort(addr)
	for ip := range strings.FieldsSeq(members[at].Also) {
		taken := net.JoinHostPort(ip, port)
		if !slices.ContainsFunc(members, func(m Member) bool {
			return m.Addr != addr && !m.Down && (m.Addr == taken || strings.HasSuffix(m.Addr, ":"+port) && slices.Contains(strings.Fields(m.Also), ip))
		}) {
			ips = append(ips, ip)
		}
	}
	return ips
}
