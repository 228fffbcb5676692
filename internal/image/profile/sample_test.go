package profile

import (
	"fmt"
	"testing"
	"testing/synctest"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestNoNumberOfProbesDisplacesABoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		m, l := f.publish("a", noParent, count(0, 300)), f.library(crashfs.New(1))
		f.add(l, m, "2027-01-01/boot", count(100, 300))
		for n := range 100 {
			f.add(l, m, fmt.Sprint("2027-01-02/", n), count(0, 1))
		}
		pause()
		f.want("the hot set", f.hot(f.fetch(l, f.plan(l, m))), count(100, 300))
	})
}

func TestACommitKeepsItsPrefetchWhenItsBaseIsCollected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		base := f.publish("base", noParent, count(0, 100))
		heir := f.publish("copy", noParent, count(0, 101))
		must.Pass(t, f.store.Remove(heir.Name))
		heir.Name, heir.Parent, heir.Commit = "commit", base.Digest, true
		must.Pass(t, f.store.Bind(heir.Record))
		l := f.library(crashfs.New(1))
		f.add(l, base, "1", count(10, 90))
		must.Pass(t, f.store.Remove(base.Name))
		must.Get(f.store.Collect(t.Context(), store.Plan{Free: []string{"base", "copy"}}))
		must.Pass(t, l.Prune(nil))
		pause()
		f.want("the hot set", f.hot(f.fetch(l, f.plan(l, heir))), count(10, 90))
	})
}
