// Package netlab builds a closed network: a namespace for each machine, joined by a tree of routers in
// namespaces of their own. Nothing is added to the caller's namespace, and no route leads out.
// It needs root, iproute2 and nsenter, nft for cuts, and /dev/net/tun for delay.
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

// Plan describes a network. Routers and machines are numbered from 0.
type Plan struct {
	Routers  []Router // the first is the root, and is zero
	Machines []Machine
}

// Machine is a machine's link to its router.
type Machine struct {
	Router int
	Mbit   float64 // each way; 0 is no limit
}

// Network is one lab's network.
type Network struct {
	name string // unique on this computer: it has the owner's process ID
	plan Plan

	devices  []*os.File // the ends of the links with delay
	carriers sync.WaitGroup

	mu   sync.Mutex
	cuts map[[2]int]bool // from, to
}

// New builds a network.
func New(plan Plan) (*Network, error) {
	_ = remove(func(name string) bool { // best effort: another lab may be sweeping too
		var owner int
		_, err := fmt.Sscanf(name, prefix+"-%d-", &owner)
		return err == nil && errors.Is(syscall.Kill(owner, 0), syscall.ESRCH)
	})
	n := &Network{name: fmt.Sprintf("%s-%d-%d-", prefix, os.Getpid(), networksMade.Add(1)), plan: plan, cuts: map[[2]int]bool{}}
	if err := n.build(); err != nil {
		return nil, errors.Join(fmt.Errorf("building the network (this needs root and iproute2): %w", err), n.Close())
	}
	return n, nil
}

// Close removes the network.
func (n *Network) Close() error {
	for _, device := range n.devices {
		device.Close()
	}
	n.carriers.Wait()
	return remove(func(name string) bool { return strings.HasPrefix(name, n.name) })
}

// IP is a machine's address.
func IP(machine int) string { return fmt.Sprintf("10.198.%d.%d", machine/250, 1+machine%250) }

// Enter prefixes a command so that it runs on a machine.
func (n *Network) Enter(machine int, argv ...string) []string { return n.enter(port(machine), argv) }

func (n *Network) onRouter(router int, argv ...string) []string {
	return n.enter(routerName(router), argv)
}

func (n *Network) path(namespace string) string { return filepath.Join(namespaceDir, n.name+namespace) }

func (n *Network) enter(namespace string, argv []string) []string {
	return append([]string{"nsenter", "--net=" + n.path(namespace)}, argv...)
}

func port(machine int) string { return fmt.Sprint("m", machine) }

func (n *Network) build() error {
	var namespaces []string
	for i := range n.plan.Routers {
		namespaces = append(namespaces, "netns add "+n.name+routerName(i))
	}
	for i := range n.plan.Machines {
		namespaces = append(namespaces, "netns add "+n.name+port(i))
	}
	if err := feed([]string{"ip", "-batch", "-"}, namespaces...); err != nil {
		return err
	}
	if err := n.buildRouters(); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(2 * runtime.NumCPU())
	for i, m := range n.plan.Machines {
		group.Go(func() error {
			err := feed(n.Enter(i, "ip", "-batch", "-"),
				"link set lo up",
				"link set eth0 addrgenmode none up",
				fmt.Sprintf("addr add %s/32 dev eth0", IP(i)),
				fmt.Sprintf("neigh add %s lladdr %s dev eth0 nud permanent", gateway, gatewayMAC),
				fmt.Sprintf("route add 10.198.0.0/16 via %s dev eth0 onlink congctl cubic", gateway))
			if err != nil || m.Mbit == 0 {
				return err
			}
			return n.Shape(i, m.Mbit)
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
