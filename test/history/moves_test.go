package history

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/history/check"
	"swarmboot/test/history/powercut"
	"swarmboot/test/must"
)

var otherProgram = flag.String("moved-program", "", "run TestMovedStoresAndVotes on the program at this absolute path, such as an earlier release")

// TestMovedStoresAndVotes has the scenes in which a store is copied, or a member's address goes to another machine (X103, X62, X129,
// N1544 and N2606). Each must keep every promise, and break one with each of its planted bugs.
func TestMovedStoresAndVotes(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	const tags, keys = "attaches by tag", "commands with a revoked key"
	onCopies := map[string]check.Promise{"trust-copies": check.FixedNames, "trust-keys": check.RevokedKeys}
	onVotes := map[string]check.Promise{"any-holder": check.FixedNames}
	for _, c := range []struct {
		name      string
		witnesses int
		network   bool
		stage     func(*farm)
		rules     []string
		plants    map[string]check.Promise
	}{
		{"every store is a copy", 0, false, restoreFromCopies("-a"), []string{tags, keys}, onCopies},
		{"every store is a copy by hard links", 1, false, restoreFromCopies("-al"), []string{tags, keys}, nil},
		{"each store of a pair is moved in turn", 0, false, moveEachStore, []string{tags}, nil},
		{"half of a pair is replaced behind a cut", 0, true, replaceBehindCut, []string{tags}, onVotes},
		{"an origin is replaced behind a cut while the witness is off", 1, true, replaceBehindCut, []string{tags}, onVotes},
	} {
		run := func(t *testing.T, plant string) check.Verdict {
			t.Parallel()
			s := s
			s.hosts, s.witnesses, s.network, s.plant = 1, c.witnesses, c.network, plant
			if *otherProgram != "" {
				s.bin = *otherProgram
			}
			if c.network {
				rigtest.NeedRoot(t)
			}
			f := newFarm(t, s)
			for _, m := range slices.Concat(f.members(), f.hosts) {
				m.steady = *otherProgram != "" // it keeps no power-cut journal
			}
			f.mustChange(check.Command{Verb: "publish", Name: "old", Tag: smallTag})
			f.mustChange(check.Command{Verb: "publish", Name: "new"})
			c.stage(f)
			closely().Until(t, "the tag attaches", func() bool { return f.attachTag() == 0 })
			return check.Check(&f.record)
		}
		t.Run(c.name, func(t *testing.T) { expectKept(t, run(t, ""), c.rules...) })
		for plant, promise := range c.plants {
			t.Run(c.name+" with "+plant, func(t *testing.T) { expectBroken(t, run(t, plant), promise, true) })
		}
	}
}

// attachTag gives no flag, so that earlier releases understand it.
func (f *farm) attachTag() (exit int) {
	host := f.hosts[0]
	_, exit = f.command(check.Command{Verb: "attach", Tag: smallTag, Host: host.Name}, nil, smallTag, "--vm", "tried", "--data", host.Data)
	host.detach("tried")
	return exit
}

// outage records that no command is owed an answer while something is done.
func (f *farm) outage(kind string, do func()) {
	fault := check.Fault{Kind: kind, Machines: slices.Concat(f.record.Origins, f.record.Witnesses, f.record.Hosts), Span: check.Span{Start: f.now()}}
	do()
	fault.End = f.now()
	f.record.Faults = append(f.record.Faults, fault)
}

// whileMembersAreOff also takes them off the power-cut journal, which hides times of birth.
func (f *farm) whileMembersAreOff(members []*machine, do func(*machine) error) {
	for _, m := range members {
		must.Pass(f.t, m.end(rig.Group.Stop, false))
		m.steady = true
	}
	for _, m := range members {
		must.Pass(f.t, do(m), m.launch(check.Life{}))
	}
}

func (f *farm) restartMembers(members []*machine, meanwhile func(*machine) error) {
	f.whileMembersAreOff(members, meanwhile)
	for _, m := range members {
		must.Pass(f.t, m.awaitServing())
	}
}

func untouched(*machine) error { return nil }

func (m *machine) copyStore(how string) error {
	_, err := probe.Output(exec.Command("cp", how, m.Data, m.Data+".copy"))
	return err
}

func (m *machine) returnToCopy() error {
	return errors.Join(os.RemoveAll(m.Data), os.Rename(m.Data+".copy", m.Data))
}

// restoreFromCopies loses a move of the tag and a revocation, of which no host has heard. The history in which both were made lasts
// until the operator accepts the loss.
func restoreFromCopies(how string) func(*farm) {
	return func(f *farm) {
		host, leaked := f.hosts[0], filepath.Join(f.t.TempDir(), "leaked.key")
		must.Get(probe.Output(f.desk.Command(f.t.Context(), "keygen", "--from", f.rig.Key, "--role", "publisher", "--label", "leaked", "--out", leaked)))
		f.outage("restore", func() {
			f.restartMembers(f.members(), untouched)
			if f.tryKey(leaked, "export", "old", filepath.Join(f.t.TempDir(), "old.raw")).Exit != 0 {
				f.t.Fatal("the key does not work before its revocation")
			}
			must.Pass(f.t, host.end(rig.Group.Stop, false))
			restore := &check.Restore{Backup: check.Span{Start: f.now()}}
			f.restartMembers(f.members(), func(m *machine) error { return m.copyStore(how) })
			restore.Backup.End = f.now()
			f.mustChange(check.Command{Verb: "tag", Name: "new", Tag: smallTag})
			f.revoke("leaked")
			f.restartMembers(f.members(), (*machine).returnToCopy)
			must.Pass(f.t, host.start(check.Life{}))
			f.attachTag()
			f.useRevokedKey(leaked)
			f.revoke("leaked")
			restore.At, f.record.Restore = f.now(), restore
			closely().Until(f.t, "the loss is accepted", func() bool { return f.unrecorded("forget", "--lost-history") == nil })
			f.useRevokedKey(leaked)
		})
	}
}

