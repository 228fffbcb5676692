package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/test/must"
)

// checkViews follows every command of every test. What has followed the changes must be what a start would derive.
func (f *farm) checkViews() {
	if len(f.state.Names) > 1000 { // it costs as much as a start
		return
	}
	fresh := New(time.Now)
	must.Do(fresh.Restore(f.Snapshot()))
	fresh.Shelve(slices.Collect(maps.Values(f.held)))
	same := func(a, b store.Record) bool { return a.SameImage(b) && a.Seq == b.Seq }
	if !slices.EqualFunc(f.live, fresh.live, same) || !maps.Equal(f.unheld, fresh.unheld) || !maps.Equal(f.strays, fresh.strays) ||
		!maps.Equal(f.state.open, fresh.state.open) || !f.state.latestDate().Equal(fresh.state.latestDate()) {
		f.t.Errorf("the views are %v and %v, and after a start %v and %v", f.views, f.state.open, fresh.views, fresh.state.open)
	}
}

func namesOf(records []store.Record) (names []string) {
	for _, record := range records {
		names = append(names, record.Name)
	}
	return names
}

func TestNoNumberOfCommitsHidesAReleaseFromTheHosts(t *testing.T) {
	const most = 64
	f, records := newFarm(t), []store.Record{recordOf("rc")}
	for i := range 2 * most {
		records = append(records, store.Record{Name: fmt.Sprint("commit", i), Commit: true})
	}
	for _, record := range records {
		f.do(Command{Bind: &Binding{Record: record}})
	}
	f.Shelve(records)
	if releases, commits := f.Newest(false, most), f.Newest(true, most); len(releases) != 1 || !slices.Equal(namesOf(commits), namesOf(records[1+most:])) {
		t.Errorf("hosts hear of %v and %v", namesOf(releases), namesOf(commits))
	}
	f.do(removal(namesOf(records[2:])...)) // too many to follow one by one
	if commits := namesOf(f.Newest(true, most)); !slices.Equal(commits, []string{"commit0"}) {
		t.Errorf("after the removals, hosts hear of %v", commits)
	}
}

func TestTheStoresChangesTellWhatIsLackingAndWhatIsAStray(t *testing.T) {
	f := newFarm(t)
	for _, name := range []string{"a", "b", "c"} {
		f.do(Command{Bind: &Binding{Record: recordOf(name)}})
	}
	expect := func(changes store.RecordChanges, want string) {
		t.Helper()
		f.ShelveChanges(changes)
		f.checkViews()
		lacking, _ := f.Lacking()
		proposed, conflicting := f.Strays()
		if got := fmt.Sprint(namesOf(lacking), namesOf(proposed), namesOf(conflicting), namesOf(f.Holding([]string{"c", "new", "a"}))); got != want {
			t.Errorf("lacking, proposed, conflicting and held are %s, not %s", got, want)
		}
	}
	expect(store.RecordChanges{Records: []store.Record{recordOf("a"), recordOf("c"), recordOf("new")}}, "[b] [new] [] [c a]")
	expect(store.RecordChanges{Records: []store.Record{{Name: "c", Digest: piece.Name{1}}}, Gone: []string{"new"}}, "[b c] [] [c] [a]")
	expect(store.RecordChanges{Whole: true, Records: []store.Record{recordOf("b")}}, "[a c] [] [] []")
}

func TestAFarmAtItsLimitOfNamesRefusesAnotherAndStillMovesItsTags(t *testing.T) {
	f := newFarm(t)
	for _, name := range []string{"old", "new"} {
		f.do(Command{Bind: &Binding{Record: recordOf(name), Tags: []string{"latest"}}})
	}
	for i := len(f.state.Names) + len(f.state.Tags["latest"]); i < maxEntries-1; i++ {
		f.state.Names[strconv.Itoa(i)] = Name{Removal: 1, Freed: true}
	}
	f.do(Command{Bind: &Binding{Record: recordOf("last")}})
	_, atStart := f.LookUpToBind("next")
	for _, err := range []error{atStart, f.log(f.begin(Command{Bind: &Binding{Record: recordOf("next")}})).Err()} {
		if err == nil || !strings.Contains(err.Error(), "limit of 250000 names") {
			t.Errorf("one name more gives %v", err)
		}
	}
	f.do(Command{Tag: &Tagging{Tag: "latest", Image: Ref{Name: "old"}}})
}
