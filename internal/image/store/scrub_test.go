package store

import (
	"context"
	"os"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// rot damages a piece as a disk does, without touching its file's time.
func rot(t *testing.T, s *Store, stored []byte) {
	table := s.recent()
	path := table.packs[must.Get(table.find(keyOf(piece.Sum(stored))))[0].pack].path
	before, err := os.Stat(path)
	must.Pass(t, err)
	flip(t, s, stored)
	must.Pass(t, os.Chtimes(path, time.Time{}, before.ModTime()))
}

// age makes every check record older.
func age(s *Store, by time.Duration) {
	for _, p := range s.recent().packs {
		s.writeCheckRecord(p, must.Get(s.stamp(p.name)), s.readCheckRecord(p).checked.Add(-by))
	}
}

func scrubAll(t *testing.T, s *Store) (packs, lost int) {
	paced := 0
	scrubber := s.NewScrubber(func(context.Context, int) error { paced++; return nil })
	due, err := scrubber.Due()
	must.Pass(t, err)
	for _, job := range due {
		more, err := scrubber.Scrub(t.Context(), job)
		must.Pass(t, err)
		lost += more
	}
	if again, err := scrubber.Due(); err != nil || len(again) > 0 || lost == 0 && paced < len(due) {
		t.Fatalf("%d packs were read in %d steps, and %d are still due: %v", len(due), paced, len(again), err)
	}
	return len(due), lost
}

func TestAPackIsDueUnlessItsCheckRecordIsBeyondDoubt(t *testing.T) {
	for doubt, raise := range map[string]func(*Store){
		"none":        func(*Store) {},
		"it is old":   func(s *Store) { age(s, scrubEvery) },
		"it is ahead": func(s *Store) { age(s, -time.Hour) },
		"it is lost":  func(s *Store) { must.Pass(t, s.fs.RemoveAll(s.path(checkedDir))) },
		"it is cut": func(s *Store) {
			must.Pass(t, os.Truncate(s.path(checkedDir, mustList(t, s, checkedDir)[0]), int64(checkRecordHeaderBytes-1)))
		},
		"the pack was written": func(s *Store) {
			must.Pass(t, os.Chtimes(s.path(packsDir, mustList(t, s, packsDir)[0]), time.Time{}, time.Now().Add(time.Second)))
		},
	} {
		s := open(t, vfs.OS, t.TempDir())
		must.Pass(t, newImage("a", 0, 2, 1).publish(s))
		raise(s)
		if packs, _ := scrubAll(t, s); (packs == 0) != (doubt == "none") {
			t.Errorf("with the doubt %q, %d packs were due", doubt, packs)
		}
	}
}

func TestAScrubReadsWhatIsDueAndRemembersDamage(t *testing.T) {
	dir, a := t.TempDir(), newImage("a", 0, 9, 1)
	s := open(t, vfs.OS, dir)
	must.Pass(t, a.publish(s))
	if packs, _ := scrubAll(t, s); packs > 0 {
		t.Errorf("%d new packs were read again", packs)
	}
	rot(t, s, a.pieces[5])
	age(s, scrubEvery)
	for _, want := range []int{len(mustList(t, s, packsDir)), 1} { // after a restart, only the damaged pack is due
		s = open(t, vfs.OS, dir)
		packs, lost := scrubAll(t, s)
		if missing, err := s.Missing(t.Context(), a.Record); err != nil || packs != want || lost != 1 || len(missing) != 1 {
			t.Errorf("it read %d packs, and lost %d pieces; missing: %v, %v", packs, lost, missing, err)
		}
	}
	must.Pass(t, a.upload(s))
	scrubAll(t, s)
	if packs, _ := scrubAll(t, open(t, vfs.OS, dir)); packs > 0 {
		t.Errorf("%d packs are due after the repair", packs)
	}
	must.Pass(t, s.fs.Remove(s.path(packsDir, mustList(t, s, packsDir)[0])))
	if scrubAll(t, s); len(mustList(t, s, checkedDir)) != len(mustList(t, s, packsDir)) {
		t.Error("a check record outlived its pack")
	}
}

func TestAScrubFindsDamageToAPacksTable(t *testing.T) {
	for fromEnd, want := range map[int64]int{1: 3, int64(footerBytes + rowBytes): 1} {
		s := open(t, crashfs.New(1), "store")
		must.Pass(t, newImage("a", 0, 2, 1).publish(s))
		file, err := s.fs.OpenFile(s.path(packsDir, mustList(t, s, packsDir)[0]), os.O_WRONLY, 0)
		must.Pass(t, err)
		_, err = file.WriteAt([]byte("!"), packBytes(t, s)-fromEnd)
		must.Pass(t, err, file.Close())
		if _, lost := scrubAll(t, s); lost != want {
			t.Errorf("damage %d bytes from the end lost %d pieces", fromEnd, lost)
		}
	}
}
