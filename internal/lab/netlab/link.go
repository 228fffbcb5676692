package netlab

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// linkQueue is how much waits for a full link before packets are dropped.
const linkQueue = 20 * time.Millisecond

// Shape limits a machine's link to mbit in each direction. 0 lifts the limit.
func (n *Network) Shape(machine int, mbit float64) error {
	qdisc := tokenBucket(mbit, linkQueue)
	if mbit == 0 {
		qdisc = "noqueue"
	}
	return errors.Join(n.setQdisc(port(machine), "eth0", qdisc), n.setQdisc(n.routerOf(machine), port(machine), qdisc))
}

func tokenBucket(mbit float64, queue time.Duration) string {
	const minBurst, minQueue = 128 << 10, 256 << 10 // room for whole 64 KiB offloaded packets
	perMs := int64(mbit * 1e6 / 8 / 1000)
	return fmt.Sprintf("tbf rate %.0fbit burst %d limit %d", mbit*1e6, max(perMs, minBurst), max(queue.Milliseconds()*perMs, minQueue))
}

func (n *Network) setQdisc(namespace, device, qdisc string) error {
	return feed(n.enter(namespace, []string{"tc", "-batch", "-"}), "qdisc replace dev "+device+" root "+qdisc)
}

func (n *Network) routerOf(machine int) string { return routerName(n.plan.Machines[machine].Router) }

// Choke limits only what a machine receives, with a queue so short that its pings stay prompt. Shape undoes it.
func (n *Network) Choke(machine int, mbit float64) error {
	return n.setQdisc(n.routerOf(machine), port(machine), fmt.Sprintf("tbf rate %.0fbit burst 16k latency 20ms", mbit*1e6))
}

// Drop silently loses every packet from one of these machines to one of those.
func (n *Network) Drop(from, to []int) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range from {
		for _, b := range to {
			n.cuts[[2]int{a, b}] = true
		}
	}
	return n.applyCuts()
}

// Rejoin ends every Drop from or to these machines.
func (n *Network) Rejoin(machines []int) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.cuts) == 0 {
		return nil
	}
	maps.DeleteFunc(n.cuts, func(pair [2]int, _ bool) bool {
		return slices.Contains(machines, pair[0]) || slices.Contains(machines, pair[1])
	})
	return n.applyCuts()
}

// applyCuts replaces each router's rules in one transaction.
func (n *Network) applyCuts() error {
	lines := []string{
		"flush ruleset",
		"add table ip lab",
		"add set ip lab cuts { type ipv4_addr . ipv4_addr; }",
		"add chain ip lab crossing { type filter hook forward priority 0; }",
		"add rule ip lab crossing ip saddr . ip daddr @cuts drop",
	}
	if len(n.cuts) > 0 {
		lines = append(lines, "add element ip lab cuts {")
		for pair := range n.cuts {
			lines = append(lines, IP(pair[0])+" . "+IP(pair[1])+",")
		}
		lines = append(lines, "}")
	}
	var err error
	for router := range n.plan.Routers {
		err = errors.Join(err, feed(n.onRouter(router, "nft", "-f", "-"), lines...))
	}
	return err
}
