package formats

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/must"
)

// eachKilledRelease runs a test on each fixture whose daemons were killed under the guest of the VM named running.
func eachKilledRelease(t *testing.T, test func(t *testing.T, dir string)) {
	fixtures := must.Get(filepath.Glob("testdata/*-killed"))
	if len(fixtures) == 0 {
		t.Fatal("there is no such fixture")
	}
	for _, fixture := range fixtures {
		name := filepath.Base(fixture)
		t.Run(name, func(t *testing.T) { test(t, copyOf(t, name)) })
	}
}

// adoptAckFile renames an overlay's ack file as if it had been written since this machine started, because only then does it count.
func adoptAckFile(overlay string) {
	ackFile := must.Get(filepath.Glob(filepath.Join(overlay, "acknowledged *")))[0]
	stem, _, _ := strings.Cut(ackFile, "boot=")
	must.Do(os.Rename(ackFile, stem+"boot="+vfs.OS.Boot()+",mounting="+vfs.OS.Mounting(overlay)))
}

func TestAKilledReleasesUnflushedWritesAreKept(t *testing.T) {
	eachKilledRelease(t, func(t *testing.T, dir string) {
		adoptAckFile(filepath.Join(dir, "node/vms/running/overlay"))
		n, _, stop := start(t, dir)
		defer stop()
		expect(t, *must.Get(n.API().Disk(t.Context(), "running")), dir, "written.sha256")
	})
}

func TestAKilledReleasesAckFileRevealsLostWrites(t *testing.T) {
	eachKilledRelease(t, func(t *testing.T, dir string) {
		overlay := filepath.Join(dir, "node/vms/running/overlay")
		adoptAckFile(overlay)
		log := must.Get(filepath.Glob(filepath.Join(overlay, "*.log")))[0]
		must.Do(os.Truncate(log, 100))
		n, _, stop := start(t, dir)
		defer stop()
		if d := must.Get(n.API().Disk(t.Context(), "running")); !strings.Contains(d.Refused, "had not flushed are missing") {
			t.Errorf("the disk that lost its writes is %+v", d)
		}
	})
}

// A node ignores these files if it cannot read them, so only their readers can show that they still open.
func TestAKilledReleasesRosterAndBootAreRead(t *testing.T) {
	eachKilledRelease(t, func(t *testing.T, dir string) {
		roster := records.OpenHint[[]grid.Member](vfs.OS, filepath.Join(dir, "roster.json"), logTo(t)).Get()
		if len(roster) != 1 || roster[0].Addr != "127.0.0.1:7401" || roster[0].Rack != "r1" {
			t.Errorf("the roster is %+v", roster)
		}
		vms, _, err := records.OpenVMs(vfs.OS, filepath.Join(dir, "node/vms"))
		must.Do(err)
		if boot := vms.LoadBoot("running", ""); boot.Phase != records.Lull || boot.Pieces == 0 {
			t.Errorf("the guest's boot is %+v", boot)
		}
	})
}
