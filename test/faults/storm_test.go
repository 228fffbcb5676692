package faults

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/test/snapshot"
)

const (
	stormImage = "gen:128MiB"
	stormScale = 0.03 // a boot reads 21 MB
)

// storm starts a wave on every host, does harm a quarter of the way through, and then starts a
// second wave that reads other files. The waves' guests off the victims must finish while the harm
// lasts, and in time if the victims are at most a tenth. The rest must finish after mend.
func (f *farm) storm(victims rig.Group, harm, mend func() error) {
	f.t.Helper()
	later := f.boots(stormScale, 1)
	first := f.launch(f.Hosts, f.boots(stormScale, 0))
	first.underWay()
	f.must(harm())
	waves := []*wave{first, f.launch(f.Hosts, later)}
	for _, w := range waves {
		if spared := f.hostsBut(victims); 10*len(victims) <= len(f.Hosts) {
			w.finishInTime(spared)
		} else if len(spared) > 0 {
			f.t.Log("reads:", w.finish(spared).Summary())
		}
	}
	if mend != nil {
		f.must(mend())
	}
	for _, w := range waves {
		w.finish(victims)
	}
}

func stormFarm(t *testing.T, c rig.Config) *farm {
	c.Hosts = swarmSize
	return newFarm(t, stormImage, c)
}

// snapshot copies a folder, and returns a function that puts the copy back.
func (f *farm) snapshot(dir string) (restore func() error) {
	saved := filepath.Join(f.Dir, "old-"+filepath.Base(filepath.Dir(dir))+filepath.Base(dir))
	f.must(os.CopyFS(saved, os.DirFS(dir)))
	f.must(snapshot.Disguise(saved))
	return func() error { return errors.Join(os.RemoveAll(dir), os.Rename(saved, dir)) }
}

func TestATenthCrashAndReturnWithACacheThatIs(t *testing.T) {
	for name, crash := range map[string]func(rig.Group) error{
		"partial": rig.Group.Kill, "stale": rig.Group.Kill, "damaged": rig.Group.Corrupt, "empty": rig.Group.Wipe,
	} {
		t.Run(name, func(t *testing.T) {
			f := stormFarm(t, rig.Config{})
			victims, restores := f.tenth(), []func() error{}
			f.start(victims) // what they fetch during the storm may still be in memory at the crash
			f.boot(victims, scan(16*mib))
			for _, m := range victims {
				f.until("the cache is written out", func() bool { return f.status(m).Cache.Buffered == 0 })
			}
			if name == "stale" { // as it was under the release before
				f.must(victims.Stop())
				for _, m := range victims {
					restores = append(restores, f.snapshot(filepath.Join(m.Data, "cache")))
				}
				f.release("rc2", stormImage+",release=2")
			}
			f.up()
			var audits []*audit
			f.storm(victims, func() error {
				err := crash(victims)
				for _, restore := range restores {
					err = errors.Join(err, restore())
				}
				audits = f.audit(victims)
				return errors.Join(err, victims.Start())
			}, nil)
			for _, a := range audits {
				f.until("the host serves what it advertised", a.settled)
			}
		})
	}
}

func TestHostsFail(t *testing.T) {
	type action = func(rig.Group) error
	half := func(f *farm) (hosts rig.Group) {
		for i := 0; i < len(f.Hosts); i += 2 {
			hosts = append(hosts, f.Hosts[i])
		}
		return hosts
	}
	rack := func(f *farm) rig.Group { return f.Rack(1) }
	for _, c := range []struct {
		name       string
		network    bool
		victims    func(*farm) rig.Group
		harm, mend action
	}{
		{"a tenth are paused", false, (*farm).tenth, rig.Group.Pause, rig.Group.Resume},
		{"a tenth cannot send", true, (*farm).tenth, func(g rig.Group) error { return g.CutTo(g.Others()) }, rig.Group.Heal},
		{"a tenth cannot receive", true, (*farm).tenth, func(g rig.Group) error { return g.Others().CutTo(g) }, rig.Group.Heal},
		{"a rack is cut off", true, rack, rig.Group.Cut, rig.Group.Heal},
		{"half are killed", false, half, rig.Group.Kill, rig.Group.Start},
		{"half fall silent", false, half, rig.Group.Pause, rig.Group.Resume},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := stormFarm(t, rig.Config{Namespaces: c.network})
			f.up()
			victims := c.victims(f)
			f.storm(victims, func() error { return c.harm(victims) }, func() error { return c.mend(victims) })
		})
	}
}

func TestEveryNodeIsReplacedUnderItsGuests(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(rig.Group) error{"killed": rig.Group.Kill, "stopped for an upgrade": rig.Group.Stop} {
		t.Run(name, func(t *testing.T) {
			f := stormFarm(t, rig.Config{})
			f.up()
			// Guests read back every acknowledged write, flushed or not.
			f.storm(f.Hosts, func() error { return errors.Join(end(f.All()), f.All().Start()) }, nil)
		})
	}
}

func TestOneOrigin(t *testing.T) {
	for name, harm := range map[string]func(*farm, rig.Group) error{
		"dies":            func(_ *farm, o rig.Group) error { return o.Kill() },
		"falls silent":    func(_ *farm, o rig.Group) error { return o.Pause() },
		"cannot answer":   func(f *farm, o rig.Group) error { return o.CutTo(f.Hosts) },
		"returns empty":   func(_ *farm, o rig.Group) error { return errors.Join(o.Wipe(), o.Start()) },
		"returns damaged": func(_ *farm, o rig.Group) error { return errors.Join(o.Corrupt(), o.Start()) },
	} {
		t.Run(name, func(t *testing.T) {
			f := stormFarm(t, rig.Config{Namespaces: name == "cannot answer"})
			f.up()
			f.storm(nil, func() error { return harm(f, f.Origins[:1]) }, nil)
		})
	}
	for name, peers := range map[string]bool{"returns old": true, "returns old, knowing no other": false} {
		t.Run(name, func(t *testing.T) {
			f := stormFarm(t, rig.Config{})
			origin, restore := f.Origins[:1], f.snapshot(f.Origins[0].Data)
			f.release("rc2", stormImage+",release=2")
			f.up()
			env := origin[0].Env
			if !peers {
				origin[0].Env = append(slices.Clone(env), "SWARMBOOT_PEERS=none")
			}
			f.storm(nil, func() error { return errors.Join(origin.Kill(), restore(), origin.Start()) }, nil)
			if !peers {
				origin[0].Env = env
				f.must(origin.Kill(), origin.Start())
			}
			f.until("it catches up", exists(origin[0].Data, "images", "rc2.json"))
			f.must(f.Origins[1:].Kill(), f.Hosts.Wipe(), f.Hosts[:1].Start())
			f.bootStale(f.Hosts[:1], scan(128*mib))
		})
	}
}

func TestCollectionSparesARunningImage(t *testing.T) {
	f := stormFarm(t, rig.Config{NodeFlags: []string{noFill}})
	f.up()
	storm := f.launch(f.Hosts, f.boots(stormScale, 0))
	storm.underWay()
	cold := f.attach(f.Hosts[0], "cold")
	_, err := f.admin("rm", "rc")
	f.must(err)
	f.until("gc runs", func() bool { _, err := f.admin("gc"); return err == nil })
	storm.finishInTime(f.Hosts)
	f.must(f.compare(cold, 0, 128*mib))
}
