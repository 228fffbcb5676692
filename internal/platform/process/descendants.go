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

// All lists the processes that are in sight.
func All() []ID { return slices.Concat(slices.Collect(maps.Values(byParent(0)))...) }

// Lineage lists the process, its parent, and so on up to the first.
func (id ID) Lineage() (line []ID) {
	for stat, err := Stat(id.PID); err == nil; stat, err = Stat(stat.PPID) {
		line = append(line, ID{PID: stat.PID, Start: onHostsClock(stat.Starttime)})
	}
	return line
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
