package history

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/rig"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// Which of the pieces that the next release reuses has rotted on an origin.
const firstReused, lastReused = 0, -1

// TestNoNameIsSpentOverRot has the origins share the rereading of a next release whose reused pieces have rotted. Its publish is held up
// at a step while gc and backup run. The publisher is then killed, and perhaps an origin too. The name must be free, or its image readable
// with no publisher. Origins that each leave the reading to the other must be caught.
func TestNoNameIsSpentOverRot(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	s.hosts = 1
	for _, c := range []struct {
		name    string
		rot     [2]int // by origin
		step    string
		dying   []int // origins
		onHost  bool  // the host has every piece
		planted bool
	}{
		{name: "on both, during the rereading", rot: [2]int{lastReused, lastReused}, step: "rereading"},
		{name: "on both, at the binding", rot: [2]int{firstReused, firstReused}, step: "binding", dying: []int{1}},
		{name: "on both, once bound", rot: [2]int{lastReused, lastReused}, step: "recorded", planted: true},
		{name: "on both, and a host has it", rot: [2]int{firstReused, firstReused}, step: "recorded", dying: []int{0}, onHost: true},
		{name: "where each begins", rot: [2]int{firstReused, lastReused}, step: "rereading", dying: []int{0}},
		{name: "where each ends", rot: [2]int{lastReused, firstReused}, step: "recorded", dying: []int{0, 1}},
	} {
		run := func(t *testing.T, plant string) check.Verdict {
			t.Parallel()
			s := s
			s.plant = plant
			i := newFarm(t, s).rotBeforeNextRelease(c.rot, c.onHost)
			release := i.holdPublishAnywhere(c.step)
			upkeep := i.collectAndBackUp()
			if c.step != "binding" { // for which gc waits
				upkeep.Wait()
			}
			i.signal()
			<-i.exit
			for _, origin := range c.dying {
				must.Pass(t, i.origins[origin].end(rig.Group.Kill, true))
			}
			release()
			for _, origin := range c.dying {
				must.Pass(t, i.origins[origin].launch(check.Life{}))
			}
			for _, origin := range i.origins {
				must.Pass(t, origin.awaitServing())
			}
			upkeep.Wait()
			i.tryName()
			i.record.Faults = append(i.record.Faults, check.Fault{Kind: check.DamagedDisk, Machines: i.record.Origins, Span: check.Span{Start: i.began, End: i.now()}})
			return check.Check(&i.record)
		}
		t.Run(c.name, func(t *testing.T) { expectKept(t, run(t, "delay")) })
		if c.planted {
			t.Run(c.name+" with leave-to-other", func(t *testing.T) {
				caught := run(t, "leave-to-other").Violations[check.KeptImages]
				if !slices.ContainsFunc(caught, func(report string) bool { return strings.Contains(report, spentName) }) {
					t.Errorf("no report has %q: %v", spentName, caught)
				}
			})
		}
	}
}

// rotBeforeNextRelease publishes a first release, damages one piece of it on each origin, and removes it. Unless onHost is set, no host is up.
func (f *farm) rotBeforeNextRelease(rot [2]int, onHost bool) *interval {
	i := &interval{farm: f, next: f.newImage(1)}
	f.release(0)
	if onHost {
		must.Pass(f.t, f.unrecorded("warm", firstRelease, "--farm", "--wait"))
	} else {
		must.Pass(f.t, f.hosts[0].end(rig.Group.Stop, false))
	}
	f.awaitNothingUnread()
	i.began = f.now()
	for n, m := range f.origins {
		must.Pass(f.t, m.end(rig.Group.Stop, false), m.change(i.rotReused(rot[n])))
	}
	for _, m := range f.origins {
		must.Pass(f.t, m.launch(check.Life{}))
	}
	for _, m := range f.origins {
		must.Pass(f.t, m.awaitServing())
	}
	f.mustChange(check.Command{Verb: "rm", Name: firstRelease}) // so that only the publish keeps its pieces
	return i
}

// holdPublishAnywhere begins to publish the next release, and returns once some origin holds it up at a step.
func (i *interval) holdPublishAnywhere(step string) (release func()) {
	var holds []func() bool
	for _, m := range i.origins {
		held, _ := m.holdNext(step)
		holds = append(holds, held)
	}
	i.startPublish()
	closely().Until(i.t, "the publish is held up", func() bool { return slices.ContainsFunc(holds, func(held func() bool) bool { return held() }) })
	return func() {
		for _, m := range i.origins {
			must.Pass(i.t, os.RemoveAll(m.Data+".hold-"+step), os.RemoveAll(m.Data+".held"))
		}
	}
}

// collectAndBackUp begins both. With rot in the stores and members dying, they may be refused. What matters is what they leave.
func (i *interval) collectAndBackUp() *sync.WaitGroup {
	both, folder := new(sync.WaitGroup), i.t.TempDir()
	both.Go(func() { _ = i.unrecorded("gc", "--grace", "0") })
	both.Go(func() { _ = i.unrecorded("backup", "--store", i.origins[0].Data, "--out", folder) })
	return both
}

const spentName = "whoever has the name"

// tryName gives the next release's name to other bytes. If it is taken, the origins alone must have its image.
func (i *interval) tryName() {
	other, name := i.smallImage(i.next.name, 1), i.next.name
	var exit int
	closely().Until(i.t, "the name is free or taken", func() bool { _, exit = i.publishAs(check.Command{Name: name}, other); return exit != exitRetry })
	if exit == 0 {
		i.t.Log("the name was free")
		return
	}
	need := check.Need{Span: check.Span{Start: i.now()}, Image: name, By: spentName}
	var err error
	if lost := i.lostEverywhere(name); len(lost) > 0 {
		err = fmt.Errorf("no origin has a sound copy of %v", lost)
	} else {
		closely().Holds(func() bool { err = i.exportAndCompare(i.next); return err == nil })
	}
	if err != nil {
		need.Failure = err.Error()
	}
	need.End = i.now()
	i.record.Needs = append(i.record.Needs, need)
}

// lostEverywhere reads an image in both stores.
func (f *farm) lostEverywhere(name string) []piece.Ref {
	var record store.Record
	closely().Until(f.t, "a saved log has the name", func() bool {
		for _, image := range slices.Concat(f.origins[0].loggedImages(), f.origins[1].loggedImages()) {
			if image.Name == name {
				record = image
			}
		}
		return record.Name != ""
	})
	var lacking [2][]piece.Ref
	for n, m := range f.origins {
		must.Pass(f.t, m.readStore(func(s *store.Store) (err error) {
			lacking[n], err = s.Damaged(f.t.Context(), record)
			return err
		}))
	}
	return slices.DeleteFunc(lacking[0], func(ref piece.Ref) bool { return !slices.Contains(lacking[1], ref) })
}
