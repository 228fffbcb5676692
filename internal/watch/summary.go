package watch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/grid"
)

const (
	maxImages  = 20
	maxSlowest = 5
	maxListed  = 10
	// slowFor is how long a read over the bound marks its host as slow.
	slowFor = time.Minute
)

// View describes the farm now.
func (w *Watcher) View(query farm.WatchQuery) View {
	v, vms := w.snapshot(query)
	slices.SortFunc(v.Disks, byHost)
	v.Served = w.source.Stats()
	slices.SortFunc(v.Hosts, func(a, b Host) int { return cmp.Or(naturally(a.Rack, b.Rack), naturally(a.Addr, b.Addr)) })
	slices.SortFunc(vms, func(a, b *VM) int {
		if a.Boot != b.Boot {
			return cmp.Compare(b.Boot, a.Boot)
		}
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Host, b.Host))
	})
	v.Images = sumImages(vms)
	for _, vm := range vms {
		if vm.inProgress() {
			if v.Counts.Booting++; len(v.Booting) < maxListed {
				v.Booting = append(v.Booting, *vm)
			}
		}
		if vm.Name == query.VM {
			v.Named = append(v.Named, *vm)
		}
	}
	slices.SortStableFunc(v.Named, func(a, b VM) int { return b.Attached.Compare(a.Attached) })
	v.Named = v.Named[:min(len(v.Named), maxListed)]
	return v
}

// snapshot returns a view with its hosts, and VMs that will not change.
func (w *Watcher) snapshot(query farm.WatchQuery) (View, []*VM) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.look()
	// JSON shows lists as lists even when they are empty.
	v := View{Taken: time.Now(), Started: w.started, Total: w.total, Samples: append([]Sample{}, w.samples...),
		Hosts: make([]Host, 0, len(w.hosts)), Booting: []VM{}, Named: []VM{}}
	if query.Disks {
		v.Disks = w.disks(query.Image)
	}
	suspectedBy := map[string]int{}
	for _, h := range w.hosts {
		if h.Drain == grid.Drained {
			v.Counts.Drained++
			continue
		}
		if h.Down {
			v.Counts.Missing++
			continue
		}
		v.Counts.Up++
		v.Counts.VMs += len(h.vms)
		for _, suspect := range h.Report.Suspects {
			suspectedBy[suspect]++
		}
	}
	// One witness is too few where there can be two: a host on a bad link suspects everyone.
	witnesses := min(2, max(1, v.Counts.Up-1))
	vms := slices.Clone(w.ended)
	for _, h := range w.hosts {
		out := Host{Addr: h.Addr, Name: h.Report.Hostname, Rack: h.Rack, State: Up, VMs: len(h.vms)}
		for _, vm := range h.vms {
			vm := *vm
			vm.HostMissing = h.Down
			if vms = append(vms, &vm); vm.Booting {
				out.State = Booting
			}
		}
		switch {
		case h.Drain == grid.Drained:
			out.State = Drained
		case h.Down:
			out.State, out.Why = Missing, fmt.Sprint("not checked in for ", time.Since(h.Since).Round(time.Second))
		case h.Clash:
			out.State, out.Why = Slow, "several hosts have this address: give each its own with --advertise"
		case suspectedBy[h.Addr] >= witnesses:
			out.State, out.Why = Slow, fmt.Sprintf("suspected by %d of its neighbours", suspectedBy[h.Addr])
		case time.Since(h.slowRead) < slowFor:
			out.State, out.Why = Slow, fmt.Sprintf("a read took over 2 s, %v ago", time.Since(h.slowRead).Round(time.Second))
		case h.Drain == grid.Draining:
			out.State = Draining
		}
		if v.Hosts = append(v.Hosts, out); out.State == Slow {
			v.Counts.Slow++
		}
	}
	return v, vms
}

// sumImages takes VMs with the slowest boot first.
func sumImages(vms []*VM) []Image {
	byImage := map[string][]*VM{} // a name is bound to one digest for good
	for _, vm := range vms {
		byImage[vm.Image] = append(byImage[vm.Image], vm)
	}
	delete(byImage, "") // disks whose records cannot be read
	images := []Image{}
	for _, name := range slices.Sorted(maps.Keys(byImage)) {
		images = append(images, sumImage(byImage[name]))
	}
	slices.SortStableFunc(images, func(a, b Image) int { return b.LastAttached.Compare(a.LastAttached) })
	return images[:min(len(images), maxImages)]
}

func sumImage(vms []*VM) Image {
	image := Image{Name: vms[0].Image, Digest: vms[0].Digest, Slowest: []VM{}}
	for _, vm := range vms {
		if vm.Attached.After(image.LastAttached) {
			image.LastAttached = vm.Attached
		}
		if vm.Boot > 0 {
			if image.Boots++; image.Boots <= maxSlowest {
				image.Slowest = append(image.Slowest, *vm)
			}
		}
		if vm.inProgress() {
			image.Booting++
		}
		image.Reads += vm.Reads
		image.SlowReads += vm.SlowReads
		image.FailedReads += vm.FailedReads
		image.FromPeers += vm.FromPeers
		image.FromOrigins += vm.FromOrigins
	}
	image.MedianBoot = vms[image.Boots/2].Boot
	return image
}

// naturally puts rack2 before rack10.
func naturally(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b)) }
