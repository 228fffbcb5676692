// Package netlab builds a closed network: a namespace for each machine, joined by a router in a
// namespace of its own. Nothing is added to the caller's namespace, and no route leads out.
// It needs root, iproute2 and nsenter, and nft for cuts.
package netlab

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
)

const (
	namespaceDir = "/run/netns"
	prefix       = "swarmlab"
	gateway      = "10.198.255.254"
	gatewayMAC   = "02:00:0a:c6:ff:fe"
	machineMAC   = "02:00:0a:c6:00:01" // every link is a wire of its own, so one address serves all
)

var networksMade atomic.Int64

// Network is one lab's network. Its machines are numbered from 0.
type Network struct {
	name string // unique on this computer: it has the owner's process ID

	mu   sync.Mutex
	cuts map[[2]int]bool // from, to
}

// New builds a network whose machine i has a link of mbit[i] Mb/s, or no limit if that is 0.
func New(mbit []float64) (*Network, error) {
	_ = remove(func(name string) bool { // best effort: another lab may be sweeping too
		var owner int
		_, err := fmt.Sscanf(name, prefix+"-%d-", &owner)
		return err == nil && errors.Is(syscall.Kill(owner, 0), syscall.ESRCH)
	})
	n := &Network{name: fmt.Sprintf("%s-%d-%d-", prefix, os.Getpid(), networksMade.Add(1)), cuts: map[[2]int]bool{}}
	if err := n.build(mbit); err != nil {
		return nil, errors.Join(fmt.Errorf("building the network (this needs root and iproute2): %w", err), n.Close())
	}
	return n, nil
}

// Close removes the network.
func (n *Network) Close() error {
	return remove(func(name string) bool { return strings.HasPrefix(name, n.name) })
}

// IP is a machine's address.
func IP(machine int) string { return fmt.Sprintf("10.198.%d.%d", machine/250, 1+machine%250) }

// Enter prefixes a command so that it runs on a machine.
func (n *Network) Enter(machine int, argv ...string) []string { return n.enter(port(machine), argv) }

func (n *Network) onRouter(argv ...string) []string { return n.enter("router", argv) }

func (n *Network) enter(namespace string, argv []string) []string {
	return append([]string{"nsenter", "--net=" + filepath.Join(namespaceDir, n.name+namespace)}, argv...)
}

func port(machine int) string { return fmt.Sprint("m", machine) }

func (n *Network) build(mbit []float64) error {
	namespaces, ports := []string{"netns add " + n.name + "router"}, []string{"link set lo up"}
	for i := range mbit {
		namespaces = append(namespaces, "netns add "+n.name+port(i))
		ports = append(ports,
			fmt.Sprintf("link add name %s address %s type veth peer name eth0 address %s netns %s", port(i), gatewayMAC, machineMAC, n.name+port(i)),
			fmt.Sprintf("link set dev %s addrgenmode none up", port(i)),
			fmt.Sprintf("neigh add %s lladdr %s dev %s nud permanent", IP(i), machineMAC, port(i)),
			fmt.Sprintf("route add %s dev %s", IP(i), port(i)))
	}
	if err := feed([]string{"ip", "-batch", "-"}, namespaces...); err != nil {
		return err
	}
	if err := errors.Join(feed(n.onRouter("tee", "/proc/sys/net/ipv4/ip_forward"), "1"), feed(n.onRouter("ip", "-batch", "-"), ports...)); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(2 * runtime.NumCPU())
	for i, rate := range mbit {
		group.Go(func() error {
			err := feed(n.Enter(i, "ip", "-batch", "-"),
				"link set lo up",
				"link set eth0 addrgenmode none up",
				fmt.Sprintf("addr add %s/32 dev eth0", IP(i)),
				fmt.Sprintf("neigh add %s lladdr %s dev eth0 nud permanent", gateway, gatewayMAC),
				fmt.Sprintf("route add 10.198.0.0/16 via %s dev eth0 onlink congctl cubic", gateway))
			if err != nil || rate == 0 {
				return err
			}
			return n.Shape(i, rate)
		})
	}
	return group.Wait()
}

func remove(chosen func(name string) bool) error {
	entries, _ := os.ReadDir(namespaceDir) // missing if no namespace was ever made
	var lines []string
	for _, entry := range entries {
		if chosen(entry.Name()) {
			lines = append(lines, "netns del "+entry.Name())
		}
	}
	if lines == nil {
		return nil
	}
	return feed([]string{"ip", "-force", "-batch", "-"}, lines...)
}

// feed gives lines to a tool, which a terminal's Ctrl-C must not interrupt.
func feed(tool []string, lines ...string) error {
	cmd := exec.Command(tool[0], tool[1:]...)
	cmd.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %.300s", strings.Join(tool, " "), err, bytes.TrimSpace(out))
	}
	return nil
}
