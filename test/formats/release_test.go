package formats

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

// firstRelease had no tags, jobs, commits or drain, so its fixture was made without those steps of the script write.
const firstRelease = "0.1.0"

// eachRelease runs a test on each fixture that the whole script made. The others have no job or commit.
func eachRelease(t *testing.T, test func(t *testing.T, dir string)) {
	for _, version := range must.Get(os.ReadDir("testdata")) {
		if name := version.Name(); name != "1" && name != "2" && name != firstRelease {
			t.Run(name, func(t *testing.T) { test(t, copyOf(t, name)) })
		}
	}
}

func TestAReleasesHostServesItsDisksFromItsCacheAlone(t *testing.T) {
	eachRelease(t, func(t *testing.T, dir string) {
		silent := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		defer silent.Close()
		n := startNode(t, dir, silent.Addr().String())
		defer func() { must.Do(n.Close()) }()
		disk := func(vm string) nodeapi.Disk { return *must.Get(n.API().Disk(t.Context(), vm)) }

		poll.Wait{Limit: time.Minute, Every: 10 * time.Millisecond}.Until(t, "the dead job's disk is kept", func() bool { return disk("job").Kept })
		for _, vm := range []string{"written", "kept", "job"} {
			expect(t, disk(vm), dir, "written.sha256")
		}
		if d := disk("written"); d.Kept || d.Tag != "latest" || d.OverlayLimit != 1<<30 || d.TTLSeconds != 0 || d.Clients != 0 {
			t.Errorf("the attached disk is %+v", d)
		}
		if d := disk("kept"); !d.Kept || d.TTLSeconds != (876000*time.Hour).Seconds() {
			t.Errorf("the kept disk is %+v", d)
		}
		if d := disk("holder"); !d.ReadOnly || d.Image != "old" || d.Refused != "" {
			t.Errorf("the read-only disk is %+v", d)
		}
		if status := must.Get(n.Status(t.Context())); status.Drain != grid.Draining || status.Cache.Damaged > 0 {
			t.Errorf("the host is %q, with the cache %+v", status.Drain, status.Cache)
		}
	})
}

func TestAReleasesCommitsAndTagMovesAreKept(t *testing.T) {
	eachRelease(t, func(t *testing.T, dir string) {
		must.Do(os.RemoveAll(filepath.Join(dir, "node")))
		n, operator, stop := start(t, dir)
		defer stop()
		expect(t, must.Get(n.API().Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "committed"})), dir, "written.sha256")
		var images []string
		for _, move := range must.Get(operator.List(t.Context())).Tags["latest"] {
			images = append(images, move.Image)
		}
		if !slices.Equal(images, []string{"old", "rc"}) {
			t.Errorf("the tag has pointed at %v", images)
		}
	})
}
