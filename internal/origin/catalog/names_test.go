package catalog

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/test/must"
)

func TestARefusedCommandChangesNoNameOrTag(t *testing.T) {
	otherBytes := binding("rc1")
	otherBytes.Bind.Record.Digest = piece.Name{9}
	for what, c := range map[string]struct {
		Command
		kind error
	}{
		"other bytes":                 {otherBytes, store.ErrTaken},
		"a removed name":              {binding("old"), store.ErrRemoved},
		"a tag's word":                {binding("latest"), store.ErrTaken},
		"a deleted tag's word":        {binding("was"), store.ErrTaken},
		"a name as one of two tags":   {binding("rc3", "latest", "rc2"), nil},
		"its own name as a tag":       {binding("rc3", "rc3"), nil},
		"a tag that is no word":       {binding("rc3", "latest", "a/b"), nil},
		"a tag on nothing":            {tagging("nothing", "latest"), store.ErrNotFound},
		"a tag on a removed image":    {tagging("old", "latest"), store.ErrRemoved},
		"deleting no tag":             {tagging("", "nothing"), store.ErrNotFound},
		"removing one with a tag":     {removal("rc2", "rc1"), nil},
		"removing one that never was": {removal("rc2", "nothing"), store.ErrNotFound},
	} {
		f := newFarm(t)
		for _, step := range []Command{binding("old", "was"), tagging("", "was"), removal("old"), binding("rc1", "latest"), binding("rc2")} {
			f.do(step)
		}
		before, receipt := fmt.Sprint(f.state.Names, f.state.Tags), f.Receipt()
		if err := f.log(f.begin(c.Command)).Err(); err == nil || c.kind != nil && !errors.Is(err, c.kind) {
			t.Errorf("%s gave %v", what, err)
		} else if fmt.Sprint(f.state.Names, f.state.Tags) != before || f.Receipt() != receipt {
			t.Errorf("%s was refused, and changed the farm", what)
		}
	}
}

func TestARepeatedEntryGetsItsFirstOutcome(t *testing.T) {
	f := newFarm(t)
	early := f.begin(tagging("rc1", "latest"))
	refusal := f.log(early).Err()
	f.do(binding("rc1"))
	f.do(binding("rc2"))
	if err := f.log(early).Err(); refusal == nil || err == nil {
		t.Errorf("a command was refused with %v, and its repeat gave %v", refusal, err)
	}
	move := f.begin(tagging("rc1", "latest"))
	must.Pass(t, f.log(move).Err())
	f.do(tagging("rc2", "latest"))
	if outcome := f.log(move); outcome.Err() != nil || outcome.Tagged[0].Image.Name != "rc1" {
		t.Errorf("the repeat gave %+v", outcome)
	}
	for range keptDecisions {
		f.do(tagging("rc1", "other"))
	}
	if err := f.log(early).Err(); !errors.Is(err, ErrLate) {
		t.Errorf("a repeat that is no longer remembered gave %v", err)
	}
	f.expectTag("latest", "rc2")
}

func TestACommandThatWasHeldUpUndoesNoLaterOne(t *testing.T) {
	for what, late := range map[string]Command{"a move": tagging("rc2", "latest"), "a publish": binding("rc3", "latest"), "a deletion": tagging("", "latest")} {
		f := newFarm(t)
		f.do(binding("rc1", "latest"))
		f.do(binding("rc2"))
		late = f.begin(late)
		f.do(tagging("rc1", "latest")) // to where it is
		if err := f.log(late).Err(); !errors.Is(err, ErrLate) {
			t.Errorf("%s gave %v", what, err)
		}
		f.expectTag("latest", "rc1")
	}
	f := newFarm(t)
	f.do(binding("rc1"))
	f.do(binding("rc2"))
	late := f.begin(removal("rc1"))
	f.do(tagging("rc1", "latest"))
	f.do(tagging("rc2", "latest"))
	if err := f.log(late).Err(); !errors.Is(err, ErrLate) {
		t.Errorf("removing what has had a tag since gave %v", err)
	}
}

func TestARepeatedPublishUndoesNoRollback(t *testing.T) {
	f := newFarm(t)
	f.do(binding("rc1", "latest"))
	f.do(binding("rc2", "latest"))
	f.do(tagging("rc1", "latest"))
	tagged := f.do(binding("rc2", "latest", "nightly")).Tagged
	if !tagged[0].Stayed || tagged[1].Stayed {
		t.Errorf("the repeat says %+v", tagged)
	}
	f.expectTag("latest", "rc1")
	f.expectTag("nightly", "rc2")
}

