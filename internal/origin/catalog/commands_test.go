package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// only is a farm's only origin.
type only struct {
	*testing.T
	simOrigin
}

func newOnly(t *testing.T) *only {
	o := &only{t, simOrigin{disk: emptyDisk(1)}}
	o.restart()
	return o
}

func (o *only) restart() {
	o.crash()
	new(world).start(&o.simOrigin)
}

func (o *only) must(err error) {
	if o.Helper(); err != nil {
		o.Fatal(err)
	}
}

func (o *only) publish(name string, commit bool) {
	record, err := o.Bind(always, Quorum{}, store.Record{Name: name, Digest: piece.Sum([]byte(name)), Commit: commit})
	o.must(err)
	o.must(o.shelve(o.Replica, record))
}

func (o *only) tag(image string) {
	_, err := o.Tag(always, Quorum{}, Tagging{Tag: "latest", Image: Ref{Name: image}})
	o.must(err)
}

func TestCommitsAreNoReleasesUntilTagged(t *testing.T) {
	o := newOnly(t)
	expectOld := func(want ...string) {
		t.Helper()
		old, err := o.Retire(always, Quorum{}, Retention{KeepLast: 2, DryRun: true})
		if err != nil || !slices.Equal(old.Removed, want) {
			t.Fatalf("--keep-last 2 would remove %v, want %v (%v)", old.Removed, want, err)
		}
	}
	o.publish("rc1", false)
	o.publish("rc2", false)
	for _, name := range []string{"failed1", "failed2", "fixed"} {
		o.publish(name, true)
	}
	expectOld("failed1")
	o.tag("fixed")
	o.tag("rc2") // it stays a release, to roll forward to
	o.restart()
	expectOld("rc1")
	live, _ := o.Held()
	for _, record := range live {
		if record.Commit != (record.Name == "failed1" || record.Name == "failed2") {
			t.Errorf("hosts would hear of %+v", record)
		}
	}
}

func TestAPublishMovesOnlyATagThatHasNotMovedSinceItsImageWasBound(t *testing.T) {
	o := newOnly(t)
	finish := func(image, want string) {
		t.Helper()
		done, err := o.Tag(always, Quorum{}, Tagging{Tag: "latest", Image: Ref{Name: image}, Publish: true})
		if now := o.tags.rows["latest"].Image(); err != nil || now != want || done.Stayed != (image != want) {
			t.Fatalf("after publishing %s, latest is %q, want %q (%+v, %v)", image, now, want, done, err)
		}
	}
	for _, name := range []string{"rc1", "rc2", "rc3"} { // all are bound before any is tagged
		o.publish(name, false)
	}
	finish("rc1", "rc1")
	finish("rc3", "rc3")
	finish("rc2", "rc3")
	finish("rc3", "rc3")
	o.publish("rc4", false) // its publish breaks off before the tag
	o.tag("rc1")
	o.restart()
	finish("rc3", "rc1")
	finish("rc4", "rc1")
	o.publish("rc5", false)
	finish("rc5", "rc5")
	o.tag("")
	finish("rc5", "")
}

func TestAnOriginThatHasCaughtUpKnowsItsHostsAfterACrash(t *testing.T) {
	o := newOnly(t)
	o.apply(Facts{Hosts: map[string]Host{"host": {Statement: Statement{Version: 1, Addr: "h:1"}}}}) // as from another origin
	o.must(o.CatchUp(always))
	if o.restart(); len(o.Hosts()) != 1 {
		t.Error("the host went with the crash")
	}
}

func TestATagKeepsOnlyItsLatestMoves(t *testing.T) {
	var early, tag Tag
	for i := range keptMoves + 10 {
		if tag = tag.moved("a", Move{Image: fmt.Sprint("rc", i)}); i == 3 {
			early = tag
		}
	}
	// An origin that was away brings no move back, and unsettles nothing.
	if joined := early.join(tag); len(joined) != 1000 || joined.Image() != fmt.Sprint("rc", keptMoves+9) {
		t.Errorf("%d moves, to %q", len(joined), joined.Image())
	}
	forked := tag.moved("a", Move{Image: "one"}).join(tag.moved("b", Move{Image: "other"}))
	if forked.Settled() || forked.moved("a", Move{Image: "rc"}).Image() != "rc" {
		t.Error("a full history hides a dispute, or cannot settle it")
	}
}

func TestAFullCatalogueRefusesOnlyNewNamesAndTags(t *testing.T) {
	o := newOnly(t)
	o.publish("rc1", false)
	o.publish("rc2", false)
	o.tag("rc2")
	tombstones := map[string]Name{}
	for i := range maxEntries - 3 {
		tombstones[fmt.Sprint("old", i)] = Name{}
	}
	o.apply(Facts{Names: tombstones})
	_, early := o.LookUp("rc3")
	_, name := o.Bind(always, Quorum{}, store.Record{Name: "rc3"})
	_, tag := o.Tag(always, Quorum{}, Tagging{Tag: "stable", Image: Ref{Name: "rc1"}})
	for _, err := range []error{early, name, tag} {
		if !strings.Contains(fmt.Sprint(err), "limit of 250000") {
			t.Errorf("got %v", err)
		}
	}
	o.tag("rc1")

	// Moves of tags that exist have a bound too. Only one with a full history adds nothing.
	var old Tag
	for range keptMoves {
		old = old.moved("a", Move{Image: "rc2"})
	}
	clear(tombstones)
	for i := range 260_000 - (maxEntries + 1) - keptMoves {
		tombstones[fmt.Sprint("older", i)] = Name{}
	}
	o.apply(Facts{Names: tombstones, Tags: map[string]Tag{"old": old}})
	if _, err := o.Tag(always, Quorum{}, Tagging{Tag: "latest", Image: Ref{Name: "rc2"}}); !strings.Contains(fmt.Sprint(err), "limit of 250000") {
		t.Errorf("a tag grew past the bound: %v", err)
	}
	_, err := o.Tag(always, Quorum{}, Tagging{Tag: "old", Image: Ref{Name: "rc1"}})
	o.must(err)
}
