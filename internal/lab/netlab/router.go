package netlab

import (
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// uplink is the device by which a router reaches its parent.
const uplink = "uplink"

// Router is a rack's or a site's switch, with its link to the router above it.
type Router struct {
	Parent    int     // an earlier router
	Mbit      float64 // each way; 0 is no limit
	RoundTrip time.Duration
}

func routerName(router int) string {
	if router == 0 {
		return "router"
	}
	return fmt.Sprint("router", router)
}

// downlink is the device by which a router's parent reaches it.
func downlink(router int) string { return fmt.Sprint("r", router) }

// buildRouters makes every link, and the routes: to a machine down the tree, and to anything else up it.
func (n *Network) buildRouters() error {
	commands := make([][]string, len(n.plan.Routers))
	add := func(router int, format string, args ...any) {
		commands[router] = append(commands[router], fmt.Sprintf(format, args...))
	}
	for i, r := range n.plan.Routers {
		add(i, "link set lo up")
		if i == 0 {
			continue
		}
		if r.RoundTrip == 0 { // without ARP a device sends to its own address, so both ends have the same
			add(r.Parent, "link add name %s address %s type veth peer name %s address %[2]s netns %[4]s", downlink(i), gatewayMAC, uplink, n.name+routerName(i))
		} else if err := n.delayLine(i); err != nil {
			return err
		}
		const raise = "link set dev %s addrgenmode none arp off txqueuelen %d up"
		add(r.Parent, raise, downlink(i), packetsInLine)
		add(i, raise, uplink, packetsInLine)
		add(i, "route add default dev %s", uplink)
	}
	for i, m := range n.plan.Machines {
		add(m.Router, "link add name %s address %s type veth peer name eth0 address %s netns %s", port(i), gatewayMAC, machineMAC, n.name+port(i))
		add(m.Router, "link set dev %s addrgenmode none up", port(i))
		add(m.Router, "neigh add %s lladdr %s dev %s nud permanent", IP(i), machineMAC, port(i))
		add(m.Router, "route add %s dev %s", IP(i), port(i))
		for below := m.Router; below > 0; below = n.plan.Routers[below].Parent {
			add(n.plan.Routers[below].Parent, "route add %s dev %s", IP(i), downlink(below))
		}
	}
	for i, lines := range commands { // parents first, since they make their children's devices
		if err := errors.Join(feed(n.onRouter(i, "tee", "/proc/sys/net/ipv4/ip_forward"), "1"), feed(n.onRouter(i, "ip", "-batch", "-"), lines...), n.shapeUplink(i)); err != nil {
			return err
		}
	}
	return nil
}

// shapeUplink gives the link a queue of at least its round trip, which TCP needs to fill it.
func (n *Network) shapeUplink(router int) error {
	r := n.plan.Routers[router]
	if r.Mbit == 0 {
		return nil
	}
	qdisc := tokenBucket(r.Mbit, max(linkQueue, r.RoundTrip))
	return errors.Join(n.setQdisc(routerName(router), uplink, qdisc), n.setQdisc(routerName(r.Parent), downlink(router), qdisc))
}

// Crossed is the bytes that have come down a router's link, and gone up it, with headers.
func (n *Network) Crossed(router int) (in, out int64, err error) {
	err = inNamespace(n.path(routerName(router)), func() error {
		thread, err := procfs.NewFS("/proc/thread-self")
		if err != nil {
			return err
		}
		devices, err := thread.NetDev()
		in, out = int64(devices[uplink].RxBytes), int64(devices[uplink].TxBytes)
		return err
	})
	return in, out, err
}
