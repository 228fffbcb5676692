package identity

import (
	"testing"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestAnImageThatIsBoundAnewMayBeUnderAnyAbsentHostsDisk(t *testing.T) {
	for how, bind := range map[string]func(*farm){
		"adopted":         func(f *farm) { f.adopt(dated("rc", 2, 2)) },
		"published again": func(f *farm) { f.do(catalog.Command{Pardon: true}); f.do(binding("rc")) },
	} {
		t.Run(how, func(t *testing.T) {
			f, host := newFarm(t), hostOn(crashfs.New(1), "h:1")
			f.do(binding("first"))
			must.Do(f.call(host))
			bind(f)
			f.do(removal("rc"))
			f.expectFreed(0)
			must.Do(f.call(host))
			f.expectFreed(catalog.DefaultGrace) // for the hosts that the log has never heard of
			f.expectFreed(0, "rc")
			f.do(binding("later"))
			f.do(removal("later"))
			f.expectFreed(0, "later")
		})
	}
}

func TestARestoreThatNoHostHasShownLeavesTheGrace(t *testing.T) {
	f, host := newFarm(t), hostOn(crashfs.New(1), "h:1")
	f.do(binding("first"))
	must.Do(f.call(host))
	f.restart()
	f.do(binding("rc"))
	f.do(removal("rc"))
	f.expectFreed(catalog.DefaultGrace)
	f.now = f.now.Add(catalog.DefaultGrace)
	f.expectFreed(catalog.DefaultGrace, "rc")
}

func TestAStoreThatJoinsAFarmBringsItsHosts(t *testing.T) {
	other, f, record := newFarm(t), newFarm(t), unranked(dated("rc", 1, 1))
	other.do(binding("other"))
	f.Shelve([]store.Record{record})
	f.adopt(record)
	must.Do(f.call(hostOn(crashfs.New(1), "h:1", rc)))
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
	must.Do(f.call(ephemeralHost(rc)))
	f.lapseAfter(day)
	f.do(removal("rc"))
	f.expectFreed(catalog.DefaultGrace)
	f.now = f.now.Add(catalog.DefaultGrace)
	f.expectFreed(catalog.DefaultGrace, "rc")
}

func TestAForgottenHostReturnsOnlyBySpeaking(t *testing.T) {
	f, host := newFarm(t), hostOn(crashfs.New(1), "h:1", rc)
	f.do(binding("rc"))
	last := host.Statement()
	must.Do(f.Arrive(last))
	f.report()
	f.log(catalog.Command{ForgetHosts: map[string]uint64{last.ID: last.Version}})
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
	f, host := newFarm(t), hostOn(crashfs.New(1), "h:1")
	f.do(binding("rc"))
	must.Do(f.call(host))
	for range 2 {
		must.Do(host.Leave(catalog.WhileDrained))
		host.Rejoin()
	}
	f.do(removal("rc"))
	must.Do(f.call(host))
	f.expectFreed(0, "rc")
}

func TestAProcessThatOvertakesItsOwnStatementIsNoClone(t *testing.T) {
	f, disk := newFarm(t), crashfs.New(1)
	hostOn(disk, "h:1")
	saved := hostOn(disk, "h:1").Statement()
	unsaved := saved
	unsaved.Version, unsaved.Trail = saved.Version-catalog.VersionsPerRun/2, saved.Trail[:1]
	must.Pass(t, f.Arrive(saved))
	f.report()
	must.Pass(t, f.Arrive(unsaved))
	unsaved.Run = "another"
	if f.Arrive(unsaved) == nil {
		t.Error("another process may speak from an old copy")
	}
}