func TestOnlyAnEntryAboutAWordHoldsUpItsLookup(t *testing.T) {
	f := newFarm(t)
	f.do(binding("rc1", "latest"))
	for _, c := range []struct {
		Command
		name, tag bool
	}{
		{f.begin(binding("rc2", "latest")), false, true},
		{f.begin(binding("rc2", "other")), false, false},
		{f.begin(tagging("", "latest")), false, true},
		{f.begin(removal("rc1")), true, false},
		{f.begin(Command{Retire: &Retention{}}), true, false},
		{Command{Hear: News{"id": {}}}, false, false},
	} {
		if entry := c.Encode(); f.Touching("rc1")(entry) != c.name || f.Touching("latest")(entry) != c.tag {
			t.Errorf("%s is misjudged", entry)
		}
	}
}

func TestAReceiptShowsARollback(t *testing.T) {
	f := newFarm(t)
	f.do(binding("rc1", "latest"))
	backup, older := f.Snapshot(), f.Receipt()
	f.do(binding("rc2", "latest"))
	receipt := f.Receipt()
	f.log(Command{Lose: &receipt})
	must.Pass(t, f.CheckHistory())

	f.restartOn(backup)
	f.do(binding("rc3")) // it gets the lost change's number
	if f.Lacks(older) || !f.Lacks(receipt) || f.Lacks(Receipt{Farm: "other", Point: Point{9, "id"}}) {
		t.Fatal("the receipts are misjudged")
	}
	f.log(Command{Lose: &receipt})
	f.restart()
	sweep := f.log(Command{Sweep: &Sweep{Runs: []string{f.run}}})
	if f.CheckHistory() == nil || f.log(f.begin(binding("rc4"))).Err() == nil || sweep.Err() == nil {
		t.Error("the farm goes on")
	}
	f.do(Command{Pardon: true})
	f.log(Command{Lose: &receipt})
	f.do(binding("rc4"))

	pardoned := f.Receipt()
	f.restartOn(backup)
	if !f.Lacks(pardoned) {
		t.Error("a second rollback goes unnoticed")
	}
}

func TestAFarmBeginsWithItsFirstChangeAndNotWithAProposal(t *testing.T) {
	f, proposal := newFarm(t), binding("rc1")
	proposal.Bind.Proposal = true
	if outcome := f.do(proposal); f.Changes() != 0 || outcome.Begun != "" {
		t.Errorf("a lone origin's proposal began farm %q", f.Farm())
	}
	if outcome := f.do(tagging("rc1", "latest")); f.Changes() == 0 || outcome.Begun != f.Farm() || f.do(binding("rc2")).Begun != "" {
		t.Errorf("the first change said %q of farm %q", outcome.Begun, f.Farm())
	}
}

// The survivor of a pair confirms a word only if no entry that it has yet to see committed touches that word.
func TestTheSecondStageOfAPublishDoesNotTouchItsName(t *testing.T) {
	f := newFarm(t)
	bind, remove := f.begin(binding("rc", "latest")).Encode(), f.begin(removal("rc")).Encode()
	if !f.Touching("rc")(bind) {
		t.Error("a name's first binding does not touch it")
	}
	f.do(binding("rc"))
	if f.Touching("rc")(bind) || !f.Touching("latest")(bind) || !f.Touching("rc")(remove) {
		t.Error("a live name must be touched by its removal and not by a binding, which touches the tag that it moves")
	}
}

// N2842: when one of a pair died during gc --keep-last, the other confirmed no name at all.
func TestARetentionTouchesOnlyTheNamesThatItMayRemove(t *testing.T) {
	day := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		rule    Retention
		touched []string
	}{
		{Retention{KeepLast: 2, Newest: 4}, []string{"rc1", "debug"}},
		{Retention{KeepLast: 1, Newest: 3}, []string{"rc1", "debug"}},
		{Retention{KeepLast: 1, Newest: 4, Prefix: "rc"}, []string{"rc1", "rc2"}},
		{Retention{OlderThan: 60 * time.Hour, Newest: 4}, []string{"rc1", "debug"}},
		{Retention{KeepLast: 2, Newest: 5}, []string{"rc1", "debug", "rc2", "rc3"}}, // this member has yet to apply the newest
	} {
		f, names := newFarm(t), []string{"rc1", "debug", "rc2", "rc3"}
		for i, name := range names {
			bind := binding(name)
			bind.At = day.AddDate(0, 0, i)
			bind.Bind.Record.Published = bind.At
			f.do(bind)
		}
		retire := Command{Retire: &c.rule, At: day.AddDate(0, 0, len(names))}
		touched := slices.DeleteFunc(names, func(name string) bool { return !f.Touching(name)(f.begin(retire).Encode()) })
		if !slices.Equal(touched, c.touched) {
			t.Errorf("%+v touches %v, and not %v", c.rule, touched, c.touched)
		}
		for _, name := range f.do(retire).Retired.Removed {
			if !slices.Contains(touched, name) {
				t.Errorf("%+v removes %s, which it does not touch", c.rule, name)
			}
		}
	}
}
