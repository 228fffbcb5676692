package clients

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestDoubtOutlastsRestartsAndReaders(t *testing.T) {
	disk, began := crashfs.New(1), time.Now()
	loadAfter(disk, MaybeUnnoted).NoteAgain()
	if since, _ := load(disk).UnusedSince(); !since.IsZero() {
		t.Error("the doubt passes for a use")
	}
	reader, _ := spawn(t)
	admitNow(load(disk), reader).Leave(true)
	s := load(disk)
	until, unused := s.MayBeUsedUntil()
	if !s.InDoubt() || !unused || until.Before(began.Add(DoubtDelay)) || until.After(time.Now().Add(DoubtDelay)) {
		t.Errorf("the disk is in doubt (%v), and unused (%v) from %v", s.InDoubt(), unused, until)
	}
	if s.CloseIfUnused(until.Add(-time.Second)) || !s.CloseIfUnused(until) {
		t.Error("the set does not close just when the doubt has run out")
	}
}

func TestWhatEndsDoubt(t *testing.T) {
	guest, _ := spawn(t)
	for name, end := range map[string]func(*crashfs.FS, *Set){
		"a new writer": func(_ *crashfs.FS, s *Set) { must.Pass(t, admitNow(s, guest).MayWrite()) },
		"a new socket": func(_ *crashfs.FS, s *Set) { s.Close(); s.Forget() },
		"a reboot":     func(disk *crashfs.FS, _ *Set) { loadAfter(disk, Rebooted) },
	} {
		disk := crashfs.New(1)
		loadAfter(disk, MaybeUnnoted).NoteAgain()
		end(disk, load(disk))
		if load(disk).InDoubt() {
			t.Errorf("doubt outlasts %s", name)
		}
	}
}

func TestANoteOfDoubtThatCannotBeMadeIsOwed(t *testing.T) {
	disk := crashfs.New(1)
	disk.SetHook(failing(syscall.EROFS, crashfs.Create))
	s := loadAfter(disk, MaybeUnnoted)
	if s.NoteAgain(); !s.InDoubt() || !s.Unnoted() {
		t.Fatal("the doubt is lost")
	}
	disk.SetHook(nil)
	if s.NoteAgain(); s.Unnoted() || !load(disk).InDoubt() {
		t.Error("the note was not made later")
	}
}

func TestAWriterOfAnotherNamespaceIsInDoubtAndKeepsNobodyOut(t *testing.T) {
	disk := crashfs.New(1)
	old, end := spawn(t)
	end() // its PID means nothing here
	old.Namespace++
	must.Pass(t, create(disk, "/clients/"+marker{id: old, role: Writer}.name()))
	s := load(disk)
	if wantClients(t, s); !s.InDoubt() || !s.MayHaveUnseenWriter() || !load(disk).InDoubt() {
		t.Fatal("the writer is forgotten")
	}
	guest, _ := spawn(t)
	pass := admitNow(s, guest)
	must.Pass(t, pass.MayWrite())
	if pass.Leave(true); s.InDoubt() || load(disk).InDoubt() {
		t.Error("the disk has had a new guest, and is still in doubt")
	}
}

func TestAFolderThatCannotBeReadIsInDoubt(t *testing.T) {
	disk := crashfs.New(1)
	disk.SetHook(failing(syscall.EIO, crashfs.ReadDir))
	if s := load(disk); !s.InDoubt() || !s.MayHaveUnseenWriter() {
		t.Error("the disk counts as unused")
	}
}

func TestMarkersOfVersion1(t *testing.T) {
	guest, _ := spawn(t)
	named := fmt.Sprintf("v1 %d %d writer %s", guest.PID, guest.Start, guest.Boot)
	for _, c := range []struct {
		name      string
		namespace uint64
		clients   []Client
		doubt     bool
	}{
		{named, guest.Namespace, []Client{{guest.PID, Writer, 0}}, false},
		{named, guest.Namespace + 1, nil, true},
		{"v1 0 0 writer " + guest.Boot, guest.Namespace, nil, true},
		{"v1 0 77 reader " + guest.Boot, guest.Namespace, nil, true},
		{"v1 0 0 writer earlier-boot", guest.Namespace, nil, false},
		{"v1 -2 0 open ", guest.Namespace, nil, false},
	} {
		disk := crashfs.New(1)
		must.Pass(t, create(disk, "/clients/"+c.name))
		first := Load(disk, "/clients", Noted, c.namespace, slog.New(slog.DiscardHandler))
		wantClients(t, first, c.clients...)
		later := Load(disk, "/clients", Noted, process.Namespace()+2, slog.New(slog.DiscardHandler))
		wantClients(t, later, c.clients...)
		if first.InDoubt() != c.doubt || later.InDoubt() != c.doubt {
			t.Errorf("%q is in doubt: %v, and after another restart: %v", c.name, first.InDoubt(), later.InDoubt())
		}
	}
}

func TestOnlyTheNodesOwnFileIsASeal(t *testing.T) {
	path := filepath.Join(t.TempDir(), "seal")
	found := func(path string) bool { return (&Seal{Path: path}).Found() }
	seal := &Seal{Path: path}
	must.Pass(t, seal.Follow(func() bool { return false }), os.Symlink(path, path+".link"))
	if !found(path) || found(path+".link") {
		t.Errorf("the seal counts: %v, and a link to it: %v", found(path), found(path+".link"))
	}
	if must.Pass(t, seal.Follow(func() bool { return true })); found(path) {
		t.Error("the seal stays while a marker is owed")
	}
}
