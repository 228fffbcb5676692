package catalog

import (
	"errors"
	"slices"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/test/must"
)

func (f *farm) expectRetired(rule Retention, names ...string) {
	f.t.Helper()
	rule.Newest = f.Summary().Seq
	if old := f.do(Command{Retire: &rule}).Retired; !slices.Equal(old.Removed, names) {
		f.t.Fatalf("want %v removed, and got %+v", names, old)
	}
}

func TestRetentionKeepsWhatRollbacksWouldReach(t *testing.T) {
	f := newFarm(t)
	back := func(from string) { f.do(Command{Tag: &Tagging{Tag: "latest", Back: true, If: Ref{Name: from}}}) }
	for _, name := range []string{"rc0", "rc1", "rc2", "rc3"} {
		f.do(binding(name, "latest"))
	}
	for _, name := range []string{"bad1", "bad2"} {
		f.do(binding(name, "latest"))
		back(name)
	}
	f.expectRetired(Retention{KeepLast: 1, KeepTagged: 2}, "rc0")
	back("rc3")
	back("rc2")
	f.expectTag("latest", "rc1")
}

func TestRetentionKeepsTheImagesOfATagThatTheUpgradeDeleted(t *testing.T) {
	f := must.Get(founded(t, nil, map[string]Seed{"": {Format: Format, Farm: "x", Records: []store.Record{dated("rc1", 1, 1), dated("rc2", 2, 2), dated("rc3", 3, 3)},
		Older: olderCatalog{Tags: map[string][]olderMove{"latest": {{Move: Move{Number: 1, Image: "rc1"}, ID: "a"}, {Move: Move{Number: 1, Image: "rc2"}, ID: "b"}}}}}}))
	f.expectRetired(Retention{KeepLast: 1, KeepTagged: 3})
}

func TestTheBaseOfAnUnfinishedPublishStaysForItsRepeat(t *testing.T) {
	f := newFarm(t)
	f.do(binding("base"))
	f.do(binding("nightly"))
	f.do(Command{Bind: &Binding{Record: recordOf("next"), Rereaders: 1, Base: "base"}})
	f.expectRetired(Retention{KeepLast: 1})
	f.do(removal("base"))
	f.expectFreed()
	must.Get(f.Readable("base", "next", false))
	if _, err := f.Readable("base", "other", false); !errors.Is(err, store.ErrRemoved) {
		t.Errorf("another publish on the removed base gets %v", err)
	}
	f.do(binding("next"))
	f.expectFreed("base")
}

func TestRetentionKeepsWhatClientsRead(t *testing.T) {
	f := newFarm(t)
	for _, name := range []string{"read", "unread", "newest"} {
		f.do(binding(name))
	}
	f.expectRetired(Retention{KeepLast: 1, Reading: []piece.Name{recordOf("read").Digest}}, "unread")
}

func TestADelayedRemovalTakesNoLaterPublish(t *testing.T) {
	f := newFarm(t)
	for _, publish := range []string{"first", "repeated"} {
		late := f.begin(removal("rc"))
		f.do(binding("rc"))
		if err := f.log(late).Err(); !errors.Is(err, ErrLate) {
			t.Fatalf("a removal from before the %s publish gives %v", publish, err)
		}
	}
	timely := f.begin(removal("rc"))
	f.do(binding("other"))
	must.Pass(t, f.log(timely).Err())
}

func TestThePlanRetiresFreedImagesThatHaveNoSoundRecord(t *testing.T) {
	f := newFarm(t)
	f.do(Command{Bind: &Binding{Record: recordOf("unfinished"), Rereaders: 1}})
	f.do(binding("damaged"))
	f.do(removal("unfinished", "damaged"))
	if plan := f.Plan([]string{"damaged"}, nil); len(plan.Retire) > 0 {
		t.Errorf("before the sweep, the plan retires %v", plan.Retire)
	}
	f.expectFreed("unfinished", "damaged")
	if plan := f.Plan([]string{"damaged"}, nil); !slices.Equal(plan.Retire, []piece.Name{recordOf("unfinished").Digest, recordOf("damaged").Digest}) {
		t.Errorf("after the sweep, the plan retires %v", plan.Retire)
	}
}

func TestAReaderThatASweepMissedCanHoldItsImageAgain(t *testing.T) {
	f := newFarm(t)
	f.do(binding("rc"))
	f.do(removal("rc"))
	f.expectFreed("rc")
	if record, err := f.Readable("rc", "", true); err != nil || record.Digest != recordOf("rc").Digest {
		t.Errorf("it gets %+v, %v", record, err)
	}
}
