package profile

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestOnlyAFewPlansCompileAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int32
		release := make(chan struct{})
		p := newPlanner(nil, func(piece.Name) ([]Boot, error) {
			begun.Add(1)
			<-release
			return nil, nil
		}, nil)
		defer p.Close()
		var attaches sync.WaitGroup
		for image := range byte(3 * maxCompiling) {
			attaches.Go(func() {
				if _, err := p.Plan(t.Context(), store.Record{Digest: piece.Name{image}}); err != nil {
					t.Error(err)
				}
			})
		}
		if synctest.Wait(); begun.Load() != maxCompiling {
			t.Errorf("%d compile at once", begun.Load())
		}
		close(release)
		attaches.Wait()
	})
}

// pause lets the refresh that follows hand-ins run to its end. It needs a synctest bubble.
func pause() {
	time.Sleep(2 * settle)
	synctest.Wait()
}

func TestOnlyReleasesAreCompiledUnasked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		a := f.publish("a", noParent, count(0, 100))
		next := f.publish("next", a.Digest, count(1, 100))
		var commit testImage
		for n := range refreshedPlans {
			commit = f.publish(fmt.Sprint("commit", n), a.Digest, count(2+n, 100))
		}
		l := must.Get(OpenLibrary(crashfs.New(1), "profiles", f.store, func() []store.Record { return []store.Record{a.Record, next.Record} }))
		defer l.Close()
		f.add(l, a, "1", count(10, 20))
		pause()
		if len(l.plans.latest) != 2 || l.plans.use(subject{next.Digest, a.Digest}) == nil {
			t.Errorf("%d plans were compiled, and should be the two releases'", len(l.plans.latest))
		}
		f.want("a commit's, when asked for", f.hot(f.fetch(l, f.plan(l, commit))), count(10, 20))
	})
}

func TestOneImagesChangesPushOutNoOtherPlan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		quiet, busy := f.publish("quiet", noParent, count(0, 10)), f.publish("busy", noParent, count(100, 300))
		l := f.library(crashfs.New(1))
		f.add(l, quiet, "1", count(0, 10))
		ref := f.plan(l, quiet)
		for n := range 2 * keptPlans {
			f.add(l, busy, "1", count(100, 101+n))
			pause()
		}
		if _, ok := l.Read(ref.Name); !ok || len(l.plans.replaced) != keptPlans {
			t.Errorf("the quiet image's plan is kept: %v; replaced plans: %d", ok, len(l.plans.replaced))
		}
	})
}

func TestKeptPlansAreBoundedInBytes(t *testing.T) {
	var k kept
	largest := make([]byte, 5<<20)
	plan := func(image, version byte) *compiled {
		head := piece.Name{image, version}
		return &compiled{subject: subject{digest: piece.Name{image}}, head: piece.Ref{Name: head}, pieces: map[piece.Name][]byte{head: largest}}
	}
	inUse := plan(0, 0)
	k.add(inUse)
	for image := range byte(keptPlans) {
		k.add(plan(1+image, 1))
		k.add(plan(1+image, 2))
		if k.use(inUse.subject) != inUse || k.pieces[piece.Name{1 + image, 1}] == nil || len(k.pieces)*len(largest) > latestBytes+replacedBytes {
			t.Fatalf("after %d images there are %d plans, or one in use is gone", image, len(k.pieces))
		}
	}
}

func TestNothingIsKeptOfImagesThatAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, elsewhere := newFixture(t), newFixture(t)
		stays := f.publish("stays", noParent, count(0, 10))
		spared := elsewhere.publish("spared", noParent, count(10, 20))
		disk := crashfs.New(1)
		l := f.library(disk)
		f.add(l, stays, "1", count(0, 10))
		f.add(l, spared, "1", count(10, 20))
		for n := range 10 {
			gone := f.publish(fmt.Sprint("gone", n), stays.Digest, count(0, 11+n))
			if n%2 == 0 {
				f.add(l, gone, "1", count(0, 11+n))
			}
			f.plan(l, gone)
			pause()
			must.Pass(t, f.store.Remove(gone.Name))
			must.Get(f.store.Collect(t.Context(), store.Plan{Free: []string{gone.Name}}))
		}
		must.Pass(t, l.Prune([]piece.Name{spared.Digest}))
		pause()
		held := []int{len(must.Get(disk.ReadDir("profiles"))), len(l.shelves), len(l.plans.latest), len(l.plans.replaced), len(l.changes), len(l.unrefreshed)}
		if !slices.Equal(held, []int{2, 2, 1, 0, 0, 0}) {
			t.Errorf("folders, shelves, plans, replaced plans, changes and unrefreshed samples: %v", held)
		}
	})
}
