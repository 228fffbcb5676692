package memory

import (
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// cgroupLimit is the size at which the kernel kills or throttles this process's cgroup.
func cgroupLimit() int64 {
	kills, err := memlimit.FromCgroup()
	if err != nil {
		kills = math.MaxInt64
	}
	mounts, _ := procfs.GetMounts() // with no /proc, no limit is known
	return min(int64(kills), lowestHigh(os.DirFS("/"), mounts))
}

// lowestHigh returns the least memory.high of this process's cgroup and those above it. Only cgroup v2 has that.
func lowestHigh(root fs.FS, mounts []*procfs.MountInfo) int64 {
	lowest := int64(math.MaxInt64)
	for _, dir := range cgroupsOf(root, mounts) {
		lowest = min(lowest, readLimit(root, dir, "memory.high"))
	}
	return lowest
}

// cgroupsOf returns the folders of this process's v2 cgroup and those above it.
func cgroupsOf(root fs.FS, mounts []*procfs.MountInfo) (dirs []string) {
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	_, own, _ := strings.Cut("\n"+string(groups), "\n0::")
	own, _, _ = strings.Cut(own, "\n")
	for _, mount := range mounts {
		below, visible := strings.CutPrefix(own+"/", strings.TrimSuffix(mount.Root, "/")+"/")
		if mount.FSType != "cgroup2" || !visible {
			continue
		}
		dir := path.Join(".", mount.MountPoint)
		for name := range strings.SplitSeq("/"+below, "/") {
			dir = path.Join(dir, name)
			dirs = append(dirs, dir)
		}
	}
	return slices.Compact(dirs)
}

func readLimit(root fs.FS, dir, file string) int64 {
	if limit, ok := readNumber(root, dir, file); ok {
		return limit
	}
	return math.MaxInt64 // it is "max", or absent
}

func readNumber(root fs.FS, dir, file string) (int64, bool) {
	text, _ := fs.ReadFile(root, path.Join(dir, file))
	n, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return n, err == nil
}

// limitedGroup is a cgroup whose memory the node may share with its VMs.
type limitedGroup struct {
	root  fs.FS
	dir   string
	limit int64
}

func limitedGroups(root fs.FS, mounts []*procfs.MountInfo) (groups []limitedGroup) {
	for _, dir := range cgroupsOf(root, mounts) {
		if limit := min(readLimit(root, dir, "memory.max"), readLimit(root, dir, "memory.high")); limit < math.MaxInt64 {
			groups = append(groups, limitedGroup{root, dir, limit})
		}
	}
	return groups
}

// tighten puts the group in the machine's place, if a smaller fraction of it is available.
func (g limitedGroup) tighten(now usage) usage {
	used, _ := readNumber(g.root, g.dir, "memory.current")
	stat, _ := fs.ReadFile(g.root, path.Join(g.dir, "memory.stat"))
	for line := range strings.Lines(string(stat)) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), " "); name {
		case "active_file", "inactive_file", "slab_reclaimable": // the kernel takes these back first
			bytes, _ := strconv.ParseInt(value, 10, 64)
			used -= bytes
		}
	}
	if available := g.limit - used; float64(available)/float64(g.limit) < float64(now.available)/float64(now.machine) {
		now.machine, now.available = g.limit, available
	}
	return now
}
