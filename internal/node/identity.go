package node

import (
	"bytes"
	"fmt"
	"os"
	"syscall"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/vfs"
)

// firstRemembered is how many images the first release reported that it would attach from memory.
const firstRemembered = 16

// openLedger gives the data folder its part in the origins' catalogue. The VMs must have been found.
func (n *Node) openLedger() *catalog.Ledger {
	first := catalog.Page{Removed: records.OpenHint[[]string](vfs.OS, n.path("removed.json"), n.log).Get()}
	known := n.resolver.known.Get()
	for _, k := range known[:min(len(known), firstRemembered)] {
		if k.Image.Seq == 0 {
			first.Known = append(first.Known, k.Image.Record)
		}
	}
	if len(known)+len(n.allVMs()) > 0 {
		first.Formerly = n.self.Addr
	}
	return catalog.OpenLedger(catalog.LedgerConfig{
		FS: n.vmFiles, Path: n.path("host.json"), Place: n.place(), Addr: n.self.Addr, VMs: n.digests, First: first, Log: n.log,
	})
}

// place tells the data folder from a copy of it, and from itself with another disk mounted for the VMs.
func (n *Node) place() string {
	machine, _ := os.ReadFile("/etc/machine-id") // a container may have none
	place := bytes.TrimSpace(machine)
	for _, folder := range []string{n.path(), n.path("vms")} {
		var info syscall.Stat_t
		_ = syscall.Stat(folder, &info) // failing makes a new host, which is safe
		place = fmt.Append(place, " ", info.Ino)
	}
	return piece.Sum(place).String()[:16]
}

// digests lists what every disk stands on, kept and refused ones too.
func (n *Node) digests() (digests []piece.Name) {
	for _, v := range n.allVMs() {
		digests = append(digests, v.record.Digest)
	}
	return digests
}