// revoke may exit 75 for a host that is off, so the list says when it is done.
func (f *farm) revoke(label string) {
	closely().Until(f.t, label+" is revoked", func() bool {
		_ = f.unrecorded("revoke", label)
		list, _ := probe.Output(f.desk.Command(f.t.Context(), f.toOrigins("--origins", "revoke", "--list")...))
		return strings.Contains(list, label)
	})
}

func (f *farm) tryKey(key string, args ...string) check.Command {
	c := check.Command{Verb: args[0], Span: check.Span{Start: f.now()}}
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout())
	defer cancel()
	cmd := f.desk.Command(ctx, append(args, "--origins", f.rig.Origins.Addrs(), "--key", key)...)
	_, _ = probe.Output(cmd) // the exit code is what counts
	c.End, c.Exit = f.now(), cmd.ProcessState.ExitCode()
	return c
}

func (f *farm) useRevokedKey(key string) {
	byDigest := "old@" + f.bound["old"].Digest.String()
	for _, args := range [][]string{
		{"images"}, {"tags"}, {"hosts"}, {"inspect", "old"}, {"export", byDigest, filepath.Join(f.t.TempDir(), "old.raw")}, {"tag", "old", "taken"},
	} {
		f.record.Revoked = append(f.record.Revoked, f.tryKey(key, args...))
	}
}

// moveEachStore needs no operator, since the other member is up to date each time.
func moveEachStore(f *farm) {
	f.outage("move", func() {
		f.restartMembers(f.members(), untouched)
		for i, m := range f.members() {
			f.restartMembers([]*machine{m}, func(m *machine) error { return errors.Join(m.copyStore("-a"), m.returnToCopy()) })
			f.mustChange(check.Command{Verb: "tag", Name: []string{"new", "old"}[i], Tag: smallTag})
			f.attachTag()
		}
	})
}

// replaceBehindCut gives the first origin's address to a new one in the second's network, where the operator then works too.
// The old one runs on, and only the host reaches it.
func replaceBehindCut(f *farm) {
	old, other, host := f.origins[0], f.origins[1], f.hosts[0]
	f.outage("replacement", func() {
		for _, witness := range f.witnesses {
			must.Pass(f.t, witness.end(rig.Group.Kill, false))
			closely().Until(f.t, "two votes are left", func() bool {
				return !slices.ContainsFunc(f.origins, func(m *machine) bool { _, votes := m.loggedRun(witness); return votes })
			})
		}
		must.Pass(f.t, host.Only().CutTo(other.Only()), other.Only().CutTo(host.Only()), old.Only().CutTo(other.Only()))
		ip, _, _ := strings.Cut(old.Addr, ":")
		takeAddress := other.Command(f.t.Context(), "addr", "add", ip+"/32", "dev", "lo")
		takeAddress.Args[slices.Index(takeAddress.Args, other.Bin)] = "ip"
		must.Get(probe.Output(takeAddress))
		store := f.t.TempDir()
		replacement := other.Command(f.t.Context(), "origin", "--store", store, "--listen", old.Addr, "--key", f.rig.Key)
		replacement.Env = append(replacement.Env, powercut.Variable+"=") // the journal is the other origin's
		must.Pass(f.t, replacement.Start())
		f.t.Cleanup(func() { _ = replacement.Wait() }) // the end of the test kills it
		closely().Until(f.t, "the replacement has the log", func() bool {
			_, _, err := raftlog.Load(vfs.OS, store, catalog.New(time.Now))
			return err == nil
		})
		f.desk = other.Machine
		move, needsWord := check.Command{Verb: "tag", Name: "new", Tag: smallTag}, false
		closely().Until(f.t, "the tag moves, or the farm asks for the operator's word", func() bool {
			exit := f.change(move)
			needsWord = strings.Contains(f.record.Commands[len(f.record.Commands)-1].Error, "`swarmboot replace "+old.Addr+"`")
			return exit == 0 || needsWord
		})
		closely().Until(f.t, "the old origin gives the tag", func() bool { return f.attachTag() == 0 })
		must.Pass(f.t, old.end(rig.Group.Kill, false), host.Only().Heal(), other.Only().Heal())
		closely().Until(f.t, "the replacement has the vote", func() bool {
			return !needsWord || f.desk.Command(f.t.Context(), "replace", old.Addr, "--key", f.rig.Key).Run() == nil
		})
		f.mustChange(move)
		closely().Until(f.t, "the host reaches the other origin", func() bool { return f.attachTag() == 0 })
	})
}
