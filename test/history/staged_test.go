package history

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/node/identity"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

// TestStagedFaultsOfMembers runs scenes that random faults reach in only some runs. Each must keep every promise,
// and must be reported in the given words with each of its planted bugs.
func TestStagedFaultsOfMembers(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	const noOrder, failed = "no order of the commands on ", "failed; faults"
	const stale, unconfirmed = "attaches that may be stale, with a member down", "gave a name unconfirmed"
	killed := restart(rig.Group.Kill)
	for _, c := range []struct {
		name      string
		witnesses int
		stage     func(*farm)
		rule      string
		plants    map[string][]string
	}{
		{"old origin alone", 0, returnAlone, "attaches of removed images",
			map[string][]string{"answer-asleep": {noOrder + smallTag, noOrder + "removed"}}},
		{"late move", 0, delayMove, "moves of tags with an unknown outcome", map[string][]string{"late-move": {noOrder + smallTag}}},
		{"interrupted binding", 0, interruptBinding, "moves of tags", nil},
		{"late answers", 0, delayAnswers, "attaches by tag", nil},
		{"return beside a hung origin", 0, returnBesideHungOrigin, stale, nil},
		{"no fault", 0, (*farm).work, "publishes refused", map[string][]string{
			"deny-change": {noOrder + smallTag, noOrder + "removed"}, "drop-change": {noOrder + smallTag, noOrder + "new"}, "reuse-name": {noOrder + "new"},
		}},
		{"only one origin", 1, attachFromLastOrigin, stale, map[string][]string{"names-wait": {failed}}},
		{"only the first origin returns", 1, returnFromBlackout(0), stale, nil},
		{"only the second origin returns", 0, returnFromBlackout(1), stale, nil},
		{"a host alone has missed a removal", 1, missRemoval(false), "attaches of removed images", map[string][]string{"stale-names": {noOrder + "removed", unconfirmed}}},
		{"an origin alone has missed a removal", 1, missRemoval(true), "attaches of removed images", map[string][]string{"stale-names": {noOrder + "removed", unconfirmed}}},
		{"half of a pair", 0, attachFromHalf, "confirmed attaches with a member down", nil},
		{"first origin dead", 1, workWithout(0, killed), "changes with a member down", map[string][]string{"need-all": {failed}}},
		{"first origin paused", 1, workWithout(0, pause), "changes with a member down", nil},
		{"second origin paused", 1, workWithout(1, pause), "changes with a member down", nil},
		{"witness dead", 1, workWithout(2, killed), "changes with a member down", nil},
	} {
		run := func(t *testing.T, plant string) check.Verdict {
			t.Parallel()
			s := s
			s.hosts, s.witnesses, s.plant = 1, c.witnesses, plant
			f := newFarm(t, s)
			for _, name := range []string{"old", "removed"} {
				f.mustChange(check.Command{Verb: "publish", Name: name, Tag: map[string]string{"old": smallTag}[name]})
			}
			c.stage(f)
			return check.Check(&f.record)
		}
		t.Run(c.name, func(t *testing.T) { expectKept(t, run(t, "delay"), c.rule) })
		for plant, reports := range c.plants {
			t.Run(c.name+" with "+plant, func(t *testing.T) {
				verdict := run(t, plant)
				caught := slices.Concat(verdict.Violations[check.KeptImages], verdict.Violations[check.FixedNames])
				for _, words := range reports {
					if !slices.ContainsFunc(caught, func(report string) bool { return strings.Contains(report, words) }) {
						t.Errorf("no report has %q: %v", words, caught)
					}
				}
			})
		}
	}
}

// change publishes, tags or removes a small image.
func (f *farm) change(c check.Command) (exit int) {
	if c.Verb == "publish" {
		_, exit = f.publishAs(c, f.smallImage(c.Name, 0))
	} else {
		_, exit = f.command(c, nil, f.toOrigins("--origins", strings.Fields(c.Name+" "+c.Tag)...)...)
	}
	return exit
}

func (f *farm) mustChange(c check.Command) {
	if !persist(func() int { return f.change(c) }) {
		f.t.Fatalf("%v did not succeed", c)
	}
}

// lookAround attaches the tag and every name, all at once. Each name is also tried with --stale-ok.
func (m *machine) lookAround() {
	var all sync.WaitGroup
	for _, c := range []check.Command{{Tag: smallTag}, {Name: "old"}, {Name: "new"}, {Name: "removed"}} {
		all.Go(func() { m.try(c) })
		if c.Name != "" {
			all.Go(func() { m.try(check.Command{Name: c.Name, StaleOK: true}) })
		}
	}
	all.Wait()
}

