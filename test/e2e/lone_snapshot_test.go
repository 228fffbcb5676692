package e2e

import (
	"testing"

	"swarmboot/test/must"
)

// The host has no receipt, so only its list of origins tells that the first origin is not alone.
func TestAHostDoubtsAnOriginOnASnapshotFromItsLoneDays(t *testing.T) {
	t.Parallel()
	f := releasedFarm{newOperator(t, 1), new(int)}
	first, second := f.Origins[0], f.Origins[1]
	noPeers, alone := []string{"--peers", "none"}, " --origins "+first.Addr
	first.Flags = noPeers
	f.start(first.Only())
	for _, n := range []string{"1", "2"} {
		f.image("rc.raw", smallImage+n)
		f.eventually("publish rc.raw --name rc" + n + " --to " + first.Addr + alone)
	}
	f.run("tag rc1 latest" + alone)
	restore := f.backUp(first)
	first.Flags = nil
	f.start(f.Origins)
	f.eventually("tag rc2 latest")
	must.Pass(t, f.Origins.Kill())
	restore()
	first.Flags = noPeers
	f.start(first.Only())
	f.start(f.Hosts)

	f.eventually("export latest alone.raw" + alone)
	f.eventually("export latest twice.raw" + alone + "," + balance(t, first.Only())) // These are two addresses of one origin.
	f.eventually(f.attach("rc1 --stale-ok"), `"unsure":true`)
	f.refuses(map[string]string{f.attach("latest"): "may be on a snapshot", f.attach("rc1"): "may be on a snapshot"})
	f.start(second.Only())
	f.eventually(f.attach("latest"), `"image":"rc2"`)
}
