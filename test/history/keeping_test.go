package history

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

// lodge runs a fault while a VM stands on a removed image that nothing else uses. Only then does the VM read it all.
func (m *machine) lodge(fault func() error) error {
	f := m.farm
	n := int(f.lodgers.Add(1))
	image := f.newImage(1<<18 + 4*n)
	image.name = fmt.Sprint("lodging", n)
	if _, err := f.publishUntilConfirmed(f.t.Context(), image); err != nil {
		return err
	}
	var g *guest
	attached := poll.Wait{Limit: timeout(), Every: 200 * time.Millisecond}.Holds(func() bool {
		g = m.newGuest(image, image.name, image.name, 0)
		return g != nil
	})
	if !attached || !persist(func() int { return f.remove(image.name) }) {
		return fmt.Errorf("%s could not be attached and removed", image.name)
	}
	err := fault()
	g.readers = 1
	life, end := context.WithTimeout(context.Background(), 3*time.Second) // a read of a lost image takes long to fail
	g.scan(life, g.disk.Sectors, 16, 512)
	end()
	g.run(life) // in case a restart cut the scan off
	g.leave()
	return err
}

// clone stops a host, and runs gc while a copy of its disk, less the VMs, is up at another address.
func clone(m *machine, hold func()) error {
	f, spare := m.farm, m.farm.spare
	err := errors.Join(m.end(rig.Group.Kill, false), os.RemoveAll(spare.Data), os.MkdirAll(filepath.Join(spare.Data, "vms"), 0o700))
	for _, name := range []string{"host.json", "images.json", "vms/.mark"} {
		if record, missing := vfs.ReadFile(vfs.OS, filepath.Join(m.Data, name)); missing == nil {
			err = errors.Join(err, os.WriteFile(filepath.Join(spare.Data, name), record, 0o600))
		}
	}
	spare.Bin, spare.Flags, spare.Env = f.planted, m.Flags, []string{"CLONE_OF=" + m.Data}
	if f.twin {
		spare.Env = append(spare.Env, "PLANT=keep-id")
	}
	err = errors.Join(err, spare.Only().Start())
	hold()
	poll.Wait{Limit: 10 * time.Second, Every: 200 * time.Millisecond}.Holds(func() bool { return f.collect() == 0 }) // an origin may be away
	err = errors.Join(err, m.start(check.Life{}), spare.Only().Stop())
	f.removals.Go(func() { // or gc would spare images for it
		persist(func() int {
			_, exit := f.command(check.Command{Verb: "forget"}, nil, f.toOrigins("--origins", spare.Addr)...)
			return exit
		})
	})
	return err
}

// awaitReplaceable is the first and the last step of replacing an origin in docs/runbook.md.
func (f *farm) awaitReplaceable() error {
	var out result
	if !(poll.Wait{Limit: timeout(), Every: 20 * time.Millisecond}).Holds(func() bool {
		var exit int
		out, exit = f.command(check.Command{Verb: "images"}, nil, f.toOrigins("--origins", "--check")...)
		return exit == 0
	}) {
		return fmt.Errorf("`images --check` never passed: %s", out.failure)
	}
	return nil
}

// replace gives an origin an empty disk, and looks at what it holds as soon as the check lets the operator go on.
func replace(m *machine, _ func()) error {
	return errors.Join(m.end(rig.Group.Kill, false), m.change(wipe), m.start(check.Life{Tainted: true}), m.inspect(rig.Group.Kill))
}

// commitAndFail uploads the disk, and gives up before the name is bound. No host may then have any piece of it.
func (g *guest) commitAndFail() {
	f := g.host.farm
	ctx, cancel := context.WithTimeout(context.Background(), 2*timeout())
	defer cancel()
	name := fmt.Sprint("failed-", g.disk.VM, "-", len(g.disk.Ops))
	commit := f.plantedCommand(ctx, f.toOrigins("--to", "commit", g.vm, "--name", name, "--data", g.host.Data, "--allow-incomplete"), "GIVE_UP="+writeMark, "PLANT="+f.plant,
		"HOLD="+g.host.Data+".hold-commit")
	text, err := probe.Output(commit)
	if err == nil {
		f.t.Errorf("%s was committed, although it should have given up", name)
	}
	var names []piece.Name
	for line := range strings.FieldsSeq(text) {
		var name piece.Name
		if name.UnmarshalText([]byte(line)) == nil {
			names = append(names, name)
		}
	}
	f.locked(func() {
		for _, name := range names {
			f.record.Abandoned = append(f.record.Abandoned, name.Key())
		}
	})
	if len(names) > 0 {
		for _, m := range f.hosts {
			m.notePrivate(names[0])
		}
	}
}

// TestPlantedLossesAreCaught has each fault that once lost an image meet the bug that lost it. A clone that keeps its ID is an exact
// twin of its host, against which only the trash helps.
func TestPlantedLossesAreCaught(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	s.hosts = 2
	for _, c := range []struct {
		name, plant       string
		fault             fault
		twin, grace, lost bool
	}{
		{name: "twin", fault: cloning, twin: true, grace: true},
		{name: "twin and no grace", fault: cloning, twin: true, lost: true},
		{name: "twin and no trash", plant: "no-trash", fault: cloning, twin: true, grace: true, lost: true},
		{name: "forget-spared", plant: "forget-spared", fault: replacing, lost: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := s
			s.plant, s.twin, s.grace = c.plant, c.twin, c.grace
			f := newFarm(t, s)
			victims := f.hosts
			if c.fault.kind == replacing.kind {
				victims = f.origins
			}
			must.Pass(t, f.publish(t.Context(), f.newImage(0)))
			must.Pass(t, f.deal(c.fault, victims, f.random("victim")))
			f.removals.Wait()
			expectBroken(t, check.Check(&f.record), check.KeptImages, c.lost)
		})
	}
}

// TestAFailedCommitStaysOffQuietHosts needs a farm of its own, since hosts with busy guests fetch no upload early.
func TestAFailedCommitStaysOffQuietHosts(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	s.hosts = 2
	for plant, wrong := range map[string]bool{"none": false, "show-commit": true} {
		t.Run(plant, func(t *testing.T) {
			t.Parallel()
			s := s
			s.plant = plant
			f := newFarm(t, s)
			must.Pass(t, f.publish(t.Context(), f.newImage(0)))
			ctx, stop := context.WithCancel(t.Context())
			var observers errgroup.Group
			observers.Go(func() error { return f.hosts[0].observe(ctx, "") })
			must.Pass(t, f.hosts[0].readWhole())
			if hold := f.hosts[1].Data + ".hold-commit"; wrong { // the commit lasts until the bug has done its harm
				must.Pass(t, os.WriteFile(hold, nil, 0o600))
				observers.Go(func() error {
					closely().Holds(func() (spread bool) {
						f.locked(func() {
							unpublished := slices.DeleteFunc(slices.Clone(f.hosts[0].life.Adverts), func(key uint64) bool { return slices.Contains(f.record.Pieces, key) })
							spread = len(unpublished) > 2 // two may be a page of the index and a plan
						})
						return spread
					})
					return os.Remove(hold)
				})
			}
			for n := range 3 {
				vm := fmt.Sprint("committer", n)
				g := f.hosts[1].newGuest(f.newest(), vm, vm, 0)
				g.visit(ctx, g.uri, func(client lines) { g.round(client, []check.Op{{Kind: check.Write, Count: hotSectors}}) })
				g.commitAndFail()
				time.Sleep(time.Second)
			}
			stop()
			must.Pass(t, observers.Wait())
			expectBroken(t, check.Check(&f.record), check.PrivateWrites, wrong)
		})
	}
}