// work gives each kind of command once, and tries to reuse a name.
func (f *farm) work() {
	f.change(check.Command{Verb: "publish", Name: "new", OneOrigin: true})
	f.publishAs(check.Command{Name: "new", OneOrigin: true}, f.smallImage("new", 1))
	f.change(check.Command{Verb: "tag", Name: "removed", Tag: smallTag})
	f.hosts[0].try(check.Command{Tag: smallTag})
	f.change(check.Command{Verb: "tag", Name: "old", Tag: smallTag})
	f.change(check.Command{Verb: "rm", Name: "removed"})
	f.hosts[0].lookAround()
}

// workWithout keeps a member down until the work is done, so that no command can succeed by waiting for it.
func workWithout(member int, s strike) func(*farm) {
	return func(f *farm) { f.members()[member].inflict(fault{kind: "outage", strike: holding(s, f.work)}) }
}

// attachFromLastOrigin has a host attach a name that is new to it with --stale-ok, while every member but one origin is dead.
func attachFromLastOrigin(f *farm) {
	killed := restart(rig.Group.Kill)
	f.witnesses[0].inflict(fault{kind: "kill", strike: func(witness *machine, _ func()) error {
		err := witness.end(rig.Group.Kill, false)
		f.origins[0].inflict(fault{kind: "kill", strike: holding(killed, func() {
			f.hosts[0].try(check.Command{Name: "old", StaleOK: true})
			err = errors.Join(err, witness.launch(check.Life{})) // the origin cannot wake without it
		})})
		return errors.Join(err, witness.awaitServing())
	}})
}

// returnFromBlackout cuts every member's power as soon as a publish has succeeded, and starts only one origin again.
// That one cannot wake, and must still give the name to a host that has never heard of it, under --stale-ok.
func returnFromBlackout(origin int) func(*farm) {
	return func(f *farm) {
		host, m := f.hosts[0], f.origins[origin]
		must.Pass(f.t, host.end(rig.Group.Stop, false))
		f.mustChange(check.Command{Verb: "publish", Name: "new"})
		outage := check.Fault{Kind: powerLoss.kind, Span: check.Span{Start: f.now()}}
		must.Pass(f.t, f.rig.Members().Kill())
		for _, other := range m.others(f.members()) {
			outage.Machines = append(outage.Machines, other.Name)
		}
		must.Pass(f.t, m.end(rig.Group.Kill, true), m.launch(check.Life{}), host.start(check.Life{}))
		host.try(check.Command{Name: "new", StaleOK: true})
		outage.End = f.now()
		f.record.Faults = append(f.record.Faults, outage)
	}
}

// attachFromHalf has a host attach a tag and a name while one origin of a pair is dead.
func attachFromHalf(f *farm) {
	must.Pass(f.t, f.awaitReplaceable())
	time.Sleep(time.Second) // the check excuses a move that has only just been made
	f.origins[f.random("victim").IntN(2)].inflict(fault{kind: "kill", strike: holding(restart(rig.Group.Kill), func() {
		f.hosts[0].try(check.Command{Tag: smallTag})
		f.hosts[0].try(check.Command{Name: "old"})
	})})
}

// missRemoval removes a name while the host and one origin are off, and then stops the other members. The host returns, with or without
// that origin. Nothing that runs knows of the removal, so only an attach with --stale-ok may get the name.
func missRemoval(withOrigin bool) func(*farm) {
	return func(f *farm) {
		host, m := f.hosts[0], f.origins[0]
		closely().Until(f.t, "the host has used the name", func() bool { return host.try(check.Command{Name: "removed"}) == 0 })
		outage := check.Fault{Kind: "outage", Span: check.Span{Start: f.now()}}
		must.Pass(f.t, host.end(rig.Group.Stop, false), m.end(rig.Group.Stop, false))
		f.mustChange(check.Command{Verb: "rm", Name: "removed"})
		for _, member := range f.members() {
			outage.Machines = append(outage.Machines, member.Name)
		}
		for _, other := range m.others(f.members()) {
			must.Pass(f.t, other.end(rig.Group.Stop, false))
		}
		if withOrigin {
			must.Pass(f.t, m.launch(check.Life{}))
		}
		must.Pass(f.t, host.start(check.Life{}))
		host.lookAround()
		outage.End = f.now()
		f.record.Faults = append(f.record.Faults, outage)
	}
}

// returnAlone has an origin come back from before a publish, a move and a removal, while the other is paused.
// The host was off during those changes, so it knows no better.
func returnAlone(f *farm) {
	host := f.hosts[0]
	f.origins[f.random("victim").IntN(2)].inflict(fault{kind: "lone old disk", strike: func(m *machine, _ func()) error {
		return rewind(func(change func(*machine) error) strike {
			return func(*machine, func()) error {
				err := errors.Join(m.end(rig.Group.Kill, false), m.change(change))
				m.others(f.origins)[0].inflict(fault{kind: "pause", strike: holding(pause, func() {
					err = errors.Join(err, m.launch(check.Life{}), host.start(check.Life{}))
					host.lookAround()
				})})
				return errors.Join(err, m.awaitServing())
			}
		})(m, func() {
			must.Pass(f.t, host.end(rig.Group.Stop, false))
			f.mustChange(check.Command{Verb: "publish", Name: "new", Tag: smallTag})
			f.mustChange(check.Command{Verb: "rm", Name: "removed"})
		})
	}})
	host.lookAround()
}

