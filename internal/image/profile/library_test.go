package profile

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

func (f *fixture) releases() []store.Record {
	images, _ := f.store.Images()
	return slices.DeleteFunc(images, func(r store.Record) bool { return r.Commit })
}

func (f *fixture) library(disk vfs.FS) *Library {
	l := must.Get(OpenLibrary(disk, "profiles", f.store, f.releases))
	f.Cleanup(l.Close)
	return l
}

func (f *fixture) add(l *Library, m testImage, id string, contents []int) {
	f.Helper()
	must.Pass(f, l.Add(f.Context(), m.Digest, id, m.boot(contents)))
}

func (f *fixture) fetch(l *Library, ref piece.Ref) *Plan {
	return must.Get(must.Get(FetchHead(f.Context(), sourceFunc(l.Read), ref)).FetchPlan(f.Context(), sourceFunc(l.Read)))
}

func (f *fixture) plan(l *Library, m testImage) piece.Ref {
	return must.Get(l.Plan(f.Context(), m.Record))
}

func TestPlansTakeInBootsAndReachDescendants(t *testing.T) {
	f := newFixture(t)
	a := f.publish("a", noParent, count(0, 100))
	b := f.publish("b", a.Digest, count(1, 100))
	c := f.publish("c", b.Digest, count(2, 100))
	l := f.library(crashfs.New(1))
	if ref := f.plan(l, c); ref != (piece.Ref{}) {
		t.Fatal("a plan from no boots")
	}
	f.add(l, a, "1", count(10, 20))
	first := f.plan(l, c) // There was no plan, so no pause is needed.
	f.want("hot", f.hot(f.fetch(l, first)), count(10, 20))

	f.add(l, a, "2", count(30, 40))
	f.add(l, a, "3", count(30, 40))
	time.Sleep(settle)
	f.want("hot after a pause", f.hot(f.fetch(l, f.plan(l, c))), count(30, 40))
	f.want("the older plan", f.hot(f.fetch(l, first)), count(10, 20))

	must.Pass(t, l.drop(a.Digest))
	time.Sleep(settle)
	if ref := f.plan(l, c); ref != (piece.Ref{}) {
		t.Error("a plan from dropped boots")
	}
}

func TestAParentThatArrivesLateIsInheritedFrom(t *testing.T) {
	parent := newFixture(t).publish("a", noParent, count(0, 100))
	f := newFixture(t)
	child := f.publish("b", parent.Digest, count(1, 100))
	l := f.library(crashfs.New(1))
	f.plan(l, child)
	f.add(l, f.publish("a", noParent, count(0, 100)), "1", count(10, 20))
	f.want("hot", f.hot(f.fetch(l, f.plan(l, child))), count(10, 20))
}

// An origin must serve a plan that the other origin named, without having been asked for it.
func TestDescendantsPlansAreCompiledUnasked(t *testing.T) {
	f := newFixture(t)
	a := f.publish("a", noParent, count(0, 100))
	b := f.publish("b", a.Digest, count(1, 100))
	asked, unasked := f.library(crashfs.New(1)), f.library(crashfs.New(2))
	f.add(asked, a, "1", count(10, 20))
	f.add(unasked, a, "1", count(10, 20))
	ref := f.plan(asked, b)
	poll.Wait{Limit: 10 * time.Second, Every: 10 * time.Millisecond}.Until(t, "the plan appears", func() bool {
		_, ok := unasked.Read(ref.Name)
		return ok
	})
}

