package profile

import (
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestVersionsTellOnlyOfTheSamplesThatHaveChanged(t *testing.T) {
	f, disk := newFixture(t), crashfs.New(1)
	a, b := f.publish("a", noParent, count(0, 100)), f.publish("b", noParent, count(100, 200))
	l := f.library(disk)
	f.add(l, a, "1", count(10, 20))
	f.add(l, b, "1", count(110, 120))
	l.Close()

	l = f.library(disk)
	all, next := l.Versions(0)
	none, next := l.Versions(next)
	if len(all) != 2 || len(none) != 0 {
		t.Errorf("after a start they are %v, and then %v", all, none)
	}
	f.add(l, a, "2", count(10, 30))
	changed, next := l.Versions(next)
	if len(changed) != 1 || changed[a.Digest] == 0 || changed[a.Digest] == all[a.Digest] {
		t.Errorf("after a boot, %v have changed from %v", changed, all)
	}
	must.Pass(t, f.store.Drop(t.Context(), b.Name), l.Prune(nil))
	if gone, _ := l.Versions(next); len(gone) != 1 || gone[b.Digest] != 0 {
		t.Errorf("after an image has gone, %v have changed", gone)
	}
}
