package e2e

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"swarmboot/internal/image/store"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

func (o operator) fetched(status string) int64 {
	s := runJSON[nodeapi.Status](o, status)
	return s.FromPeers + s.FromOrigins
}

func TestACommittedDiskStaysOffOtherHostsUntilItIsARelease(t *testing.T) {
	t.Parallel()
	const bystander = "status --data h/1"
	o := newOperator(t, 2).up()
	base := o.publish("base", "gen:64MiB")
	guest := dial(t, o.run("attach base --vm booted --data h/1"))
	expect(t, guest, 0, base[:8*mib])
	must.Pass(t, guest.Close())
	o.run("detach booted --data h/1")
	o.run("warm base --farm --wait")
	settled := func() bool {
		s := runJSON[nodeapi.Status](o, bystander)
		return len(s.Placing)+len(s.Warming) == 0
	}
	o.until("the bystander has nothing left to fetch", settled)

	written := make([]byte, 24*mib)
	must.Get(rand.NewChaCha8([32]byte{}).Read(written))
	guest = dial(t, o.run("attach base --vm job"))
	for at := 0; at < len(written); at += mib {
		must.Pass(t, guest.WriteAt(written[at:at+mib], int64(4*mib+at)))
	}
	must.Pass(t, guest.Close())
	o.run("detach job --keep")
	before := o.fetched(bystander)
	o.fails("commit job --name base", 1, "its digest is") // found out only after the upload
	o.run("commit job --name debug")

	// The next release shares as much with the commit as with its base, and hosts hear of it after the commit.
	next := slices.Clone(base)
	clear(next[4*mib : 30*mib])
	o.write("next.raw", next)
	if parent, want := runJSON[store.Record](o, "publish next.raw --name next").Parent, runJSON[store.Record](o, "publish base.raw --name base").Digest; parent != want {
		t.Errorf("the release's parent is %v, and not the last release", parent)
	}
	o.logs(o.Hosts[1], "warmed image=next")
	o.until("the bystander has placed the release", settled)
	if got := o.fetched(bystander) - before; got > mib {
		t.Errorf("a host that never asked fetched %d bytes", got)
	}

	o.run("attach debug --vm look") // its reads go through the bystander, so this comes after the count
	if placing := runJSON[nodeapi.Status](o, "status").Placing; slices.Contains(placing, "debug") {
		t.Errorf("a look at the commit has its host place %v", placing)
	}

	o.run("tag debug latest")
	o.logs(o.Hosts[1], "warmed image=debug")
}

func TestWarmingNamesAHostWhoseCacheCannotBeWritten(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	must.Pass(t, os.MkdirAll(o.Hosts[0].Data, 0o700))
	o.write("no-folder", nil) // even root cannot write below a file
	must.Pass(t, os.Symlink(o.path("no-folder"), filepath.Join(o.Hosts[0].Data, "cache")))
	o.up().publish("rc", "gen:256MiB")
	o.fails("warm rc --farm --wait", 1, "cannot be written")
}
