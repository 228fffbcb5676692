package e2e

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
	"swarmboot/test/snapshot"
)

// A releasedFarm has the images rc1 and rc2. Its tag latest points at rc2, and nothing moves it.
type releasedFarm struct {
	operator
	attached *int
}

func newReleasedFarm(t *testing.T, witnesses int) releasedFarm {
	t.Parallel()
	f := releasedFarm{operatorOf(t, rig.Config{Hosts: 1, Witnesses: witnesses}).up(), new(int)}
	for i := 1; i <= 2; i++ {
		f.image("rc.raw", fmt.Sprint(smallImage, i))
		f.run(fmt.Sprint("publish rc.raw --tag latest --name rc", i))
	}
	return f
}

func (f releasedFarm) attach(image string) string {
	*f.attached++
	return fmt.Sprint("attach ", image, " --json --vm vm", *f.attached)
}

func (f releasedFarm) tagsAttach() {
	f.t.Helper()
	f.eventually(f.attach("latest"), `"image":"rc2"`)
	f.run(f.attach("rc1"))
}

func (f releasedFarm) changesGoOn() {
	f.t.Helper()
	f.tagsAttach()
	f.eventually("tag rc1 stable")
	f.eventually(fmt.Sprint("publish rc.raw --min-origins 1 --name copy", *f.attached))
}

// changesAreRefused waits for a refusal, since the first change after a member's death may still reach the log.
func (f releasedFarm) changesAreRefused() (refusal string) {
	f.t.Helper()
	f.until("a change is refused", func() bool {
		_, err := f.try("tag rc1 other")
		if exitCodeOf(err) != 75 {
			f.t.Fatalf("a change with no majority gave %v", err)
		}
		refusal = err.Error()
		return strings.Contains(refusal, "no majority") && !strings.Contains(refusal, "unknown")
	})
	return refusal
}

func (f releasedFarm) onlyStaleNamesAttach() {
	f.t.Helper()
	f.until("a name is unconfirmed", func() bool { return strings.Contains(f.eventually(f.attach("rc1 --stale-ok")), `"unsure":true`) })
	f.refuses(map[string]string{f.attach("latest"): "cannot confirm", f.attach("rc1"): "confirm", "tag rc1 latest": "no majority"})
}

// refuses runs some commands, each of which must exit 75 with its cause. They run together, since each first tries for a while.
func (o operator) refuses(causes map[string]string) {
	var all sync.WaitGroup
	for line, cause := range causes {
		all.Go(func() { o.fails(line, 75, cause) })
	}
	all.Wait()
}

// seated waits until just these members vote. One that has started must catch up first, and one that has died votes for 5 s more.
func (f releasedFarm) seated(members rig.Group) {
	f.t.Helper()
	for _, m := range members {
		f.until(m.Name+" has saved who votes", func() bool {
			seats, _, err := raftlog.Load(vfs.OS, m.Data, catalog.New(time.Now))
			return err == nil && len(seats) == len(members) && !slices.ContainsFunc(seats, func(s raftlog.Seat) bool { return !s.Voter })
		})
	}
}

// backUp stops a member, and returns a function that puts its folder back as it is now, with no sign of that.
func (o operator) backUp(m *rig.Machine) (restore func()) {
	must.Pass(o.t, m.Only().Stop())
	tool(o.t, "cp", "-a", m.Data, m.Data+".backup")
	must.Pass(o.t, snapshot.Disguise(m.Data+".backup"))
	return func() {
		must.Pass(o.t, m.Only().Kill(), os.RemoveAll(m.Data), os.Rename(m.Data+".backup", m.Data))
	}
}

