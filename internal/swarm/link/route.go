package link

import (
	"encoding/binary"
	"net"
	"syscall"
	"time"
)

// routeLife is how long a link may go on sending in the uplink of a card that its route has left.
const routeLife = 500 * time.Millisecond

// route is the way of one link's packets.
type route struct {
	local, remote net.Addr
	index         int           // of the interface that they leave by
	staleAt       time.Duration // 0 until the kernel has been asked
}

// followRoute keeps a paced link in the uplink of the card that it leaves by. It needs c.writing.
func (c *Client) followRoute(now time.Duration) {
	s, r := c.server, &c.route
	if s.uplinks == nil || now < r.staleAt {
		return
	}
	index := exitIndex(r.local, r.remote)
	moved := r.staleAt == 0 || index != r.index
	r.index, r.staleAt = index, now+routeLife
	if moved {
		card := findCard(index)
		s.locked(func() {
			if !c.ended {
				c.leaveUplink()
				c.uplink = s.uplinks.join(index, card)
			}
		})
	}
}

// leaveUplink needs server.mu.
func (c *Client) leaveUplink() {
	if c.uplink != nil {
		c.server.uplinks.leave(c.uplink, &c.sender)
		c.uplink = nil
	}
}

// exitIndex asks the kernel by which interface a connection's packets leave, which need not be the one with its local address.
// It returns 0 if the kernel does not say.
func exitIndex(local, remote net.Addr) int {
	from, isTCP := local.(*net.TCPAddr)
	to, _ := remote.(*net.TCPAddr)
	if !isTCP || to == nil {
		return 0
	}
	fd, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_RAW|syscall.SOCK_CLOEXEC, syscall.NETLINK_ROUTE)
	if err != nil {
		return 0
	}
	defer syscall.Close(fd)
	if syscall.Sendto(fd, routeRequest(from, to), 0, &syscall.SockaddrNetlink{Family: syscall.AF_NETLINK}) != nil {
		return 0
	}
	answer := make([]byte, 4096)
	n, _, err := syscall.Recvfrom(fd, answer, syscall.MSG_DONTWAIT) // the kernel has answered within Sendto
	if err != nil {
		return 0
	}
	messages, _ := syscall.ParseNetlinkMessage(answer[:n])
	for _, m := range messages {
		attributes, _ := syscall.ParseNetlinkRouteAttr(&m) // none in a refusal
		for _, a := range attributes {
			if a.Attr.Type == syscall.RTA_OIF && len(a.Value) == 4 {
				return int(binary.NativeEndian.Uint32(a.Value))
			}
		}
	}
	return 0
}

// routeRequest is the message of "ip route get TO from FROM".
func routeRequest(from, to *net.TCPAddr) []byte {
	family, source, target := byte(syscall.AF_INET), from.IP.To4(), to.IP.To4()
	if target == nil {
		family, source, target = syscall.AF_INET6, from.IP, to.IP
	}
	order, request := binary.NativeEndian, make([]byte, syscall.SizeofNlMsghdr+syscall.SizeofRtMsg)
	copy(request[syscall.SizeofNlMsghdr:], []byte{family, byte(8 * len(target)), byte(8 * len(source))})
	for kind, ip := range map[uint16]net.IP{syscall.RTA_DST: target, syscall.RTA_SRC: source} {
		request = order.AppendUint16(request, uint16(syscall.SizeofRtAttr+len(ip)))
		request = append(order.AppendUint16(request, kind), ip...)
	}
	order.PutUint32(request, uint32(len(request)))
	order.PutUint16(request[4:], syscall.RTM_GETROUTE)
	order.PutUint16(request[6:], syscall.NLM_F_REQUEST)
	return request
}
