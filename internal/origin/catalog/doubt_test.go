package catalog

import (
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/store"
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
