package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/test/must"
)

// These tests follow the steps that docs/runbook.md and docs/origins.md give in prose. journal/procedures.md names the test of each.

// checked waits until the farm can spare any one member.
func (f releasedFarm) checked() {
	f.t.Helper()
	f.seated(f.Members())
	f.eventually("images --check")
}

// boots fails unless a host gets the bytes of a file under a name or a tag.
func (f releasedFarm) boots(image, file string) {
	f.t.Helper()
	*f.attached++
	expect(f.t, dial(f.t, f.eventually(fmt.Sprint("attach ", image, " --confirmed --vm vm", *f.attached))), 0, must.Get(os.ReadFile(f.path(file))))
}

func TestAnOriginIsAddedAndAnotherRetired(t *testing.T) {
	t.Parallel()
	f := releasedFarm{operatorOf(t, rig.Config{Hosts: 1, Origins: 3}), new(int)}
	all := f.Origins
	defer func() { f.Origins = all }() // the rig gives its Origins to each daemon and command that it starts
	f.Origins = all[:2]
	f.up().publish("rc1", smallImage+"1")

	f.Origins = all
	f.start(all[2:])
	must.Pass(t, f.Hosts.Stop())
	f.up()
	f.checked()

	must.Pass(t, all[:1].Stop(), f.Hosts.Stop())
	f.Origins = all[1:]
	f.start(f.Hosts)
	f.eventually("forget " + all[0].Addr)
	must.Pass(t, f.Origins.Restart())
	f.checked()

	must.Pass(t, all[1:2].Stop(), f.Hosts.Stop())
	f.Origins = all[2:]
	f.start(f.Hosts)
	f.eventually("forget --force " + all[1].Addr)
	must.Pass(t, f.Origins.Restart())
	f.eventually("tag rc1 latest")
	f.boots("latest", "rc1.raw")
	f.eventually("gc")
}

func TestEveryMemberIsReplacedInTurn(t *testing.T) {
	f := newReleasedFarm(t, 1)
	f.eventually("tag rc1 latest")
	f.eventually("backup --out b --store " + f.Origins[0].Data)
	f.eventually("tag rc2 latest")
	for i, m := range f.Members() {
		f.checked()
		must.Pass(t, m.Only().Stop(), os.RemoveAll(m.Data))
		if i == 0 {
			tool(t, "cp", "-a", f.path("b"), m.Data)
		}
		f.start(m.Only())
	}
	f.checked()
	f.boots("latest", "rc.raw")
	f.changesGoOn()
}

func TestARebuiltFarmFreesItsNamesAndKeepsItsRevocations(t *testing.T) {
	f := newReleasedFarm(t, 1)
	f.issue("node", "leaked")
	f.eventually("revoke leaked --force")
	f.eventually("attach rc1 --vm old")

	f.run("detach --discard old")
	must.Pass(t, f.All().Stop())
	for _, file := range []string{"host.json", "images.json", "removed.json"} {
		must.Pass(t, os.RemoveAll(filepath.Join(f.Hosts[0].Data, file)))
	}
	for _, m := range f.Members() {
		tool(t, "find", m.Data, "-mindepth", "1", "!", "-path", filepath.Join(m.Data, "keys.json"), "-delete")
	}
	f.up()

	f.image("new.raw", smallImage+"3")
	f.eventually("publish new.raw --name rc1")
	f.boots("rc1", "new.raw")
	f.refuseLeakedKey(f.All())
}

func TestALoneOriginThatLosesBothCopiesOfItsLogKeepsItsImages(t *testing.T) {
	t.Parallel()
	f := releasedFarm{operatorOf(t, rig.Config{Hosts: 1, Origins: 1}).up(), new(int)}
	f.publish("rc1", smallImage+"1")
	f.run("tag rc1 latest")
	must.Pass(t, f.Origins.Stop())
	for _, file := range []string{"log.json", "state.json"} {
		store := f.Origins[0].Data
		must.Pass(t, os.WriteFile(filepath.Join(store, "log-copy", file), []byte("rot"), 0o600), os.Remove(filepath.Join(store, file)))
	}
	f.up().comesToSay("farm", "--lost-history")
	f.eventually("forget --lost-history")
	f.boots("rc1", "rc1.raw")
	f.fails(f.attach("latest"), 1, "not found")
}

func TestAFarmIsRestoredWithoutAMemberThatWillNotReturn(t *testing.T) {
	f := newReleasedFarm(t, 1)
	f.eventually("backup --out b --store " + f.Origins[0].Data)
	f.eventually("tag rc1 latest")
	must.Pass(t, f.Members().Wipe(), os.RemoveAll(f.Origins[0].Data))
	tool(t, "cp", "-a", f.path("b"), f.Origins[0].Data)
	f.start(f.Origins)
	f.eventually("forget --force " + f.Witnesses.Addrs())
	f.comesToSay("farm", "--lost-history")
	f.eventually("forget --lost-history")
	f.eventually("images --check")
	f.boots("latest", "rc.raw")
	f.changesGoOn()
}