// These are the rows of "What works while members are away" in docs/origins.md.
func TestWhatWorksWhileMembersAreAway(t *testing.T) {
	t.Parallel()
	for down := range 2 {
		t.Run(fmt.Sprint("a pair loses origin ", down, ", and the other restarts"), func(t *testing.T) {
			f := newReleasedFarm(t, 0)
			must.Pass(t, f.Origins[down].Only().Kill())
			f.tagsAttach()
			f.mentions(f.changesAreRefused(), "swarmboot witness")
			must.Pass(t, f.Origins[1-down].Only().Kill())
			f.start(f.Origins[1-down].Only())
			f.onlyStaleNamesAttach()
			f.up()
			f.changesGoOn()
		})
	}
	for down, name := range []string{"the first origin", "the second origin", "the witness"} {
		t.Run("three lose "+name+", and then a second restarts and dies", func(t *testing.T) {
			f := newReleasedFarm(t, 1)
			left := slices.Delete(f.Members(), down, down+1)
			must.Pass(t, f.Members()[down].Only().Kill())
			f.changesGoOn()
			if down < len(f.Origins) {
				f.fails("gc", 75, f.Origins[down].Addr)
			} else {
				f.eventually("gc")
			}
			f.seated(left)
			must.Pass(t, left[1:].Kill())
			f.start(left[1:])
			f.changesGoOn()
			must.Pass(t, left[1:].Kill())
			f.tagsAttach()
			f.changesAreRefused()
		})
	}
	t.Run("two of three fail together", func(t *testing.T) {
		f := newReleasedFarm(t, 1)
		must.Pass(t, f.Members()[1:].Kill())
		f.onlyStaleNamesAttach()
	})
	for witnesses, farm := range []string{"a pair", "three"} {
		t.Run(farm+" restart with one on an old disk, and then on an empty one", func(t *testing.T) {
			f := newReleasedFarm(t, witnesses)
			f.run("tag rc1 latest")
			restore := f.backUp(f.Origins[0])
			f.up().eventually("tag rc2 latest")
			must.Pass(t, f.Members().Kill())
			restore()
			f.up()
			f.changesGoOn()
			f.eventually("images --check")
			must.Pass(t, f.Members().Kill(), f.Origins[1:].Wipe())
			f.up()
			f.changesGoOn()
			f.eventually("gc")
		})
		t.Run(farm+" restart, and one stays away until it starts empty", func(t *testing.T) {
			f := newReleasedFarm(t, witnesses)
			must.Pass(t, f.Members().Kill())
			f.start(f.Members()[1:])
			f.onlyStaleNamesAttach()
			must.Pass(t, f.Origins[:1].Wipe())
			f.up()
			f.changesGoOn()
		})
	}
}

// These are the runbook's steps to add and to retire a member.
func TestAWitnessIsAddedToAPairAndRetired(t *testing.T) {
	t.Parallel()
	f := releasedFarm{witnessed(t, 1), new(int)}
	for _, origin := range f.Origins {
		origin.Env = append(origin.Env, "SWARMBOOT_PEERS="+f.Origins.Addrs())
	}
	f.start(f.Origins)
	f.start(f.Hosts)
	f.publish("rc1", smallImage+"1")
	f.image("rc.raw", smallImage+"2")
	f.run("publish rc.raw --name rc2 --tag latest")

	f.up()
	f.seated(f.Members())
	f.fails("images --origins "+f.Witnesses.Addrs(), 1, "witness")
	f.fails("forget "+f.Witnesses.Addrs(), 1, "is running")
	must.Pass(t, f.Origins[1:].Kill())
	f.changesGoOn()
	f.up().eventually("images --check")
	f.seated(f.Members())

	must.Pass(t, f.Witnesses.Stop())
	f.eventually("forget "+f.Witnesses.Addrs(), "forgot")
	must.Pass(t, f.Origins.Restart())
	f.changesGoOn() // they wait for it no more
	f.eventually("gc")
}

// The host meets the farm that the two copies begin, and the second copy is then put back as it was before that.
func TestACopyOfAFarmsFirstStoreGivesNamesWhileTheOtherIsOff(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	data := o.image("rc.raw", smallImage+"1")
	must.Get(o.Publish(t.Context(), "rc", o.path("rc.raw")))
	o.image("other.raw", smallImage+"2")
	must.Get(o.Publish(t.Context(), "other", o.path("other.raw")))
	restore := o.backUp(o.Origins[1])
	o.up().eventually("images --check")
	must.Pass(t, o.Hosts.Stop())
	o.up().run("attach other --vm first")
	must.Pass(t, o.Origins.Kill())
	restore()
	o.start(o.Origins[1:])
	expect(t, dial(t, o.run("attach rc --vm vm --stale-ok")), 0, data)
}

func TestTheLastOfAPairGoesOnAloneAfterARestart(t *testing.T) {
	f := newReleasedFarm(t, 0)
	must.Pass(t, f.Origins.Kill(), f.Origins[:1].Start())
	f.eventually("forget --force " + f.Origins[1].Addr)
	left := " --origins " + f.Origins[0].Addr
	f.fails("rm rc1"+left, 75, "--lost-history")
	f.run("forget --lost-history" + left)
	f.run("rm rc1" + left)
	f.until("gc frees the image", func() bool { return strings.Contains(f.run("gc --grace 0 --json"+left), `"images":["rc1"]`) })
	f.up().eventually("images --check") // the other rejoins
	f.fails(f.attach("rc1"), 1, "removed")
	f.eventually("gc")
}

