package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

const (
	lastRelease  = "7247799c" // 0.6.0
	release050   = "88dce62a"
	release040   = "bd3661c"
	upgradeImage = "gen:64MiB,seed=1"
)

// An upgrade is a farm of an earlier release. Each host has a guest on an attached disk, and another in a job.
type upgrade struct {
	operator
	data    []byte
	read    []*atomic.Int64 // by each guest
	jobs    []*job
	audit   func() // ends the guests, and checks all that each has written
	started int
	moves   []string // the images that the tag moving has had
}

// startUpgrade gives the hosts caches so small that their guests depend on the origins throughout.
func startUpgrade(t *testing.T, release string, origins, witnesses int) *upgrade {
	t.Parallel()
	u := &upgrade{operator: operatorOf(t, rig.Config{Bin: rigtest.Release(t, release), Hosts: 2, Origins: origins, Witnesses: witnesses,
		NodeFlags: []string{"--cache-size", "4MiB"}})}
	must.Pass(t, u.All().Start()) // Up would ask the nodes in this release's protocol
	u.eventually("images")
	u.originsCount(len(u.Hosts))
	u.settles()
	u.publish("gone", smallImage+"2")
	u.data = u.publish("rc", upgradeImage)
	u.run("tag rc latest")
	u.run("rm gone")
	var uris []string
	for _, host := range u.Hosts {
		j := u.on(host).startJob("--vm job")
		u.jobs, uris = append(u.jobs, j), append(uris, j.uri, u.on(host).run("attach latest --vm guest"))
	}
	var guests sync.WaitGroup
	var done atomic.Bool
	u.audit = func() { done.Store(true); guests.Wait() }
	t.Cleanup(u.audit) // before the rig goes
	for id, uri := range uris {
		u.read = append(u.read, new(atomic.Int64))
		g := guest.New(guest.Config{ID: id, Image: must.Get(synth.Open(upgradeImage)), Timeout: time.Minute, Progress: u.read[id],
			Attach: func(context.Context) (string, error) { return uri, nil }})
		guests.Go(func() {
			defer g.Close()
			ctx := context.WithoutCancel(t.Context())
			for !done.Load() && g.Replay(ctx, time.Now(), someRequests(int64(len(u.data)))).Err() == nil {
				continue
			}
			if result := g.Audit(ctx); result.Err() != nil || result.Reconnects == 0 {
				t.Errorf("after %d reconnections: %v", result.Reconnects, result.Err())
			}
		})
	}
	u.guestsGoOn()
	return u
}

// someRequests reads and writes anywhere, and never flushes.
func someRequests(size int64) (requests trace.Trace) {
	const length = 16 << 10
	for _, kind := range []byte{trace.Read, trace.Read, trace.Read, trace.Write} {
		requests = append(requests, trace.Op{Think: 10 * time.Millisecond, Offset: rand.Int64N(size/length) * length, Length: length, Kind: kind})
	}
	return requests
}

// install restarts some daemons as this release, as the package does.
func (u *upgrade) install(machines rig.Group) {
	must.Pass(u.t, machines.Stop())
	for _, m := range machines {
		m.Bin = rigtest.Binary(u.t)
	}
	u.start(machines)
}

// guestsGoOn waits until each guest has read some more.
func (u *upgrade) guestsGoOn() {
	u.t.Helper()
	for _, read := range u.read {
		before := read.Load()
		u.until("a guest goes on", func() bool { return read.Load() > before+mib })
	}
}

// settles is the changelog's step between two members.
func (u *upgrade) settles() {
	u.t.Helper()
	if len(u.Origins) > 1 {
		u.eventually("images --check")
	} else {
		u.eventually("images")
	}
}

// works also has each host start guests by name and by tag, and publish a release that the other then boots. Each command is of its host's
// release, and must pass at the first try.
func (u *upgrade) works() {
	u.t.Helper()
	u.guestsGoOn()
	for i, host := range u.Hosts {
		for _, image := range []string{"rc", "latest"} {
			at := int64(u.started%63) * mib
			u.boots(host, image, at, u.data[at:at+mib])
		}
		name := fmt.Sprint("rc", u.started)
		data := u.image(name+".raw", fmt.Sprint(smallImage, 100+u.started))
		u.on(host).run("publish " + name + ".raw --tag moving --name " + name)
		u.moves = append(u.moves, name)
		u.boots(u.Hosts[1-i], "moving --confirmed", 0, data[:mib])
	}
}

func (u *upgrade) boots(host *rig.Machine, image string, at int64, want []byte) {
	u.t.Helper()
	u.started++
	expect(u.t, dial(u.t, u.on(host).run(fmt.Sprint("attach ", image, " --read-only --vm new", u.started))), at, want)
}

// roll upgrades some machines one at a time, and checks the farm after each.
func (u *upgrade) roll(machines ...*rig.Machine) {
	u.t.Helper()
	for _, m := range machines {
		u.t.Log("upgrading", m.Name)
		if m.Rack != "" { // the package's commands are there before its node restarts
			m.Bin = rigtest.Binary(u.t)
			u.boots(m, "latest", 0, u.data[:mib])
		}
		u.install(m.Only())
		u.settles()
		u.originsCount(len(u.Hosts))
		u.works()
	}
}

// finish checks what the earlier release stored and started, and makes a release with this one.
func (u *upgrade) finish() {
	u.works()
	u.run("tags moving", u.moves...)
	u.fails("publish rc.raw --name gone", 1, "removed")
	next := u.publish("next", smallImage+"3")
	u.run("tag next latest", "(it was rc)")
	u.boots(u.Hosts[0], "latest", 0, next[:mib])
	u.run("rm rc")
	u.run("gc --grace 0", "rc is still in use on")
	u.guestsGoOn()
	u.audit()
	u.jobs[0].exit(0)
	u.jobs[1].exit(3)
	for _, m := range u.Members() {
		u.hasTodaysFormat(m)
	}
}

