package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/node/identity"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/must"
)

func TestHostsBootWhatTheyHaveOnlyHeardOfWhileTheOriginsAreAway(t *testing.T) {
	t.Parallel()
	for name, takeAway := range map[string]func(rig.Group) error{"killed": rig.Group.Kill, "paused": rig.Group.Pause, "cut off": rig.Group.Cut} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFarm(t, "gen:16MiB,seed=3", rig.Config{Hosts: 7, Namespaces: name == "cut off", NodeFlags: []string{noFill}})
			f.up()
			members := len(f.Hosts)
			if !f.Hosts[0].HasOwnNetwork() {
				liar, _ := f.impostor("127.0.0.1:0", keys.Node, misbehaviours["sends wrong bytes"])
				f.join(liar)
				members++
			}
			older := must.Get(f.Upload(t.Context(), "older", "gen:16MiB,seed=4", "--tag", "latest"))
			f.untilSaved(members, func(p identity.State) bool { return len(p.Heard) == 2 })
			f.name, f.image = "newer", "gen:64MiB"
			f.source = must.Get(synth.Open(f.image))
			newer := must.Get(f.Upload(t.Context(), f.name, f.image, "--tag", "latest"))
			oneBoot := f.boots(0.02, 0)(0)
			sameBoot := func(int) trace.Trace { return oneBoot }
			f.boot(f.Hosts[:1], sameBoot)
			must.Get(f.admin("rm", "rc"))
			f.untilSaved(members, func(p identity.State) bool {
				return slices.Contains(p.Removed, "rc") && len(p.Tags) == 1 && p.Tags[0].Image.Name == f.name
			})

			f.must(takeAway(f.Origins), f.Hosts[4:].Restart())
			f.await(f.Hosts[4:], members)
			var refusals sync.WaitGroup
			defer refusals.Wait()
			for i, host := range f.Hosts[3:5] {
				for j, c := range []struct {
					attach string
					exit   int
					says   string
				}{
					{"latest", 75, "last knew the tag at newer@" + newer[:12]},
					{"newer", 75, "ask for newer@" + newer[:12]},
					{"latest@" + older + " --stale-ok", 75, "last knew the tag at newer"},
					{"latest@" + newer + " --confirmed", 75, "gave no image"},
					{"latest --stale-ok --confirmed", 75, "gave no image"},
					{"unheard --stale-ok", 75, "gave no image"},
					{"older@" + newer, 1, "has digest " + older},
					{"rc --stale-ok", 1, "was removed"},
				} {
					refusals.Go(func() {
						_, err := host.Run(t.Context(), strings.Fields(fmt.Sprintf("attach --vm refused%d-%d %s", i, j, c.attach))...)
						if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != c.exit || !strings.Contains(err.Error(), c.says) {
							t.Errorf("attach %s gave %v; want exit %d and %q", c.attach, err, c.exit, c.says)
						}
					})
				}
			}
			for i, attach := range [][]string{{"newer@" + newer}, {"latest@" + newer, "--wait=1h"}, {"latest", "--stale-ok"}} {
				hosts := rig.Group{f.Hosts[1+i], f.Hosts[4+i]}
				defer f.launchWith(hosts, sameBoot, attach...).finishAtFirstAttach(hosts)
			}
			must.Get(probe.Output(f.Hosts[5].Command(t.Context(), "run", "latest", "--stale-ok", "--data", f.Hosts[5].Data, "--", "true")))
			var disk nodeapi.Disk
			out, err := f.Hosts[6].Run(t.Context(), "attach", "latest", "--stale-ok", "--disk", "data=older", "--vm", "two-disks", "--json")
			f.must(err, json.Unmarshal([]byte(out), &disk))
			if disk.Image != "newer" || disk.Tag != "latest" || !disk.Unsure || disk.Disks[0].Digest.String() != older || !disk.Disks[0].Unsure {
				t.Errorf("the disks are %+v", disk)
			}
		})
	}
}

// untilSaved waits until every host has the whole roster on its disk, and a host.json of which something holds.
func (f *farm) untilSaved(members int, holds func(identity.State) bool) {
	f.t.Helper()
	for _, host := range f.Hosts {
		f.until(host.Name+" has saved what it heard", func() bool {
			roster, _ := statefile.Read[[]grid.Member](vfs.OS, filepath.Join(host.Data, "roster.json"), 1)
			page, err := statefile.Read[identity.State](vfs.OS, filepath.Join(host.Data, "host.json"), 1)
			up := slices.DeleteFunc(roster, func(m grid.Member) bool { return m.Down })
			return err == nil && len(up) == members && holds(page)
		})
	}
}

func (w *wave) finishAtFirstAttach(hosts rig.Group) {
	w.finish(hosts)
	for _, host := range hosts {
		o := w.ends[host]()
		w.farm.t.Logf("%s attached in %v, and had booted after %v", host.Name, o.Attach, o.Boot)
		if o.attachErr != nil {
			w.farm.t.Errorf("%s: %v", host.Name, o.attachErr)
		}
	}
}