func TestAStormLeavesTheSameBoundedSampleInAnyOrder(t *testing.T) {
	f := newFixture(t)
	m := f.publish("a", noParent, count(0, 200))
	var lists [2][]Summary
	var plans [2]piece.Ref
	for i := range lists {
		disk := crashfs.New(1)
		var writes atomic.Int32
		disk.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.Write {
				writes.Add(1)
			}
			return nil
		})
		l := f.library(disk)
		var guests sync.WaitGroup
		for _, n := range rand.New(rand.NewPCG(uint64(i), 0)).Perm(800) {
			guests.Go(func() {
				if err := l.Add(t.Context(), m.Digest, fmt.Sprint("vm", n), m.boot(count(0, 100+n%100))); err != nil {
					t.Error(err)
				}
			})
		}
		guests.Wait()
		l = f.library(disk.Crash())
		lists[i], plans[i] = must.Get(l.List(m.Digest)), f.plan(l, m)
		if files := must.Get(disk.ReadDir(filepath.Join("profiles", m.Digest.String()))); len(files) != sampleSize || writes.Load() > 250 {
			t.Errorf("%d files after %d writes", len(files), writes.Load())
		}

		f.add(l, m, lists[i][0].ID, count(50, 200))
		time.Sleep(settle)
		if f.plan(l, m) != plans[i] {
			t.Error("one boot replaced a fresh plan from a full sample")
		}
	}
	if len(lists[0]) != sampleSize || !slices.Equal(lists[0], lists[1]) || plans[0] != plans[1] {
		t.Errorf("two origins differ: %v, %v", lists, plans)
	}
}

func TestIDsAreNeverPaths(t *testing.T) {
	f := newFixture(t)
	m := f.publish("a", noParent, count(0, 10))
	l := f.library(crashfs.New(1))
	f.add(l, m, "../../x", count(0, 3))
	if list := must.Get(l.List(m.Digest)); !slices.Equal(list, []Summary{{"../../x", 3}}) {
		t.Errorf("List = %v", list)
	}
	if _, err := l.Boot(m.Digest, "x"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an unknown boot: %v", err)
	}
	for _, id := range []string{"", string(make([]byte, maxBootID+1))} {
		if l.Add(t.Context(), m.Digest, id, m.boot(count(0, 3))) == nil {
			t.Errorf("accepted an ID of %d bytes", len(id))
		}
	}
}

func TestADamagedFileCostsOnlyItsBoot(t *testing.T) {
	f := newFixture(t)
	m := f.publish("a", noParent, count(0, 100))
	disk := crashfs.New(1)
	l := f.library(disk)
	f.add(l, m, "good", count(0, 10))
	f.add(l, m, "bad", count(50, 60))
	path := filepath.Join("profiles", m.Digest.String(), fileName("bad"))
	whole := must.Get(vfs.ReadFile(disk, path))
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 4
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			copied := disk.Kill()
			must.Pass(t, vfs.ReplaceFile(copied, path, damaged, 0o644))
			l := f.library(copied)
			f.want("order", f.order(f.fetch(l, f.plan(l, m))), count(0, 10))
		}
	}
}

func TestConfirmedBootsSurviveEveryCrashAndError(t *testing.T) {
	f := newFixture(t)
	m := f.publish("a", noParent, count(0, 100))
	run := func(disk *crashfs.FS) {
		confirmed := map[string]int{}
		if l, err := OpenLibrary(disk, "profiles", f.store, f.releases); err == nil {
			l.Close() // No compiling in the background, so that every run does the same operations.
			for i, id := range []string{"x", "y", "x"} {
				if l.Add(t.Context(), m.Digest, id, m.boot(count(0, 10+i))) == nil {
					confirmed[id] = 10 + i
				}
			}
		}
		for range 5 {
			l := f.library(disk.Crash())
			for id, pieces := range confirmed {
				if b, err := l.Boot(m.Digest, id); err != nil || len(b.Offsets) < pieces {
					t.Fatalf("boot %s has %d pieces, not %d: %v", id, len(b.Offsets), pieces, err)
				}
			}
			for _, kept := range must.Get(l.List(m.Digest)) {
				if !slices.Equal(must.Get(l.Boot(m.Digest, kept.ID)).Offsets, m.boot(count(0, kept.Pieces)).Offsets) {
					t.Fatalf("boot %s is not one that was handed in", kept.ID)
				}
			}
			f.add(l, m, "z", count(0, 10))
			l.Close()
		}
	}
	if crashes, failures := crashfs.New(1).CrashEach(run), crashfs.New(2).FailEach(syscall.EIO, run); min(crashes, failures) < 15 {
		t.Errorf("only %d crashes and %d failures were tried", crashes, failures)
	}
}
