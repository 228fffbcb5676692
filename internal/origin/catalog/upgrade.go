package catalog

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

// The first release's files, which knew a host by its address. They are read at every start, and never written.
const (
	firstHolds      = "holds.json"
	firstRemembered = "remembered.json"
	firstPeers      = "peers.json"
)

// readFirstRelease makes a host, with its address for an ID, of each that held or remembered an image.
// It covers all of that release's images, whose Seq is 0, until the upgraded node takes its place.
func (r *Replica) readFirstRelease() (Facts, error) {
	holds, holdsErr := read[map[piece.Name][]string](r, firstHolds)
	remembered, rememberedErr := read[map[piece.Name][]string](r, firstRemembered)
	peers, peersErr := read[map[string]bool](r, firstPeers)
	f := Facts{Hosts: map[string]Host{}, Members: map[string]Member{}}
	for _, addresses := range remembered {
		for _, addr := range addresses {
			f.Hosts[addr] = Host{Statement: Statement{Addr: addr}}
		}
	}
	for digest, addresses := range holds {
		for _, addr := range addresses {
			f.Hosts[addr] = Host{Statement: Statement{Addr: addr, Uses: []piece.Name{digest}}}.join(f.Hosts[addr])
		}
	}
	for addr, answered := range peers {
		if f.Members[addr] = 0; !answered {
			f.Members[addr] = 1
		}
	}
	return f, errors.Join(holdsErr, rememberedErr, peersErr)
}

// InUse lists what VMs stand on, as saved in a store's folder. Its origin may be running.
func InUse(disk vfs.FS, dir string) (digests []piece.Name, err error) {
	hosts, err := statefile.Read[map[string]Host](disk, filepath.Join(dir, hostsFile), fileVersion)
	for _, host := range hosts {
		digests = append(digests, host.Uses...)
	}
	if errors.Is(err, fs.ErrNotExist) {
		var holds map[piece.Name][]string
		if holds, err = statefile.Read[map[piece.Name][]string](disk, filepath.Join(dir, firstHolds), fileVersion); errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		digests = slices.Collect(maps.Keys(holds))
	}
	slices.SortFunc(digests, compareDigests)
	return slices.Compact(digests), err
}

// Succeed drops the first release's record of an address, once the node that had it has spoken for itself.
func (r *Replica) Succeed(addr string) {
	r.mu.RLock()
	old, known := r.hosts.rows[addr]
	r.mu.RUnlock()
	if known {
		r.apply(Facts{Hosts: map[string]Host{addr: old.forget()}})
	}
}
