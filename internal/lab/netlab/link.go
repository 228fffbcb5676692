package netlab

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Shape limits a machine's link to mbit in each direction, with a queue of 20 ms. 0 lifts the limit.
func (n *Network) Shape(machine int, mbit float64) error {
	const minBurst, minQueue = 128 << 10, 256 << 10 // room for whole 64 KiB offloaded packets
	perMs := int(mbit * 1e6 / 8 / 1000)
	qdisc := fmt.Sprintf("tbf rate %.0fbit burst %d limit %d", mbit*1e6, max(perMs, minBurst), max(20*perMs, minQueue))
	if mbit == 0 {
		qdisc = "noqueue"
	}
	return errors.Join(
		feed(n.Enter(machine, "tc", "-batch", "-"), "qdisc replace dev eth0 root "+qdisc),
		feed(n.onRouter("tc", "-batch", "-"), "qdisc replace dev "+port(machine)+" root "+qdisc))
}

// Choke limits only what a machine receives, with a queue so short that its pings stay prompt. Shape undoes it.
func (n *Network) Choke(machine int, mbit float64) error {
	return feed(n.onRouter("tc", "-batch", "-"), fmt.Sprintf("qdisc replace dev %s root tbf rate %.0fbit burst 16k latency 20ms", port(machine), mbit*1e6))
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

// applyCuts replaces the router's rules in one transaction.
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
	return feed(n.onRouter("nft", "-f", "-"), lines...)
}