func (u *upgrade) hasTodaysFormat(member *rig.Machine) {
	u.until(member.Name+" has saved the log in this release's format", func() bool {
		saved := catalog.New(time.Now)
		_, _, err := raftlog.Load(vfs.OS, member.Data, saved)
		return err == nil && saved.Format() == catalog.Format
	})
}

// This follows "Upgrading from 0.6.0" in CHANGELOG.md. It has the promises of N1183, N1540 and X138.
func TestARollingUpgradeUnderGuests(t *testing.T) {
	t.Parallel()
	t.Run("the members first", func(t *testing.T) {
		u := startUpgrade(t, lastRelease, 2, 1)
		u.roll(slices.Concat(u.Members(), u.Hosts)...)
		u.finish()
	})
	t.Run("the hosts first", func(t *testing.T) {
		u := startUpgrade(t, lastRelease, 2, 1)
		u.roll(slices.Concat(u.Hosts, u.Witnesses, u.Origins)...)
		u.finish()
	})
	t.Run("a pair, between its hosts", func(t *testing.T) {
		u := startUpgrade(t, lastRelease, 2, 0)
		u.roll(u.Origins[1], u.Hosts[1], u.Origins[0], u.Hosts[0])
		u.finish()
	})
	t.Run("a lone origin", func(t *testing.T) {
		u := startUpgrade(t, lastRelease, 1, 0)
		u.roll(u.Hosts[0], u.Origins[0], u.Hosts[1])
		u.finish()
	})
	t.Run("an origin loses its disk and goes back, and a node is killed", func(t *testing.T) {
		u := startUpgrade(t, lastRelease, 2, 1)
		first := u.Origins[0]
		u.roll(u.Hosts[0], first)
		must.Pass(t, first.Only().Kill(), first.Only().Wipe())
		u.eventually("tag " + u.moves[0] + " stable")
		u.roll(first)
		must.Pass(t, first.Only().Stop())
		first.Bin = rigtest.Release(t, lastRelease)
		u.start(first.Only())
		u.settles()
		u.works()
		u.roll(u.Origins[1], first, u.Witnesses[0])
		must.Pass(t, u.Hosts[1].Only().Kill())
		u.install(u.Hosts[1].Only())
		u.finish()
	})
}

// This follows "Upgrading from an earlier release" in CHANGELOG.md.
func TestAnUpgradeThatSkipsReleases(t *testing.T) {
	t.Parallel()
	for _, farm := range []struct {
		name, release      string
		origins, witnesses int
	}{{"a pair of 0.4.0", release040, 2, 0}, {"a lone origin of 0.4.0", release040, 1, 0}, {"three members of 0.5.0", release050, 2, 1}} {
		t.Run(farm.name, func(t *testing.T) {
			u := startUpgrade(t, farm.release, farm.origins, farm.witnesses)
			u.install(u.Members())
			u.guestsGoOn()
			u.install(u.Hosts)
			u.settles()
			u.finish()
		})
	}
}

// N2740: 0.5.0 has this release's version of the control protocol, so it is told by what it leaves out. N1621, N2241 and X138 were faults of
// the fallbacks that served such programs.
func TestProgramsOlderThanTheLastReleaseAreRefused(t *testing.T) {
	t.Parallel()
	t.Run("0.5.0", func(t *testing.T) {
		u := startUpgrade(t, release050, 2, 1)
		old, current, first, witness := u.on(u.Hosts[0]), u.on(u.Hosts[1]), u.Origins[0], u.Witnesses[0]
		u.install(u.Hosts[1].Only())
		current.fails("tag rc stable", 75, "older than 0.6.0")
		current.fails("publish rc.raw --name early", 75, "older than 0.6.0")
		current.fails("publish rc.raw --name rc --origins none --store "+first.Data, 75, "has yet to confirm")
		current.fails("gc", 75, "older than 0.6.0")
		current.fails("export rc out.raw", 75, "older release: upgrade it")

		namedAsOlder := func(named bool) {
			u.until(fmt.Sprint("the farm says that the witness is older: ", named), func() bool {
				out, _ := current.try("farm --json")
				return strings.Contains(out, witness.Addr+" runs an older release") == named
			})
		}
		u.install(u.Origins)
		namedAsOlder(true)
		must.Pass(t, witness.Only().Kill(), witness.Only().Wipe())
		namedAsOlder(false)
		u.start(witness.Only())
		namedAsOlder(true)
		if _, err := os.Stat(filepath.Join(witness.Data, "state.json")); err == nil {
			t.Error("a witness of 0.5.0 was given the log")
		}
		u.install(witness.Only())
		current.eventually("images --check")

		old.fails("gc --keep-last 1", 1, "older than 0.6.0")
		old.fails("forget "+first.Addr, 1, "older than 0.6.0")
		u.hasTodaysFormat(witness)
		must.Pass(t, witness.Only().Stop())
		old.fails("witness --listen "+witness.Addr+" --store "+witness.Data+" --peers "+u.Members().Addrs(), 1, "format version")
		u.start(witness.Only())
		current.eventually("images --check")
		u.install(u.Hosts[0].Only())
		u.finish()
	})
	t.Run("0.4.0", func(t *testing.T) {
		u := startUpgrade(t, release040, 2, 0)
		u.install(u.Origins[0].Only())
		u.fails("tag rc stable", 1, "upgrade the older one")
		u.install(u.Hosts)
		u.fails("publish rc.raw --name early", 75, "upgrade")
		u.guestsGoOn()
		u.install(u.Origins[1].Only())
		u.settles()
		u.finish()
	})
}
