package node

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/identity"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/grid"
)

// firstRemembered is how many images 0.1.0 reported that it would attach from memory.
const firstRemembered = 16

// openIdentity opens the host's own record of its identity and its images: see package identity. The disks must have been opened.
func (n *Node) openIdentity(where identity.Location) *identity.Host {
	first := identity.State{Removed: records.OpenHint[[]string](vfs.OS, n.path("removed.json"), n.log).Get()}
	known := n.resolver.known.Get()
	for _, k := range known[:min(len(known), firstRemembered)] {
		if k.Image.Seq == 0 {
			first.Known = append(first.Known, k.Image.Record)
		}
	}
	if len(known)+len(n.disks.Names()) > 0 {
		first.Formerly = where.Addr
	}
	return identity.Open(identity.Config{
		FS: n.dir.Files, Path: n.path("host.json"), MarkPath: n.path("vms", ".mark"), Place: n.place(), Location: where, Machine: n.machine(),
		VMs: n.disks.Digests, Drained: func() bool { return n.drain.on.Load() && n.drainState(n.disks.Guests()) == grid.Drained },
		Ephemeral: n.config.Ephemeral, First: first, Log: n.log,
	})
}

// place returns a value that differs between the data folder and any copy of it. The roots of two volumes
// may have the same inode number, so the host also keeps a mark in vms.
func (n *Node) place() string {
	machine, _ := os.ReadFile("/etc/machine-id") // a container may have none
	place := bytes.TrimSpace(machine)
	for _, folder := range []string{n.path(), n.path("vms")} {
		var info syscall.Stat_t
		_ = syscall.Stat(folder, &info) // after a failure the folder counts as a new host's, which is safe
		place = fmt.Append(place, " ", info.Ino)
	}
	return piece.Sum(place).String()[:16]
}

// machine returns what distinguishes the host from a clone that has both its whole disk and its address.
func (n *Node) machine() identity.Machine {
	m := identity.Machine{Cards: networkCards(os.DirFS("/sys/class/net"))}
	var folder syscall.Stat_t
	boot := process.Boot()
	if boot != "" && syscall.Stat(n.path(), &folder) == nil {
		m.Boot = fmt.Sprintf("%s %d", boot, folder.Dev)
	}
	return m
}

// networkCards lists the hardware addresses in sysfs. Those of bridges and bonds come from files that a clone has too,
// so virtual interfaces count only where there are no others, as in a container.
func networkCards(net fs.FS) []string {
	var cards, virtual []string
	names, _ := fs.Glob(net, "*") // the pattern is well formed
	for _, name := range names {
		text, err := fs.ReadFile(net, name+"/bonding_slave/perm_hwaddr") // a card in a bond shows the bond's address
		if err != nil {
			text, _ = fs.ReadFile(net, name+"/address") // a tunnel has none
		}
		address := string(bytes.TrimSpace(text))
		if strings.Trim(address, "0:") == "" {
			continue
		}
		virtual = append(virtual, address)
		if _, err := fs.Stat(net, name+"/device"); err == nil {
			cards = append(cards, address)
		}
	}
	if len(cards) == 0 {
		return virtual
	}
	return cards
}
