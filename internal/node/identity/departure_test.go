package identity

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func ephemeralHost(vms ...piece.Name) *Host {
	return Open(Config{FS: crashfs.New(1), Path: "/host.json", Location: Location{Addr: "h:1"}, VMs: func() []piece.Name { return vms }, Ephemeral: time.Hour, Log: quiet})
}

func TestAnEphemeralHostsSilenceCountsOnlyWhileTheFarmMissesIt(t *testing.T) {
	f, host := newFarm(t), ephemeralHost(rc)
	f.do(binding("rc"))
	must.Do(f.Arrive(host.Statement()))
	f.report()
	f.do(removal("rc"))
	f.lapseAfter(day) // it is checked in
	f.now = f.now.Add(day)
	f.restart()
	f.lapseAfter(50 * time.Minute)
	f.now = f.now.Add(day) // the origin is off
	f.restart()
	f.lapseAfter(time.Minute)
	f.expectFreed(0)
	must.Do(f.call(host))
	f.lapseAfter(50 * time.Minute)
	f.expectFreed(0)
	f.lapseAfter(11 * time.Minute)
	f.expectFreed(0, "rc")
}

func TestALapsedHostThatSpeaksAgainTakesItsImageBack(t *testing.T) {
	f, host := newFarm(t), ephemeralHost(rc)
	f.do(binding("rc"))
	must.Do(f.call(host))
	f.do(removal("rc"))
	f.lapseAfter(day)
	must.Do(f.Arrive(host.Statement()))
	f.expectFreed(0)
}

func TestDepartedHostsLeaveNothingInTheState(t *testing.T) {
	f, news := newFarm(t), catalog.News{}
	f.do(binding("rc"))
	for i := range 20_000 {
		news[fmt.Sprint(i)] = catalog.Heard{Statement: catalog.Statement{Left: i%2 == 0, Ephemeral: time.Duration(i%2) * time.Hour}, Horizon: 1}
	}
	f.log(catalog.Command{Hear: news})
	must.Do(f.call(hostOn(crashfs.New(1), "lasting:1")))
	if f.LapseDue() {
		t.Error("hosts lapse at once")
	}
	f.lapseAfter(365 * day)
	if hosts := f.Hosts(); len(hosts) != 1 || f.LapseDue() {
		t.Errorf("%d hosts are left, want the one that may only be switched off", len(hosts))
	}
}

func TestAHostHasLeftOnlyOnceItUsesNothing(t *testing.T) {
	f, disk := newFarm(t), crashfs.New(1)
	f.do(binding("rc"))
	host := hostOn(disk, "h:1")
	must.Pass(t, f.call(host), host.Take(recordOf("rc")))
	before := host.Statement()
	must.Pass(t, host.Leave(catalog.UntilRestart))
	if err := host.Take(recordOf("rc")); host.Statement().Left || !errors.Is(err, catalog.ErrLeft) {
		t.Errorf("with an image on its way to a VM, it says %+v, and a further one gives %v", host.Statement(), err)
	}
	host.Drop(rc)
	must.Do(f.call(host))
	f.do(removal("rc"))
	f.log(catalog.Command{Hear: catalog.News{before.ID: {Statement: before.Statement, Horizon: 1}}}) // from an origin that is late
	f.expectFreed(catalog.DefaultGrace, "rc")

	again := hostOn(disk, "h:1")
	if _, err := again.Recall("rc"); err == nil || again.Statement().ID == before.ID || again.Statement().Left {
		t.Errorf("after a restart it is %+v, and recalling the image gives %v", again.Statement(), err)
	}
}
