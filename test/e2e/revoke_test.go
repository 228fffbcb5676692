package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/wire"
	"swarmboot/test/must"
)

// withTinyCaches makes guests depend on peers and origins throughout.
func withTinyCaches(t *testing.T, hosts, witnesses int) operator {
	return operatorOf(t, rig.Config{Hosts: hosts, Witnesses: witnesses, NodeFlags: []string{"--cache-size", "4MiB"}})
}

// keepGuestsBusy has a guest on each host read and write until the test ends, and check every byte. goOn waits for each to read some more.
func (o operator) keepGuestsBusy(hosts rig.Group) (goOn func()) {
	const image = "gen:64MiB,seed=7"
	size := int64(len(o.publish("busy", image)))
	var guests sync.WaitGroup
	var done atomic.Bool
	o.t.Cleanup(func() { done.Store(true); guests.Wait() }) // before the rig goes
	read := make([]atomic.Int64, len(hosts))
	for id, host := range hosts {
		uri := o.on(host).run("attach busy --vm busy")
		g := guest.New(guest.Config{ID: id, Image: must.Get(synth.Open(image)), Timeout: time.Minute, Progress: &read[id],
			Attach: func(context.Context) (string, error) { return uri, nil }})
		guests.Go(func() {
			defer g.Close()
			for !done.Load() {
				if err := g.Replay(context.Background(), time.Now(), someRequests(size)).Err(); err != nil {
					o.t.Error(err)
					return
				}
			}
		})
	}
	return func() {
		for id := range read {
			before := read[id].Load()
			o.until("a guest goes on", func() bool { return read[id].Load() > before+mib/4 })
		}
	}
}

// issue writes LABEL.key.
func (o operator) issue(role, label string) {
	o.run(fmt.Sprintf("keygen --from %s --role %s --label %s --out %[3]s.key", o.Key, role, label))
}

// giveKey puts a copy of a key in each machine's own key file. One that runs must have been started with that file.
func (o operator) giveKey(file string, machines rig.Group) {
	for _, m := range machines {
		own := o.path(m.Name + ".key")
		m.Flags = slices.Concat(m.Flags, []string{"--key", own})
		o.write("next.key", must.Get(os.ReadFile(o.path(file))))
		must.Pass(o.t, os.Rename(o.path("next.key"), own))
	}
}

// linkWithLeakedKey opens a link for pieces, as a host would that ignores revocations. ended tells whether it has since been closed.
func (o operator) linkWithLeakedKey(to *rig.Machine) (ended func() bool, err error) {
	ring := must.Get(must.Get(keys.Load(o.path("leaked.key"))).Trusting()) // in memory, so that only the other side ends the link
	greeted, closed := make(chan struct{}), make(chan error, 1)
	greet := sync.OnceFunc(func() { close(greeted) })
	go func() {
		closed <- link.NewCaller().Run(o.t.Context(), "", to.Addr, ring, must.Get(ring.Client(keys.Node, "")), func(*wire.Message) { greet() })
	}()
	select {
	case <-greeted:
		return func() bool { return len(closed) > 0 }, nil
	case err := <-closed:
		return nil, err
	}
}

func (o operator) refuseLeakedKey(machines rig.Group) {
	o.t.Helper()
	for _, m := range machines {
		o.until(m.Name+" refuses the key", func() bool {
			_, err := o.linkWithLeakedKey(m)
			return err != nil && strings.Contains(err.Error(), "has been revoked")
		})
	}
}

// comesToSay repeats a command until it prints these parts.
func (o operator) comesToSay(line string, parts ...string) {
	o.t.Helper()
	o.until(fmt.Sprint(line, " says ", parts), func() bool {
		out, _ := o.try(line)
		return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(out, part) })
	})
}

func (o operator) saves(m *rig.Machine, file, text string) {
	o.t.Helper()
	o.until(m.Name+" saves "+text, func() bool {
		saved, _ := os.ReadFile(filepath.Join(m.Data, file))
		return strings.Contains(string(saved), text)
	})
}

