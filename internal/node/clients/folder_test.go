package clients

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func failing(err error, kinds ...crashfs.Kind) func(crashfs.Op) error {
	return func(op crashfs.Op) error {
		if slices.Contains(kinds, op.Kind) {
			return err
		}
		return nil
	}
}

func TestADiskInUseHasAMarkerOnAHostWithNoInodes(t *testing.T) {
	disk := crashfs.New(1)
	must.Pass(t, Prepare(disk, "/clients"))
	s := load(disk)
	if since, _ := s.UnusedSince(); !since.IsZero() {
		t.Error("a new disk counts as used")
	}
	first, _ := spawn(t)
	second, _ := spawn(t)
	disk.SetHook(failing(syscall.ENOSPC, crashfs.Create, crashfs.Mkdir))
	pass := admitNow(s, first)
	admitNow(s, second)
	wantClients(t, load(disk), Client{first.PID, Open, 0})
	pass.Leave(true)
	s.NoteAgain()
	wantClients(t, load(disk), Client{second.PID, Open, 0})
}

func TestADiskThatAnEarlierReleaseServedGetsASpare(t *testing.T) {
	disk := crashfs.New(1)
	must.Pass(t, disk.MkdirAll("/clients", 0o700), Prepare(disk, "/clients"))
	guest, _ := spawn(t)
	disk.SetHook(failing(syscall.ENOSPC, crashfs.Create, crashfs.Mkdir))
	admitNow(load(disk), guest)
	wantClients(t, load(disk), Client{guest.PID, Open, 0})
}

func TestADiskHasASpareAfterItsClientsHaveLostIt(t *testing.T) {
	disk := crashfs.New(1)
	must.Pass(t, Prepare(disk, "/clients"))
	disk.SetHook(failing(syscall.ENOSPC, crashfs.Create, crashfs.Mkdir))
	for _, leaves := range []bool{false, true, false} {
		guest, _ := spawn(t)
		s := load(disk)
		pass := admitNow(s, guest)
		wantClients(t, load(disk), Client{guest.PID, Open, 0})
		if leaves {
			pass.Leave(true)
		}
		s.Close()
		s.Forget()
		if since, unused := load(disk).UnusedSince(); !unused || !since.IsZero() {
			t.Errorf("the disk counts as used: %v, %v", since, unused)
		}
	}
}

func TestAVisitThatTheNodeCutsShortLastsUntilItsNextRun(t *testing.T) {
	for _, ends := range []bool{false, true} {
		disk := crashfs.New(1)
		s := load(disk)
		if end := s.Visit(); ends {
			end()
		}
		s.Close()
		restarted := time.Now()
		if since, unused := load(disk).UnusedSince(); !unused || since.Before(restarted) != ends {
			t.Errorf("a visit ended (%v), and the disk is unused (%v) since %v before the restart", ends, unused, restarted.Sub(since))
		}
	}
}

func TestAMarkerThatCouldNotBeMadeIsMadeLater(t *testing.T) {
	for name, occasion := range map[string]func(*Set, *Pass){
		"a sweep": func(s *Set, _ *Pass) { s.NoteAgain() },
		"a stop":  func(s *Set, _ *Pass) { s.Close() },
		"a write": func(_ *Set, p *Pass) { must.Pass(t, p.MayWrite()) },
	} {
		t.Run(name, func(t *testing.T) {
			disk := crashfs.New(1)
			s := load(disk)
			guest, _ := spawn(t)
			disk.SetHook(failing(syscall.ENOSPC, crashfs.Create, crashfs.Mkdir))
			pass := admitNow(s, guest)
			if err := pass.MayWrite(); !errors.Is(err, syscall.ENOSPC) || !s.Unnoted() {
				t.Errorf("a writer that is not noted was told: %v", err)
			}
			disk.SetHook(nil)
			occasion(s, pass)
			if s.Unnoted() {
				t.Error("a marker is still owed")
			}
			wantClients(t, load(disk.CrashAlone()), Client{guest.PID, Writer, 0})
		})
	}
}
