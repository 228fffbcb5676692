package clients

import (
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs/crashfs"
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

func TestAClientOutsideTheNamespaceOutlastsARestart(t *testing.T) {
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