func TestARevokedKeyIsShutOutWhileGuestsGoOn(t *testing.T) {
	t.Parallel()
	o := withTinyCaches(t, 4, 1)
	o.issue("origin", "origins")
	o.issue("node", "hosts")
	o.issue("node", "leaked")
	o.issue("publisher", "ci")
	stolen, away := o.Hosts[2], o.Hosts[3]
	o.giveKey("origins.key", o.Members())
	o.giveKey("hosts.key", o.Hosts)
	o.giveKey("leaked.key", stolen.Only())
	guestsGoOn := o.up().keepGuestsBusy(o.Hosts[:2])
	must.Pass(t, away.Only().Stop())
	var links []func() bool
	for _, m := range slices.Concat(o.Members(), o.Hosts[:2]) {
		o.until("the key works", func() bool {
			ended, err := o.linkWithLeakedKey(m)
			if err == nil {
				links = append(links, ended)
			}
			return err == nil
		})
	}
	guestsGoOn()

	o.eventually("revoke leaked", "revoked leaked")
	for _, ended := range links {
		o.until("an open link is closed", ended)
	}
	o.refuseLeakedKey(slices.Concat(o.Members(), o.Hosts[:2]))
	o.fails("farm --key leaked.key", 1, "leaked has been revoked")
	o.on(stolen).comesToSay("status", "leaked has been revoked")
	o.until("all that are up have confirmed", func() bool {
		done := runJSON[originclient.Revoked](o, "revoke leaked")
		return len(done.Members) == 3 && done.Hosts == 2 && slices.Contains(done.Unconfirmed, away.Addr)
	})
	guestsGoOn()
	o.eventually("tag busy latest --key ci.key")
	o.run("revoke --list --json --key ci.key", `["leaked"]`)

	o.start(away.Only())
	o.refuseLeakedKey(away.Only())
	o.giveKey("hosts.key", stolen.Only()) // it needs no restart
	o.originsCount(4)
	o.refuseLeakedKey(stolen.Only())
}

func TestARevocationOutlastsRestartsAndRestores(t *testing.T) {
	t.Parallel()
	o := witnessed(t, 1).up()
	o.issue("node", "leaked")
	o.publish("rc", smallImage+"1")
	var restores []func()
	for _, m := range o.Members() {
		restores = append(restores, o.backUp(m))
	}
	o.start(o.Origins[:1]) // which is no majority
	o.until("revoke says that one copy is too few", func() bool {
		_, err := o.try("revoke leaked --force")
		if err == nil {
			t.Fatal("revoke has succeeded with one copy")
		}
		return exitCodeOf(err) == 75 && strings.Contains(err.Error(), "lost with one disk") && strings.Contains(err.Error(), o.Origins[1].Addr)
	})
	o.saves(o.Hosts[0], "revoked.json", "leaked")

	for _, alone := range []*rig.Machine{o.Hosts[0], o.Origins[0]} {
		must.Pass(t, o.All().Kill())
		o.start(alone.Only())
		o.refuseLeakedKey(alone.Only())
	}
	o.start(o.Members())
	o.refuseLeakedKey(o.Members())
	o.eventually("revoke leaked", "revoked leaked for good")

	for _, restore := range restores {
		restore()
	}
	o.start(o.Members())
	o.eventually("images --key leaked.key") // only the host knows better
	o.start(o.Hosts)
	o.refuseLeakedKey(o.Members())
	o.saves(o.Witnesses[0], "keys.json", `"name":"leaked"`)
}