func TestAWitnessIsReadyOnlyWithAMajority(t *testing.T) {
	t.Parallel()
	f := watchedFarm{rigtest.New(t, rig.Config{Hosts: 1, Witnesses: 1, OriginFlags: []string{"--monitor", "127.0.0.1:0"}}), t}
	witness := f.Witnesses[0]
	must.Pass(t, f.Witnesses.Start(), f.Origins[:1].Start())
	f.answers(witness, "/healthz", http.StatusOK)
	f.answers(witness, "/readyz", http.StatusServiceUnavailable, f.Origins[1].Addr) // the farm begins once all three are up
	must.Pass(t, f.Up(t.Context()))
	f.answers(witness, "/readyz", http.StatusOK)
	must.Pass(t, f.Origins.Kill())
	f.answers(witness, "/readyz", http.StatusServiceUnavailable, "no majority")
	f.answers(witness, "/healthz", http.StatusOK)
	must.Pass(t, f.Origins.Start())
	f.answers(witness, "/readyz", http.StatusOK)
	must.Pass(t, f.Witnesses.Kill())
	f.until("farm to name the witness", func() (any, bool) {
		out, _ := f.farm()
		return out, strings.Contains(out, "witness "+witness.Addr+": no answer")
	})
}

func TestLostHistoryStopsTagsUntilItIsAccepted(t *testing.T) {
	f := newReleasedFarm(t, 0)
	f.run("tag rc1 latest")
	first, second := f.backUp(f.Origins[0]), f.backUp(f.Origins[1])
	f.up().eventually("tag rc2 latest")
	f.run("rm rc1")
	f.until("the host has heard of it all", func() bool { return strings.Contains(f.run("gc --grace 0 --json"), `"images":["rc1"]`) })
	must.Pass(t, f.Origins.Kill())
	first()
	second()
	f.up()

	const cure = "--lost-history"
	f.until("farm shows the loss", func() bool { out, _ := f.try("farm"); return strings.Contains(out, cure) })
	f.refuses(map[string]string{f.attach("latest"): cure, f.attach("rc2"): cure, "tag rc2 stable": cure, "gc": cure})
	f.run(f.attach("rc2 --stale-ok"))
	f.run("forget --lost-history", "check every tag")
	f.run("tag rc2 latest", "(it was rc1)")
	f.run(f.attach("latest"), `"image":"rc2"`)
}

func TestAnUnknownOutcomeIsSaidAndARepeatSettlesIt(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1}).up()
	o.publish("rc1", smallImage+"1")
	data := o.image("rc2.raw", smallImage+"2")
	isSaved := func() bool {
		saved := catalog.New(time.Now)
		_, _, _ = raftlog.Load(vfs.OS, o.Origins[0].Data, saved) // if that fails, it has no tag
		_, err := saved.LookUp("latest")
		return err == nil
	}
	const release = "publish rc2.raw --name rc2 --tag latest --json"
	cut := relay(t, o.Origins, isSaved)
	cmd := o.command(t.Context(), release+" --to "+cut+" --origins "+cut)
	var said strings.Builder
	cmd.Stderr = &said
	if out, err := cmd.Output(); exitCodeOf(err) != 75 || strings.TrimSpace(string(out)) != `{"outcome":"unknown"}` {
		t.Fatalf("it printed %s, and ended with %v: %s", out, err, &said)
	}
	o.mentions(said.String(), "unknown", "the same command settles it")

	o.run(release, `"tag":"latest"`)
	if moves := runJSON[map[string][]struct{ Image string }](o, "tags")["latest"]; len(moves) != 1 {
		t.Errorf("latest has been %v", moves)
	}
	expect(t, dial(t, o.run("attach latest --vm vm")), 0, data)
}

// Each member is paused in turn, so one of them is the leader.
func TestAConfirmedAttachOutlastsAnElection(t *testing.T) {
	f := newReleasedFarm(t, 1)
	for _, member := range f.Members() {
		f.seated(f.Members())
		must.Pass(t, member.Only().Pause())
		f.run(f.attach("rc1"))
		must.Pass(t, member.Only().Resume())
	}
}
