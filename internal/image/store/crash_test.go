package store

import (
	"errors"
	"syscall"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// atEveryStep runs work with a power loss, and then with an I/O error, before each operation in
// turn. check sees each disk that could result, and whether work reported success. After that, work
// is repeated and the power cut again: what a killed process left unsynced must not be trusted.
func atEveryStep(t *testing.T, start *crashfs.FS, work func(*Store) error, check func(s *Store, done bool)) {
	run := func(disk *crashfs.FS) {
		s, err := Open(disk, "a/store")
		if err == nil {
			s.packBytes = 4000
			err = work(s)
		}
		for _, after := range []*crashfs.FS{disk.Kill(), disk.Crash(), disk.Crash(), disk.Crash()} {
			s := open(t, after, "a/store")
			check(s, err == nil)
			must.Pass(t, work(s))
			check(open(t, after.Crash(), "a/store"), true)
		}
	}
	t.Logf("%d crashes, %d errors", start.CrashEach(run), start.FailEach(syscall.EIO, run))
}

func TestPublishSurvivesACrashAtEveryStep(t *testing.T) {
	old, m := newImage("old", 0, 6, 1), newImage("new", 3, 14, 1)
	for _, empty := range []bool{true, false} {
		disk := crashfs.New(1)
		if !empty {
			must.Pass(t, old.publish(open(t, disk, "a/store")))
		}
		atEveryStep(t, disk, m.publish, func(s *Store, done bool) {
			if !empty {
				old.mustBeWhole(t, s)
			}
			if _, err := s.Image("new"); done || !errors.Is(err, ErrNotFound) {
				m.mustBeWhole(t, s)
			}
			if damaged := s.recent().unreadable; len(damaged) > 0 {
				t.Fatal(damaged)
			}
		})
	}
}

func TestRemoveAndCollectSurviveACrashAtEveryStep(t *testing.T) {
	disk := crashfs.New(2)
	s, gone, kept := open(t, disk, "a/store"), newImage("gone", 0, 20, 1), newImage("kept", 0, 14, 2)
	must.Pass(t, gone.publish(s), kept.publish(s))
	removeAndCollect := func(s *Store) error {
		if err := s.Remove("gone"); err != nil {
			return err
		}
		_, err := s.Collect(t.Context(), freeRemoved(s))
		return err
	}
	atEveryStep(t, disk, removeAndCollect, func(s *Store, done bool) {
		kept.mustBeWhole(t, s)
		if _, err := s.Image("gone"); !errors.Is(err, ErrRemoved) {
			if gone.mustBeWhole(t, s); done {
				t.Fatal("a removed image came back")
			}
		}
	})
}

func TestAFullDiskLeavesNothingBehind(t *testing.T) {
	disk := crashfs.New(3)
	s, m := open(t, disk, "store"), newImage("a", 0, 30, 1)
	disk.SetCapacity(15_000)
	if err := m.publish(s); !errors.Is(err, syscall.ENOSPC) || disk.Used() != 0 {
		t.Fatalf("%v, with %d bytes left", err, disk.Used())
	}
	disk.SetCapacity(0)
	must.Pass(t, m.publish(s))
}

func TestCollectWorksOnANearlyFullDisk(t *testing.T) {
	disk := crashfs.New(4)
	s, gone, kept := open(t, disk, "store"), newImage("gone", 0, 200, 1), newImage("kept", 0, 200, 2)
	must.Pass(t, gone.publish(s), kept.publish(s), s.Remove("gone"))
	disk.SetCapacity(disk.Used() + 2*s.packBytes)
	collect(t, s)
	kept.mustBeWhole(t, s)
}

func TestAKilledWritersFilesAreCleared(t *testing.T) {
	disk := crashfs.New(5)
	w, err := open(t, disk, "store").NewWriter()
	must.Pass(t, err, w.Add(piece.Sum([]byte("x")), []byte("x")))
	defer w.Abort()
	s := open(t, disk.Kill(), "store")
	before := mustList(t, s, incomingDir)
	if collect(t, s); len(before) == 0 || len(mustList(t, s, incomingDir)) > 0 {
		t.Fatalf("had %v, and then %v", before, mustList(t, s, incomingDir))
	}
}
