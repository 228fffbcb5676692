package memory

import (
	"io/fs"
	"math"
	"os"
	"path"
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
			text, _ := fs.ReadFile(root, path.Join(dir, "memory.high"))
			if high, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil { // else it is "max", or absent
				lowest = min(lowest, high)
			}
		}
	}
	return lowest
}
