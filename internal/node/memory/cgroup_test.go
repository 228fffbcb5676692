package memory

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
)

func TestMemoryHighIsFoundAtEveryLevel(t *testing.T) {
	for _, c := range []struct {
		groups, mountRoot string
		want              int64
	}{
		{"0::/slice/node\n", "/", 600},
		{"4:memory:/other\n0::/slice/tight\n", "/", 100},
		{"0::/free\n", "/", math.MaxInt64},
		{"0::/container/slice/tight\n", "/container", 100},
		{"0::/containers/slice\n", "/container", math.MaxInt64},
		{"4:memory:/slice\n", "/", math.MaxInt64},
	} {
		root := fstest.MapFS{
			"proc/self/cgroup":           {Data: []byte(c.groups)},
			"cg/slice/memory.high":       {Data: []byte("600\n")},
			"cg/slice/node/memory.high":  {Data: []byte("max\n")},
			"cg/slice/tight/memory.high": {Data: []byte("100\n")},
			"slice/memory.high":          {Data: []byte("1\n")},
		}
		mounts := []*procfs.MountInfo{{FSType: "ext4", Root: "/", MountPoint: "/"}, {FSType: "cgroup2", Root: c.mountRoot, MountPoint: "/cg"}}
		if got := lowestHigh(root, mounts); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
