package process

import (
	"maps"
	"os"
	"slices"

	"github.com/prometheus/procfs"
)

// Descendants lists the living processes that descend from it, parents first.
func (id ID) Descendants() (found []ID) {
	children := byParent(id.Start)
	for parents := []ID{id}; len(parents) > 0; parents = parents[1:] {
		next := children[parents[0].PID]
		delete(children, parents[0].PID)
		found, parents = append(found, next...), append(parents, next...)
	}
	return slices.DeleteFunc(found, func(id ID) bool { return !id.Alive() })
}

// Younger lists the other processes that are no older than this one, whoever started them.
func Younger() []ID {
	all := slices.Concat(slices.Collect(maps.Values(byParent(Of(os.Getpid()).Start)))...)
	return slices.DeleteFunc(all, func(id ID) bool { return id.PID == os.Getpid() })
}

// byParent lists the processes that started at that tick or later, under their parents' PIDs.
func byParent(since uint64) map[int][]ID {
	if !ProcIsOurs() {
		return nil
	}
	all, _ := procfs.AllProcs() // the caller tries again
	children := map[int][]ID{}
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && onHostsClock(stat.Starttime) >= since {
			children[stat.PPID] = append(children[stat.PPID], ID{PID: p.PID, Start: onHostsClock(stat.Starttime)})
		}
	}
	return children
}

// ProcIsOurs is false if /proc numbers the processes of another namespace.
func ProcIsOurs() bool {
	self, err := procfs.Self()
	return err == nil && self.PID == os.Getpid()
}
