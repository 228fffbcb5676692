package clients

import (
	"context"
	"log/slog"
	"os/exec"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
)

// spawn returns a live process, and a call that ends it.
func spawn(t *testing.T) (process.ID, func()) {
	child := exec.Command("sleep", "1000")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	end := func() { _, _ = child.Process.Kill(), child.Wait() }
	t.Cleanup(end)
	return process.Of(child.Process.Pid), end
}

func load(disk vfs.FS) *Set { return loadAfter(disk, Noted) }

func loadAfter(disk vfs.FS, past Past) *Set {
	return Load(disk, "/clients", past, process.Namespace(), slog.New(slog.DiscardHandler))
}

// admitNow does not wait for the writer to go.
func admitNow(s *Set, id process.ID) *Pass {
	over, cancel := context.WithCancel(context.Background())
	cancel()
	return s.Admit(over, id)
}

func wantClients(t *testing.T, s *Set, want ...Client) {
	t.Helper()
	got := s.List()
	if len(got) != len(want) || slices.ContainsFunc(want, func(c Client) bool { return !slices.Contains(got, c) }) {
		t.Errorf("the clients are %v, not %v", got, want)
	}
}

func TestOneProcessWritesOverAnyNumberOfConnections(t *testing.T) {
	s := load(crashfs.New(1))
	early, _ := spawn(t)
	writer, _ := spawn(t)
	late, _ := spawn(t)
	barred, first, second := admitNow(s, early), admitNow(s, writer), admitNow(s, writer)
	if first.MayWrite() != nil || second.MayWrite() != nil || admitNow(s, early).ReadOnly() {
		t.Error("a process that only reads kept the writer out, or its disk changed")
	}
	first.Leave(true)
	reader := admitNow(s, late)
	wantClients(t, s, Client{early.PID, Barred, 2}, Client{writer.PID, Writer, 1}, Client{late.PID, Reader, 1})
	second.Leave(true)
	if barred.MayWrite() == nil || reader.MayWrite() == nil || !reader.ReadOnly() {
		t.Error("a process may write to a disk that changed under it")
	}
	reader.Leave(true)
	if next := admitNow(s, late); next.ReadOnly() || next.MayWrite() != nil {
		t.Error("nobody may follow the writer")
	}
}

func TestANewcomerWaitsForAPartingWriter(t *testing.T) {
	s := load(crashfs.New(1))
	old, _ := spawn(t)
	next, _ := spawn(t)
	parting := admitNow(s, old)
	if err := parting.MayWrite(); err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(20*time.Millisecond, func() { parting.Leave(true) })
	if err := s.Admit(t.Context(), next).MayWrite(); err != nil {
		t.Error(err)
	}
}

func TestClientsOutliveTheNodeUntilTheyEndOrHangUp(t *testing.T) {
	for name, restart := range map[string]func(*crashfs.FS, *Set, []*Pass) vfs.FS{
		"kill": func(disk *crashfs.FS, _ *Set, _ []*Pass) vfs.FS { return disk.Kill() },
		"stop": func(disk *crashfs.FS, s *Set, passes []*Pass) vfs.FS {
			s.Close()
			for _, pass := range passes {
				pass.Leave(true)
			}
			return disk
		},
	} {
		t.Run(name, func(t *testing.T) {
			before := crashfs.New(1)
			s := load(before)
			writer, _ := spawn(t)
			idle, endIdle := spawn(t)
			other, _ := spawn(t)
			admitNow(s, other).Leave(true)
			passes := []*Pass{admitNow(s, writer), admitNow(s, idle)}
			if err := passes[0].MayWrite(); err != nil {
				t.Fatal(err)
			}
			disk := restart(before, s, passes)

			s = load(disk)
			admitNow(s, writer).Leave(false)
			wantClients(t, s, Client{writer.PID, Writer, 0}, Client{idle.PID, Barred, 0})
			intruder, back := admitNow(s, other), admitNow(s, writer)
			if intruder.MayWrite() == nil || back.MayWrite() != nil {
				t.Error("the writer lost its place")
			}
			intruder.Leave(true)
			back.Leave(true)
			endIdle()
			wantClients(t, s)
			wantClients(t, load(disk))
		})
	}
}

func TestClientsCanBeListedWhileTheDiskHangs(t *testing.T) {
	disk := crashfs.New(1)
	cutOff, end := spawn(t)
	leaver, _ := spawn(t)
	writer, _ := spawn(t)
	admitNow(load(disk), cutOff)
	s := load(disk)
	leaving, writing := admitNow(s, leaver), admitNow(s, writer)
	mended, allowed, listed := make(chan struct{}), make(chan error, 1), make(chan struct{})
	disk.SetHook(func(crashfs.Op) error { <-mended; return nil })
	end()
	go leaving.Leave(true)
	go func() { allowed <- writing.MayWrite() }()
	go func() {
		defer close(listed)
		for !slices.Equal(s.List(), []Client{{writer.PID, Writer, 1}}) {
			s.UnusedSince()
		}
	}()
	select {
	case <-listed:
	case <-time.After(20 * time.Second):
		t.Error("the list waits for the disk")
	}
	if len(allowed) > 0 {
		t.Error("a process may write before it is noted as the writer")
	}
	close(mended)
	if err := <-allowed; err != nil {
		t.Error(err)
	}
	s.Close()
	wantClients(t, load(disk), Client{writer.PID, Writer, 0})
}
