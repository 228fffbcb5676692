package clients

import (
	"os"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestAPresumedClientOutlastsAVisitorButNotANewGuest(t *testing.T) {
	disk := crashfs.New(1)
	load(disk).PresumeOne(time.Now())
	s, presumed := load(disk), Client{0, Open, 0}
	young, _ := spawn(t)
	young.Start = unnamed().id.Start + 1
	admitNow(s, young).Leave(true)
	admitNow(s, process.Of(0)).Leave(true)
	wantClients(t, s, presumed)

	guest := admitNow(s, young)
	if err := guest.MayWrite(); err != nil {
		t.Error(err)
	}
	guest.Leave(true)
	wantClients(t, s)
	wantClients(t, load(disk))
}

func TestAKnownClientIsNotTakenForAPresumedReader(t *testing.T) {
	disk := crashfs.New(1)
	reader, _ := spawn(t)
	admitNow(load(disk), process.Of(os.Getpid()))
	load(disk).PresumeReader()
	s := load(disk)
	if admitNow(s, process.Of(os.Getpid())).Leave(true); !s.MayHaveReader() {
		t.Error("the reader is forgotten")
	}
	wantClients(t, s)
	reader.Start = unnamed().id.Start
	if admitNow(s, reader); s.MayHaveReader() {
		t.Error("the reader has come back, and is still presumed")
	}
}

// confine moves the node into a container, or out of one.
func confine(t *testing.T, inside bool) {
	confined = func() bool { return inside }
	t.Cleanup(func() { confined = process.Confined })
}

func TestANodeThatEntersAContainerKeepsItsWriter(t *testing.T) {
	confine(t, false)
	disk := crashfs.New(1)
	guest, hide := spawn(t)
	inspector, _ := spawn(t)
	s := load(disk)
	must.Pass(t, admitNow(s, guest).MayWrite())
	admitNow(s, inspector)
	confine(t, true)
	hide()
	load(disk).LoseSight()
	wantClients(t, load(disk), Client{0, Writer, 0}, Client{0, Reader, 0})
	back := admitNow(load(disk), process.Of(0))
	must.Pass(t, back.MayWrite())
	back.Leave(true)
	wantClients(t, load(disk))
}

func TestANodeThatLeavesAContainerLetsItsGuestOrALaterOneWrite(t *testing.T) {
	for _, later := range []uint64{0, 1} {
		confine(t, true)
		disk := crashfs.New(1)
		must.Pass(t, admitNow(load(disk), process.Of(0)).MayWrite())
		confine(t, false)
		s := load(disk)
		wantClients(t, s, Client{0, Open, 0})
		guest, _ := spawn(t)
		guest.Start = unnamed().id.Start + later
		pass := admitNow(s, guest)
		must.Pass(t, pass.MayWrite())
		pass.Leave(true)
		wantClients(t, load(disk))
	}
}

func TestAClientOutsideTheNamespaceOutlastsARestart(t *testing.T) {
	confine(t, true)
	disk, unseen := crashfs.New(1), process.Of(0)
	if err := admitNow(load(disk), unseen).MayWrite(); err != nil {
		t.Fatal(err)
	}
	s := load(disk)
	wantClients(t, s, Client{0, Writer, 0})
	back := admitNow(s, unseen)
	if back.ReadOnly() || back.MayWrite() != nil {
		t.Error("it may no longer write")
	}
	back.Leave(true)
	wantClients(t, s)
}

func TestNotesThatCannotBeReadCountAsAClient(t *testing.T) {
	disk := crashfs.New(1)
	disk.SetHook(func(crashfs.Op) error { return syscall.EIO })
	wantClients(t, load(disk), Client{0, Open, 0})
}
