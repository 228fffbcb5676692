package catalog

import (
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func dated(name string, seq uint64, days int) store.Record {
	record := recordOf(name)
	record.Seq, record.Published = seq, time.Unix(0, 0).UTC().AddDate(0, 0, days)
	return record
}

func unranked(record store.Record) store.Record {
	record.Unranked = true
	return record
}

func (f *farm) adopt(record store.Record) {
	f.do(Command{Bind: &Binding{Record: record, Proposal: true, Anew: f.MayHaveServed(record)}})
}

func TestOldImagesThatAreBoundAnewPushOutNoNewerOnes(t *testing.T) {
	t.Run("a lost log", func(t *testing.T) {
		f := must.Get(founded(t, nil, map[string]Seed{"": {Format: Format, Farm: "x", Lost: true,
			Records: []store.Record{unranked(dated("rc1", 1, 1)), dated("rc2", 2, 2), dated("rc3", 3, 3)}}}))
		f.do(Command{Pardon: true})
		f.expectRetired(Retention{KeepLast: 1}, "rc2")
		f.do(binding("rc4"))
		f.expectRetired(Retention{KeepLast: 1}, "rc3", "rc1")
	})
	t.Run("origins that were apart, one with a wrong clock", func(t *testing.T) {
		apart := func(record store.Record) olderName { return olderName{Seq: 2, Records: []store.Record{record}} }
		f := must.Get(founded(t, nil, map[string]Seed{"": {Format: Format, Farm: "x", Records: []store.Record{dated("rc1", 1, 1)},
			Older: olderCatalog{Names: map[string]olderName{"rc3": apart(dated("rc3", 2, 3)), "rc2": apart(dated("rc2", 3, 9))}}}}))
		f.expectRetired(Retention{KeepLast: 1}, "rc1")
	})
	t.Run("an origin from a lost history", func(t *testing.T) {
		f := newFarm(t)
		f.do(Command{Bind: &Binding{Record: dated("newest", 0, 9)}})
		f.adopt(dated("rc1", 7, 1))
		f.adopt(dated("rc2", 8, 2))
		f.do(binding("rc2"))
		f.expectRetired(Retention{KeepLast: 1}, "rc1")
	})
}

func TestAnImageThatIsBoundAnewMayBeUnderAnyAbsentHostsDisk(t *testing.T) {
	for how, bind := range map[string]func(*farm){
		"adopted":         func(f *farm) { f.adopt(dated("rc", 2, 2)) },
		"published again": func(f *farm) { f.do(Command{Pardon: true}); f.do(binding("rc")) },
	} {
		t.Run(how, func(t *testing.T) {
			f, host := newFarm(t), ledgerOn(crashfs.New(1), "h:1")
			f.do(binding("first"))
			must.Do(f.call(host))
			bind(f)
			f.do(removal("rc"))
			f.expectFreed(0)
			must.Do(f.call(host))
			f.expectFreed(DefaultGrace) // for the hosts that the log has never heard of
			f.expectFreed(0, "rc")
			f.do(binding("later"))
			f.do(removal("later"))
			f.expectFreed(0, "later")
		})
	}
}

func TestARestoreThatNoHostHasShownLeavesTheGrace(t *testing.T) {
	f, host := newFarm(t), ledgerOn(crashfs.New(1), "h:1")
	f.do(binding("first"))
	must.Do(f.call(host))
	f.restart()
	f.do(binding("rc"))
	f.do(removal("rc"))
	f.expectFreed(DefaultGrace)
	f.now = f.now.Add(DefaultGrace)
	f.expectFreed(DefaultGrace, "rc")
}

func TestAStoreThatJoinsAFarmBringsItsHosts(t *testing.T) {
	other, f, record := newFarm(t), newFarm(t), unranked(dated("rc", 1, 1))
	other.do(binding("other"))
	f.Shelve([]store.Record{record})
	f.adopt(record)
	must.Do(f.call(ledgerOn(crashfs.New(1), "h:1", rc)))
	must.Do(f.Restore(other.Snapshot()))
	f.run = other.run
	if !f.MayHaveServed(record) {
		t.Error("the store's image counts as new")
	}
	f.adopt(record)
	f.do(removal("rc"))
	f.expectFreed(0)
}

func TestAnEphemeralHostThatLapsesGetsTheGrace(t *testing.T) {
	f := newFarm(t)
	f.do(binding("rc"))
	must.Do(f.call(ephemeralLedger(rc)))
	f.lapseAfter(day)
	f.do(removal("rc"))
	f.expectFreed(DefaultGrace)
	f.now = f.now.Add(DefaultGrace)
	f.expectFreed(DefaultGrace, "rc")
}

func TestAForgottenHostReturnsOnlyBySpeaking(t *testing.T) {
	f, host := newFarm(t), ledgerOn(crashfs.New(1), "h:1", rc)
	f.do(binding("rc"))
	last := host.Statement()
	must.Do(f.Arrive(last))
	f.report()
	f.log(Command{ForgetHosts: map[string]uint64{last.ID: last.Version}})
	f.report() // as an origin that was paused, and has yet to notice that the host is gone
	f.Leave(last.ID, 0)
	f.report()
	if f.KnowsHosts() {
		t.Error("the end of an old check-in has brought the host back")
	}
	must.Do(f.call(host))
	f.do(removal("rc"))
	f.expectFreed(0)
}

func TestAHostThatLeftUnheardAndRejoinedHoldsNothingBack(t *testing.T) {
	f, host := newFarm(t), ledgerOn(crashfs.New(1), "h:1")
	f.do(binding("rc"))
	must.Do(f.call(host))
	for range 2 {
		must.Do(host.Leave(WhileDrained))
		host.Rejoin()
	}
	f.do(removal("rc"))
	must.Do(f.call(host))
	f.expectFreed(0, "rc")
}

func TestAProcessThatOvertakesItsOwnStatementIsNoClone(t *testing.T) {
	f, disk := newFarm(t), crashfs.New(1)
	ledgerOn(disk, "h:1")
	saved := ledgerOn(disk, "h:1").Statement()
	unsaved := saved
	unsaved.Version, unsaved.Trail = saved.Version-versionsPerRun/2, saved.Trail[:1]
	must.Pass(t, f.Arrive(saved))
	f.report()
	must.Pass(t, f.Arrive(unsaved))
	unsaved.Run = "another"
	if f.Arrive(unsaved) == nil {
		t.Error("another process may speak from an old copy")
	}
}

func TestNoSingleWrongClockMakesAnImageOld(t *testing.T) {
	today := dated("", 0, 100).Published
	f := newFarm(t)
	expect := func(at time.Time, names ...string) {
		t.Helper()
		rule := Retention{OlderThan: 14 * day, Now: today, Newest: f.Summary().Seq}
		if old := f.do(Command{At: at, Retire: &rule}).Retired; !slices.Equal(old.Removed, names) {
			t.Fatalf("want %v removed, and got %v", names, old.Removed)
		}
	}
	f.do(Command{Bind: &Binding{Record: dated("publisher-ahead", 0, 1), Dated: today.AddDate(9, 0, 0)}})
	f.now = f.now.Add(15 * day)
	f.do(Command{Bind: &Binding{Record: dated("origin-behind", 0, 70), Dated: today}})
	f.do(Command{Bind: &Binding{Record: dated("right", 0, 100)}})
	f.do(Command{Bind: &Binding{Record: dated("both-behind", 0, 70)}})
	expect(today, "publisher-ahead")
	expect(today.AddDate(1, 0, 0))
}
