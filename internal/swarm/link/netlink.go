package link

import (
	"encoding/binary"
	"net"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// exitIndex asks the kernel by which interface a connection's packets leave, which need not be the one with its local address.
// It returns 0 if the kernel does not say.
func exitIndex(local, remote net.Addr) int {
	from, isTCP := local.(*net.TCPAddr)
	to, _ := remote.(*net.TCPAddr)
	if !isTCP || to == nil {
		return 0
	}
	if index := askKernel(unix.RTM_GETROUTE, routeRequest(from, to), unix.SizeofRtMsg, unix.RTA_OIF); len(index) == 4 {
		return int(binary.NativeEndian.Uint32(index))
	}
	return 0
}

// routeRequest is the body of "ip route get TO from FROM ipproto tcp sport PORT dport PORT".
func routeRequest(from, to *net.TCPAddr) []byte {
	family, source, target := byte(unix.AF_INET), from.IP.To4(), to.IP.To4()
	if target == nil {
		family, source, target = unix.AF_INET6, from.IP, to.IP
	}
	request := make([]byte, unix.SizeofRtMsg)
	copy(request, []byte{family, byte(8 * len(target)), byte(8 * len(source))})
	for kind, value := range map[uint16][]byte{
		unix.RTA_SRC: source, unix.RTA_SPORT: binary.BigEndian.AppendUint16(nil, from.AddrPort().Port()),
		unix.RTA_DST: target, unix.RTA_DPORT: binary.BigEndian.AppendUint16(nil, to.AddrPort().Port()),
		unix.RTA_IP_PROTO: {unix.IPPROTO_TCP},
	} {
		request = binary.NativeEndian.AppendUint16(request, uint16(unix.SizeofRtAttr+len(value)))
		request = append(binary.NativeEndian.AppendUint16(request, kind), value...)
		request = append(request, make([]byte, padded(len(value))-len(value))...)
	}
	return request
}

// lowest returns the interface that carries the packets of a VLAN or its like, and otherwise the interface itself.
func lowest(index int) int {
	for seen := []int{index}; ; {
		ask := func(attribute uint16) []byte { return linkAttribute(seen[len(seen)-1], attribute) }
		link := ask(unix.IFLA_LINK)
		if len(link) != 4 || ask(unix.IFLA_LINK_NETNSID) != nil { // the index of another network means nothing here
			return seen[len(seen)-1]
		}
		below := int(binary.NativeEndian.Uint32(link))
		if below == 0 { // a tunnel that is bound to no interface
			return seen[len(seen)-1]
		} else if slices.Contains(seen, below) { // the two ends of a pair name each other
			return below
		}
		seen = append(seen, below)
	}
}

const noQueue = "noqueue"

// queueKind names an interface's root queue. It waits while the kernel reconfigures any interface.
func queueKind(index int) string {
	// Linux would answer RTM_GETQDISC by announcing the qdisc to every listener for changes. This attribute names it in private.
	return strings.TrimRight(string(linkAttribute(index, unix.IFLA_QDISC)), "\x00")
}

// linkAttribute returns one attribute of an interface, or nil.
func linkAttribute(index int, attribute uint16) []byte {
	request := make([]byte, unix.SizeofIfInfomsg)
	binary.NativeEndian.PutUint32(request[4:], uint32(index))
	return askKernel(unix.RTM_GETLINK, request, len(request), attribute)
}

// askKernel returns one attribute of the answer to a routing request, or nil. The attributes follow a header of the given size.
func askKernel(kind uint16, body []byte, header int, attribute uint16) []byte {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	order := binary.NativeEndian
	request, _ := binary.Append(nil, order, unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + len(body)), Type: kind, Flags: unix.NLM_F_REQUEST})
	if unix.Sendto(fd, append(request, body...), 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}) != nil {
		return nil
	}
	answer := make([]byte, 16<<10)
	n, _, err := unix.Recvfrom(fd, answer, unix.MSG_DONTWAIT) // the kernel has answered within Sendto
	if err != nil {
		return nil
	}
	messages, _ := syscall.ParseNetlinkMessage(answer[:n])
	if len(messages) == 0 || messages[0].Header.Type == unix.NLMSG_ERROR {
		return nil
	}
	// The parser knows no header but that of a route, which is the shortest.
	m := syscall.NetlinkMessage{Header: syscall.NlMsghdr{Type: unix.RTM_NEWROUTE}, Data: messages[0].Data[header-unix.SizeofRtMsg:]}
	attributes, _ := syscall.ParseNetlinkRouteAttr(&m)
	for _, a := range attributes {
		if a.Attr.Type == attribute {
			return a.Value
		}
	}
	return nil
}

func padded(size int) int { return (size + unix.RTA_ALIGNTO - 1) &^ (unix.RTA_ALIGNTO - 1) }
