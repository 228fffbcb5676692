package memory

import (
	"fmt"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
)

func TestTheNodeMakesWayInACgroupThatItsVMsFill(t *testing.T) {
	const limit = 1 << 30
	for _, c := range []struct {
		vms, files int64
		givesWay   bool
	}{{limit / 4, 0, false}, {limit / 4, limit / 4 * 3, false}, {limit - limit/64, 0, true}} {
		for version, host := range map[string]struct {
			root   fstest.MapFS
			mounts []*procfs.MountInfo
		}{
			"v2": {fstest.MapFS{
				"proc/self/cgroup":        {Data: []byte("0::/jobs/node\n")},
				"cg/jobs/node/memory.max": {Data: []byte("max\n")},
				"cg/jobs/memory.max":      {Data: fmt.Appendln(nil, limit)},
				"cg/jobs/memory.current":  {Data: fmt.Appendln(nil, c.vms+c.files)},
				"cg/jobs/memory.stat":     {Data: fmt.Appendf(nil, "anon %d\ninactive_file %d\n", c.vms, c.files)},
			}, []*procfs.MountInfo{{Root: "/", MountPoint: "/cg", FSType: "cgroup2"}}},
			"v1": {fstest.MapFS{
				"proc/self/cgroup":                   {Data: []byte("5:cpu:/other\n4:pids,memory:/jobs/node\n0::/\n")},
				"cg/jobs/node/memory.limit_in_bytes": {Data: []byte("9223372036854771712\n")},
				"cg/jobs/memory.limit_in_bytes":      {Data: fmt.Appendln(nil, limit)},
				"cg/jobs/memory.usage_in_bytes":      {Data: fmt.Appendln(nil, c.vms+c.files)},
				"cg/jobs/memory.stat":                {Data: fmt.Appendf(nil, "inactive_file 0\ntotal_inactive_file %d\n", c.files)},
			}, []*procfs.MountInfo{
				{Root: "/", MountPoint: "/unified", FSType: "cgroup2"},
				{Root: "/", MountPoint: "/cg", FSType: "cgroup", SuperOptions: map[string]string{"pids": "", "memory": ""}},
			}},
		} {
			groups := limitedGroups(host.root, host.mounts)
			a := NewAllocator(limit / 2)
			a.measure = func() usage { return measure(groups) }
			if free, _ := a.divide(); free < 0 != c.givesWay || len(groups) != 1 {
				t.Errorf("%s, %+v: in %d limited groups, decoded pieces may take %d bytes more", version, c, len(groups), free)
			}
		}
	}
}
