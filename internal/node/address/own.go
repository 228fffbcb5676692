package address

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Own is one of this machine's addresses.
type Own struct {
	netip.Prefix // the address, with the length of its subnet
	Device       int
	Temporary    bool // an IPv6 privacy address
	Deprecated   bool
}

// Subnet is the best guess at a rack, since most farms route between racks. It is "" if there is no room for a second host:
// clouds and container networks give such a subnet to every machine.
func (o Own) Subnet() string {
	if !o.IsValid() || o.Addr().BitLen()-o.Bits() <= 2 {
		return ""
	}
	return o.Masked().String()
}

// List returns the addresses that are ready for use, other than those that are valid only on their link.
func List() ([]Own, error) {
	dump, err := syscall.NetlinkRIB(syscall.RTM_GETADDR, syscall.AF_UNSPEC)
	var messages []syscall.NetlinkMessage
	if err == nil {
		messages, err = syscall.ParseNetlinkMessage(dump)
	}
	if err != nil {
		return nil, fmt.Errorf("listing this machine's addresses: %w", err)
	}
	var all []Own
	for i := range messages {
		if own, ready := parse(&messages[i]); ready && !own.Addr().IsLinkLocalUnicast() {
			all = append(all, own)
		}
	}
	return all, nil
}

func parse(m *syscall.NetlinkMessage) (own Own, ready bool) {
	attributes, err := syscall.ParseNetlinkRouteAttr(m)
	var head unix.IfAddrmsg
	if err != nil || m.Header.Type != syscall.RTM_NEWADDR {
		return own, false
	} else if _, err := binary.Decode(m.Data, binary.NativeEndian, &head); err != nil {
		return own, false
	}
	var ip netip.Addr
	for _, a := range attributes {
		// On a point-to-point link, IFA_ADDRESS is the other end's.
		if a.Attr.Type == unix.IFA_LOCAL || a.Attr.Type == unix.IFA_ADDRESS && !ip.IsValid() {
			ip, _ = netip.AddrFromSlice(a.Value)
		}
	}
	own = Own{
		Prefix: netip.PrefixFrom(ip, int(head.Prefixlen)), Device: int(head.Index), Temporary: ip.Is6() && head.Flags&unix.IFA_F_TEMPORARY != 0,
		Deprecated: head.Flags&unix.IFA_F_DEPRECATED != 0,
	}
	return own, ip.IsValid() && head.Flags&(unix.IFA_F_TENTATIVE|unix.IFA_F_DADFAILED) == 0
}

// Kind says how likely a device is to lead to peers. The likeliest is the lowest.
type Kind int

// The kinds of device.
const (
	Ordinary Kind = iota
	Tunnel
	GuestBridge
)

// kinds returns the kind of each device, by its index.
func kinds() map[int]Kind {
	devices, _ := net.Interfaces() // without them, all count as ordinary
	found := map[int]Kind{}
	for _, device := range devices {
		if isGuestBridge(device.Name) {
			found[device.Index] = GuestBridge
		} else if device.Flags&net.FlagPointToPoint != 0 || len(device.HardwareAddr) == 0 && device.Flags&net.FlagLoopback == 0 {
			found[device.Index] = Tunnel
		}
	}
	return found
}

func isGuestBridge(name string) bool {
	return strings.HasPrefix(name, "virbr") || strings.HasPrefix(name, "docker")
}