// The second half is the runbook's way to replace the key of every daemon.
func TestRevokeRefusesLikelyMistakes(t *testing.T) {
	t.Parallel()
	o := withTinyCaches(t, 2, 1)
	for _, role := range []string{"origin", "node", "publisher"} { // as 0.4.0's manual made them
		o.run(fmt.Sprintf("keygen --from %s --role %s --out %[2]s.key", o.Key, role))
	}
	o.issue("reader", "alice")
	o.giveKey("origin.key", o.Members())
	o.giveKey("node.key", o.Hosts)
	guestsGoOn := o.up().keepGuestsBusy(o.Hosts)
	o.run("farm --key alice.key")
	for _, origin := range o.Origins {
		o.saves(origin, "keys.json", "alice")
		o.comesToSay("farm --vm busy --origins "+origin.Addr, o.Hosts[0].Addr, o.Hosts[1].Addr)
	}
	o.fails("revoke unlabelled-node", 1, "2 of 2 hosts use the key")
	must.Pass(t, o.Origins.Kill())
	o.up()
	o.fails("revoke alcie", 1, "these have: [alice")
	o.fails("revoke unlabelled-origin", 1, "origins or witnesses use the key")
	o.fails("revoke alice --key publisher.key", 2, "only the farm's key")
	o.fails("revoke (farm) --force", 2, "rotation")
	o.fails("revoke ../alice.key", 2, "not a label")
	o.fails("revoke", 2, "either a label or --list")
	o.run("revoke --list --json --key alice.key", "[]")

	o.issue("origin", "origins-2")
	o.issue("node", "hosts-2")
	o.giveKey("origins-2.key", o.Members())
	o.giveKey("hosts-2.key", o.Hosts)
	for _, role := range []string{"origin", "node", "publisher"} {
		o.eventually("revoke unlabelled-" + role)
		o.until("the old key is refused", func() bool {
			_, err := o.try("farm --key " + role + ".key")
			return exitCodeOf(err) == 1 && strings.Contains(err.Error(), "has been revoked")
		})
		guestsGoOn()
	}
	o.originsCount(2)
	o.eventually("tag busy latest") // the farm's own key still acts as a publisher
}

// issueAged writes aged.key, which is due.
func (o operator) issueAged(role keys.Role) {
	tomorrow := time.Now().Add(24 * time.Hour).Truncate(time.Second)
	synctest.Test(o.t, func(t *testing.T) { // its clock says 2000, so the key is near the end of a long life
		must.Pass(t, must.Get(must.Get(keys.Load(o.Key)).IssueTo(keys.Holder{Role: role, Label: "aged", Expires: tomorrow})).Save(o.path("aged.key")))
	})
}

func TestAKeyWarnsAndThenExpires(t *testing.T) {
	t.Parallel()
	o := withTinyCaches(t, 3, 0)
	o.issueAged(keys.Node)
	keygen := "keygen --from " + o.Key + " --role node --label brief "
	o.run(keygen+"--expires 90d --out renewed.key", "good until")
	o.fails(keygen+"--expires 2020-01-01 --out x.key", 2, "has passed")
	o.fails(keygen+"--expires 90 --out x.key", 2, "such as 90d")
	o.fails("keygen --expires 90d --out x.key", 2, "need --role")
	last := o.Hosts[2]
	o.giveKey("aged.key", o.Hosts[:1])
	o.giveKey("renewed.key", last.Only())
	guestsGoOn := o.up().keepGuestsBusy(o.Hosts[:2])
	o.run("status", "aged, good until", "replace it now")
	o.comesToSay("farm", "key: aged, good until")
	o.logs(o.Hosts[0], "due to be replaced")
	o.says("images --key aged.key", "due to be replaced")

	must.Pass(t, last.Only().Stop())
	o.run(keygen + "--expires 4s --out brief.key")
	o.giveKey("brief.key", last.Only())
	o.start(last.Only())
	o.on(last).comesToSay("status", "no origin can be reached", "brief expired at")
	o.originsCount(2)
	o.fails("farm --key brief.key", 1, "brief expired at")
	o.fails("run busy --commit next --key brief.key -- true", 2, "brief expired at")
	guestsGoOn()
	o.giveKey("renewed.key", last.Only())
	o.originsCount(3)
}

func TestRevokeFailsWhileTheOtherFarmOfARotationHasTheLabel(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1})
	o.run("keygen --out new.key")
	o.run("keygen --from new.key --trust " + o.Key + " --out new-both.key")
	o.run("keygen --from " + o.Key + " --trust new.key --out old-both.key")
	o.issue("publisher", "leaked")
	o.giveKey("old-both.key", o.Origins)
	o.up()
	o.until("revoke says what is left", func() bool {
		_, err := o.try("revoke leaked --force --key new-both.key")
		if err == nil {
			t.Fatal("revoke has succeeded, and the key still works")
		}
		return exitCodeOf(err) == 75 && strings.Contains(err.Error(), "still works")
	})
	o.eventually("images --key leaked.key")
	o.eventually("revoke leaked --key old-both.key", "revoked leaked for good")
	o.fails("images --key leaked.key", 1, "has been revoked")
}

