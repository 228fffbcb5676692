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
		root := fstest.MapFS{
			"proc/self/cgroup":        {Data: []byte("0::/jobs/node\n")},
			"cg/jobs/node/memory.max": {Data: []byte("max\n")},
			"cg/jobs/memory.max":      {Data: fmt.Appendln(nil, limit)},
			"cg/jobs/memory.current":  {Data: fmt.Appendln(nil, c.vms+c.files)},
			"cg/jobs/memory.stat":     {Data: fmt.Appendf(nil, "anon %d\ninactive_file %d\n", c.vms, c.files)},
		}
		groups := limitedGroups(root, []*procfs.MountInfo{{Root: "/", MountPoint: "/cg", FSType: "cgroup2"}})
		k := NewKeeper(limit / 2)
		k.measure = func() usage { return measure(groups) }
		if free, _ := k.divide(); free < 0 != c.givesWay {
			t.Errorf("%+v: decoded pieces may take %d bytes more", c, free)
		}
	}
}