// holdNext has an origin hold up its next move, binding or answer, until release. It reports whether one is held.
func (m *machine) holdNext(kind string) (holds func() bool, release func()) {
	must.Pass(m.farm.t, os.WriteFile(m.Data+".hold-"+kind, nil, 0o600))
	return exists(m.Data + ".held"), func() { must.Pass(m.farm.t, os.Remove(m.Data+".held")) }
}

func exists(path string) func() bool {
	return func() bool { _, err := os.Stat(path); return err == nil }
}

func closely() poll.Wait { return poll.Wait{Limit: timeout(), Every: 10 * time.Millisecond} }

// delayMove kills a tag command whose request is held up, moves the tag again, and only then lets that request through.
func delayMove(f *farm) {
	m := f.origins[0]
	f.mustChange(check.Command{Verb: "publish", Name: "new"})
	holds, release := m.holdNext("move")
	ctx, kill := context.WithCancel(f.t.Context())
	go func() { closely().Holds(holds); kill() }()
	f.commandUntil(ctx, syscall.SIGKILL, check.Command{Verb: "tag", Name: "removed", Tag: smallTag, Signalled: true}, nil,
		"removed", smallTag, "--origins", m.Addr, "--key", f.rig.Key)
	f.mustChange(check.Command{Verb: "tag", Name: "new", Tag: smallTag})
	release()
	closely().Until(f.t, "the late request is decided", exists(m.Data+".done"))
	f.hosts[0].lookAround()
}

// interruptBinding sends TERM to a publish whose name is about to be bound. If it succeeds all the same, its image can be tagged at once.
func interruptBinding(f *farm) {
	image := f.smallImage("new", 0)
	holds, release := f.origins[0].holdNext("binding")
	ctx, interrupt := context.WithCancel(f.t.Context())
	var publish sync.WaitGroup
	publish.Go(func() {
		f.commandUntil(ctx, syscall.SIGTERM, check.Command{Verb: "publish", Name: image.name, Content: image.content, Signalled: true}, image,
			"-", "--name", image.name, "--size", strconv.FormatInt(image.source.Size(), 10), "--min-origins", "1", "--to", f.origins[0].Addr, "--key", f.rig.Key)
	})
	closely().Holds(holds)
	interrupt()
	time.Sleep(100 * time.Millisecond) // for the signal to arrive first
	release()
	publish.Wait()
	f.change(check.Command{Verb: "tag", Name: image.name, Tag: smallTag})
}

// delayAnswers holds up what the origins say of a tag, until the tag has moved on and the host has heard that its old image is removed.
func delayAnswers(f *farm) {
	host := f.hosts[0]
	firstHolds, releaseFirst := f.origins[0].holdNext("answer")
	secondHolds, releaseSecond := f.origins[1].holdNext("answer")
	var attach sync.WaitGroup
	attach.Go(func() { host.try(check.Command{Tag: smallTag}) })
	defer attach.Wait()
	closely().Until(f.t, "both origins have an answer", func() bool { return firstHolds() && secondHolds() })
	f.mustChange(check.Command{Verb: "tag", Name: "removed", Tag: smallTag})
	f.mustChange(check.Command{Verb: "rm", Name: "old"})
	closely().Until(f.t, "the host has saved the removal", func() bool {
		saved, _ := statefile.Read[identity.State](vfs.OS, filepath.Join(host.Data, "host.json"), 1) // the next look may succeed
		return slices.Contains(saved.Removed, "old")
	})
	releaseFirst()
	releaseSecond()
}

// returnBesideHungOrigin starts an origin during an attach whose other origin never answers.
func returnBesideHungOrigin(f *farm) {
	host, hung, late := f.hosts[0], f.origins[0], f.origins[1]
	must.Pass(f.t, host.end(rig.Group.Stop, false))
	f.mustChange(check.Command{Verb: "publish", Name: "new"})
	must.Pass(f.t, late.end(rig.Group.Stop, false))
	hung.inflict(fault{kind: "pause", strike: holding(pause, func() { // the other is not on record, so the attach is owed an answer
		err := host.start(check.Life{})
		var attach sync.WaitGroup
		attach.Go(func() { host.try(check.Command{Name: "new", StaleOK: true}) })
		time.Sleep(time.Second) // for its first call to be refused
		err = errors.Join(err, late.launch(check.Life{}))
		if attach.Wait(); err != nil {
			f.t.Error(err)
		}
	})})
}