func TestRevokeRefusesTheKeyOfAnOriginThatIsDown(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1})
	o.issue("origin", "second")
	o.giveKey("second.key", o.Origins[1:])
	o.up().saves(o.Origins[0], "keys.json", `"member_keys":["second"]`)
	must.Pass(t, o.Origins.Kill())
	o.start(o.Origins[:1])
	o.write("force.toml", []byte("force = true")) // as for detach
	o.fails("revoke second --config force.toml", 1, "may use the key second")
}

func TestJobsStartWhileTheOriginsKeyHasExpired(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1}).up()
	o.publish("rc", smallImage+"1")
	o.run("attach rc --vm before")
	synctest.Test(t, func(t *testing.T) { // its clock says 2000
		holder := keys.Holder{Role: keys.Origin, Label: "ended", Expires: time.Now().Add(time.Hour)}
		must.Pass(t, must.Get(must.Get(keys.Load(o.Key)).IssueTo(holder)).Save(o.path("ended.key")))
	})
	must.Pass(t, o.Origins.Stop())
	o.giveKey("ended.key", o.Origins)
	o.start(o.Origins)
	o.comesToSay("status", "ended expired at")
	o.says("attach rc --vm after --stale-ok", "unconfirmed")
	o.fails("images", 75, "ended expired at")
}

func TestAPublishSendsNothingToARevokedOrigin(t *testing.T) {
	t.Parallel()
	o := witnessed(t, 1)
	o.issue("origin", "second")
	o.giveKey("second.key", o.Origins[1:])
	o.up().publish("rc1", smallImage+"1")
	o.saves(o.Origins[0], "keys.json", `"member_keys":["second"]`)
	o.eventually("revoke second --force")
	o.saves(o.Origins[0], "keys.json", `"name":"second"`)
	o.image("rc2.raw", smallImage+"2")
	packs := func() int { return len(must.Get(os.ReadDir(filepath.Join(o.Origins[1].Data, "packs")))) }
	before := packs()
	o.eventually("publish rc2.raw --name rc2 --min-origins 1 --json", `"copies":1`)
	if packs() > before {
		t.Error("the revoked origin has been sent pieces")
	}
}

func TestAHostThatHasLeftStillHearsOfRevocations(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1}).up()
	o.issue("node", "leaked")
	o.eventually("drain --leave " + o.Hosts[0].Addr)
	o.originsCount(0)
	o.eventually("revoke leaked --force")
	o.refuseLeakedKey(o.Hosts)
}

func TestCommandsLearnOfARevokedOriginFromOneThatNeverMetIt(t *testing.T) {
	t.Parallel()
	o := witnessed(t, 1)
	o.issue("origin", "spare")
	o.up().publish("rc", smallImage+"1")
	must.Pass(t, o.Origins[:1].Stop())
	o.eventually("revoke spare --force")
	o.giveKey("spare.key", o.Origins[:1])
	o.start(o.Origins[:1])
	for _, line := range []string{"images", "tags", "gc"} {
		o.until(line+" refuses that origin", func() bool {
			_, err := o.try(line)
			return exitCodeOf(err) == 75 && strings.Contains(err.Error(), "the other side's key spare has been revoked")
		})
	}
}

func TestACommandsDueKeyShowsUntilItIsRenewed(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1}).up()
	o.issueAged(keys.Publisher)
	dueKeys := func() string { return fmt.Sprint(runJSON[dashboard.Farm](o, "farm").Health.DueKeys) }
	o.eventually("images --key aged.key")
	o.until("the farm has a due key", func() bool { return strings.Contains(dueKeys(), "aged") })
	must.Pass(t, os.Remove(o.path("aged.key")))
	o.issue("publisher", "aged")
	o.eventually("images --key aged.key")
	o.until("it has none", func() bool { return dueKeys() == "[]" })
}
