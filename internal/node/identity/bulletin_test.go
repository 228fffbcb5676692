package identity

import (
	"errors"
	"fmt"
	"testing"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// hear does what a host does with an origin's update.
func hear(l *Host, b catalog.Bulletin) {
	must.Do(l.Keep(b.Receipt))
	l.Hear(l.State().ID, b)
}

// expectLastKnown takes "" for a word that the host must not attach from memory.
func expectLastKnown(t *testing.T, l *Host, word, image string) {
	t.Helper()
	if record, err := l.LastKnown(word); record.Name != image || (err == nil) != (image != "") {
		t.Errorf("%s was last known as %q, not %q (%v)", word, record.Name, image, err)
	}
}

// informedHost has heard of rc1, which has the tag latest.
func informedHost(t *testing.T) (*farm, *crashfs.FS, *Host) {
	f, disk := newFarm(t), crashfs.New(1)
	f.do(binding("rc1", "latest"))
	l := hostOn(disk, "a:1")
	must.Pass(t, f.call(l))
	hear(l, f.bulletin())
	return f, disk, l
}

func TestAHostKeepsWhatItHasHeardOverARestart(t *testing.T) {
	_, disk, l := informedHost(t)
	must.Pass(t, l.Save())
	l = hostOn(disk, "a:1")
	expectLastKnown(t, l, "rc1", "rc1")
	expectLastKnown(t, l, "latest", "rc1")
	expectLastKnown(t, l, "rc2", "")
}

func TestALaggingOriginBringsBackNoTagAndNoName(t *testing.T) {
	f, _, l := informedHost(t)
	f.do(tagging("rc1", "stable"))
	lagging := f.bulletin()
	f.do(binding("rc2", "latest"))
	f.do(tagging("", "stable"))
	hear(l, f.bulletin())
	hear(l, lagging)
	expectLastKnown(t, l, "latest", "rc2")
	expectLastKnown(t, l, "stable", "")

	f.do(removal("rc1"))
	l.Heed("origin", f.Trash())
	hear(l, lagging)
	if _, err := l.LastKnown("rc1"); !errors.Is(err, store.ErrRemoved) || len(l.State().Attachable()) != 1 {
		t.Errorf("the removed name gives %v, and the host may attach %v", err, l.State().Attachable())
	}
}

func TestATagWhoseLastKnownImageIsRemovedMeansNothing(t *testing.T) {
	_, _, l := informedHost(t)
	l.Refuse([]string{"rc1"})
	expectLastKnown(t, l, "latest", "")
}

func TestGCSparesAnImageThatAnAbsentHostHasOnlyHeardOf(t *testing.T) {
	f, _, l := informedHost(t)
	f.do(tagging("", "latest"))
	f.do(removal("rc1"))
	f.expectFreed(0)
	must.Pass(t, f.call(l))
	expectLastKnown(t, l, "rc1", "")
	f.expectFreed(0, "rc1")
}

func TestAHostDropsWhatItHasHeardOnceThatMayBeWrongOrUnspared(t *testing.T) {
	otherBytes := store.Record{Name: "rc1", Digest: recordOf("other").Digest}
	for name, happen := range map[string]func(*farm, *Host){
		"it takes a new ID": func(f *farm, l *Host) {
			shared := l.State().ID
			l.Renew(shared)
			l.Hear(shared, f.bulletin())
		},
		"it joins another farm": func(_ *farm, l *Host) { l.Welcome(catalog.Receipt{Farm: "rebuilt"}) },
		"the farm accepts a loss": func(f *farm, l *Host) {
			hear(l, catalog.Bulletin{Receipt: catalog.Receipt{Farm: f.Farm(), Pardons: 1}})
			hear(l, f.bulletin())
		},
		"a store gives the name other data": func(_ *farm, l *Host) { hear(l, catalog.Bulletin{Images: []store.Record{otherBytes}}) },
		"no origin has the name":            func(_ *farm, l *Host) { l.Unknow("rc1") },
	} {
		t.Run(name, func(t *testing.T) {
			f, _, l := informedHost(t)
			happen(f, l)
			expectLastKnown(t, l, "rc1", "")
			expectLastKnown(t, l, "latest", "")
			must.Pass(t, l.Take(otherBytes)) // Only a name that the host has used keeps its bytes.
		})
	}
}

func TestACopiedFolderHasHeardOfNothing(t *testing.T) {
	_, disk, l := informedHost(t)
	must.Pass(t, l.Save())
	expectLastKnown(t, hostOn(disk, "b:1"), "rc1", "")
}

func TestAStoreOutsideTheFarmsLogTeachesAHostNothing(t *testing.T) {
	_, _, l := informedHost(t)
	hear(l, catalog.Bulletin{Images: []store.Record{recordOf("proposed")}})
	expectLastKnown(t, l, "proposed", "")
	expectLastKnown(t, l, "latest", "rc1")
}

func TestALookupMovesALastKnownTagOnlyForward(t *testing.T) {
	f, _, l := informedHost(t)
	l.Confirm(l.Pointer("latest"), recordOf("rc2")) // The announcement is still on its way.
	hear(l, f.bulletin())
	expectLastKnown(t, l, "latest", "rc2")

	slowLookup := l.Pointer("latest")
	f.do(binding("rc2", "latest"))
	f.do(binding("rc3", "latest"))
	hear(l, f.bulletin())
	l.Confirm(slowLookup, recordOf("rc2"))
	expectLastKnown(t, l, "latest", "rc3")
}

func TestAHostKeepsTheNewestImagesAndThoseWithTags(t *testing.T) {
	f, _, l := informedHost(t)
	for i := range maxKnown + 1 {
		record := recordOf(fmt.Sprint("build", i))
		record.Seq = uint64(2 + i)
		hear(l, catalog.Bulletin{Receipt: f.Receipt(), Images: []store.Record{record}})
	}
	expectLastKnown(t, l, "build0", "")
	expectLastKnown(t, l, "build1", "build1")
	expectLastKnown(t, l, "rc1", "rc1")
}
