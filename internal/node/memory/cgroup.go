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
	for _, dir := range cgroupV2.groupsOf(root, mounts) {
		lowest = min(lowest, readLimit(root, dir, "memory.high"))
	}
	return lowest
}

// hierarchy is where one version of cgroups accounts for memory.
type hierarchy struct {
	fsType      string
	controller  string   // as /proc/self/cgroup and the mount's options name it; v2 has none
	limits      []string // files
	used        string   // a file
	reclaimable []string // lines of memory.stat, which the kernel takes back first
}

var (
	cgroupV1 = hierarchy{"cgroup", "memory", []string{"memory.limit_in_bytes"}, "memory.usage_in_bytes", []string{"total_active_file", "total_inactive_file"}}
	cgroupV2 = hierarchy{"cgroup2", "", []string{"memory.max", "memory.high"}, "memory.current", []string{"active_file", "inactive_file", "slab_reclaimable"}}
)

// unlimited is beyond any machine. For no limit, v1 shows a number that depends on the size of a page.
const unlimited = 1 << 62

// groupsOf returns the folders of this process's cgroup and those above it.
func (h hierarchy) groupsOf(root fs.FS, mounts []*procfs.MountInfo) (dirs []string) {
	own := h.ownGroup(root)
	for _, mount := range mounts {
		below, visible := strings.CutPrefix(own+"/", strings.TrimSuffix(mount.Root, "/")+"/")
		_, controls := mount.SuperOptions[h.controller]
		if mount.FSType != h.fsType || !visible || !controls && h.controller != "" {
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

func (h hierarchy) ownGroup(root fs.FS) string {
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.SplitSeq(string(groups), "\n") {
		if fields := strings.SplitN(line, ":", 3); len(fields) == 3 && slices.Contains(strings.Split(fields[1], ","), h.controller) {
			return fields[2]
		}
	}
	return ""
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
	hierarchy
	root  fs.FS
	dir   string
	limit int64
}

func limitedGroups(root fs.FS, mounts []*procfs.MountInfo) (groups []limitedGroup) {
	for _, h := range []hierarchy{cgroupV1, cgroupV2} {
		for _, dir := range h.groupsOf(root, mounts) {
			limit := int64(unlimited)
			for _, file := range h.limits {
				limit = min(limit, readLimit(root, dir, file))
			}
			if limit < unlimited {
				groups = append(groups, limitedGroup{h, root, dir, limit})
			}
		}
	}
	return groups
}

// tighten puts the group in the machine's place, if a smaller fraction of it is available.
func (g limitedGroup) tighten(now usage) usage {
	used, _ := readNumber(g.root, g.dir, g.used)
	stat, _ := fs.ReadFile(g.root, path.Join(g.dir, "memory.stat"))
	for line := range strings.Lines(string(stat)) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); slices.Contains(g.reclaimable, name) {
			bytes, _ := strconv.ParseInt(value, 10, 64)
			used -= bytes
		}
	}
	if available := g.limit - used; float64(available)/float64(g.limit) < float64(now.available)/float64(now.machine) {
		now.machine, now.available = g.limit, available
	}
	return now
}
