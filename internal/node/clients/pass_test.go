package clients

import (
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestANewGuestWaitsForTheLastRequestsOfAWriterThatHasHungUp(t *testing.T) {
	first, _ := spawn(t)
	second, _ := spawn(t)
	synctest.Test(t, func(t *testing.T) {
		s := load(crashfs.New(1))
		writer := admitNow(s, first)
		presence := device.Connected
		writer.Follow(func() device.Presence { return presence })
		must.Pass(t, writer.MayWrite())
		beside := s.Admit(t.Context(), second)
		beside.Leave(true)
		presence = device.HalfClosed
		time.AfterFunc(time.Minute, func() { writer.Leave(true) })
		if after := s.Admit(t.Context(), second); !beside.ReadOnly() || after.ReadOnly() {
			t.Errorf("it is a reader beside the writer: %v, and after it: %v", beside.ReadOnly(), after.ReadOnly())
		}
	})
}

func TestTheFirstWriteOfAClientThatHasGoneIsWaitedFor(t *testing.T) {
	first, _ := spawn(t)
	second, _ := spawn(t)
	synctest.Test(t, func(t *testing.T) {
		s, began := load(crashfs.New(1)), time.Now()
		old, presence := admitNow(s, first), device.HalfClosed
		old.Follow(func() device.Presence { return presence })
		s.Admit(t.Context(), second).Leave(true)
		if must.Pass(t, s.AwaitFirstWrite(t.Context())); time.Since(began) > 0 {
			t.Error("a reader that still takes replies was waited for")
		}

		presence = device.Closed
		time.AfterFunc(time.Minute, func() { must.Pass(t, old.MayWrite()) })
		time.AfterFunc(2*time.Minute, func() { old.Leave(true) })
		admitted := make(chan *Pass)
		go func() { admitted <- s.Admit(t.Context(), second) }()
		must.Pass(t, s.AwaitFirstWrite(t.Context()))
		wantClients(t, s, Client{first.PID, Writer, 1})
		next := <-admitted
		time.Sleep(2 * time.Minute)
		must.Pass(t, next.MayWrite())
	})
}

func TestAWriterThatHasGoneMayHaveLeftAWriteOnAnyConnection(t *testing.T) {
	guest, _ := spawn(t)
	s := load(crashfs.New(1))
	cutOff, other, presence := admitNow(s, guest), admitNow(s, guest), device.Connected
	other.Follow(func() device.Presence { return presence })
	must.Pass(t, cutOff.Claim())
	cutOff.Leave(true)
	whileOpen := s.Writing()
	presence = device.Closed
	whileClosed := s.Writing()
	other.Leave(true)
	if whileOpen || !whileClosed || s.Writing() {
		t.Errorf("it counts as writing while it reads: %v; once it has gone: %v; after its last request: %v", whileOpen, whileClosed, s.Writing())
	}
}

func TestAClientThatWasCutOffMustComeBackToEachDiskThatItHad(t *testing.T) {
	guest, _ := spawn(t)
	files := crashfs.New(1)
	s := load(files)
	connect := func(slot int) *Pass { return s.AdmitTo(t.Context(), guest, slot) }
	connect(0)
	connect(1)
	connect(2).Leave(true)
	for _, slot := range []int{1, 2} {
		s.Close()
		s = load(files)
		connect(slot).Leave(true)
		wantClients(t, s, Client{PID: guest.PID, Role: Open})
	}
	connect(0).Leave(true)
	wantClients(t, s)
}
