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
	path := table.packs[table.entries.find(keyOf(piece.Sum(stored)))[0].pack].path
	before, err := os.Stat(path)
	must.Pass(t, err)
	flip(t, s, stored)
	must.Pass(t, os.Chtimes(path, time.Time{}, before.ModTime()))
}

// age makes every receipt older.
func age(t *testing.T, s *Store, by time.Duration) {
	for _, name := range mustList(t, s, packsDir) {
		r := s.readReceipt(name, 1<<20)
		stamp, err := s.stamp(name)
		must.Pass(t, err)
		s.writeReceipt(name, stamp, receipt{r.checked.Add(-by), r.checksums})
	}
}

func recalled(t *testing.T, s *Store, c Content) bool {
	finder, err := s.NewFinder(t.Context())
	must.Pass(t, err)
	defer finder.Close()
	return finder.Find(CheckedLately, c)[0].Held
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

func TestAReceiptSparesReadingUntilThereIsDoubt(t *testing.T) {
	for doubt, raise := range map[string]func(*Store, []byte){
		"none":           func(*Store, []byte) {},
		"it is old":      func(s *Store, _ []byte) { age(t, s, trustFor) },
		"it is ahead":    func(s *Store, _ []byte) { age(t, s, -time.Hour) },
		"it is lost":     func(s *Store, _ []byte) { must.Pass(t, s.fs.RemoveAll(s.path(checkedDir))) },
		"a read failed":  func(s *Store, stored []byte) { _, _ = s.Read(piece.Sum(stored)) },
		"a scrub failed": func(s *Store, _ []byte) { age(t, s, scrubEvery); scrubAll(t, s); s.bad.Clear() },
		"the pack was written": func(s *Store, _ []byte) {
			for _, name := range mustList(t, s, packsDir) {
				must.Pass(t, os.Chtimes(s.path(packsDir, name), time.Time{}, time.Now().Add(time.Second)))
			}
		},
	} {
		dir, a := t.TempDir(), newImage("a", 0, 9, 1)
		must.Pass(t, a.publish(open(t, vfs.OS, dir)))
		s := open(t, vfs.OS, dir)
		rot(t, s, a.pieces[5])
		raise(s, a.pieces[5])
		for i, stored := range a.pieces {
			if want := i != 5 || doubt == "none"; recalled(t, s, Describe(stored[1:])) != want {
				t.Errorf("with the doubt %q, piece %d should be held: %v", doubt, i, want)
			}
		}
	}
}

func TestAReceiptVouchesOnlyForTheContentThatWasSeen(t *testing.T) {
	s, a := open(t, crashfs.New(1), "store"), newImage("a", 0, 3, 1)
	must.Pass(t, a.publish(s))
	if recalled(t, s, Content{Hint: Describe(a.pieces[1][1:]).Hint, Hash: Describe(a.pieces[2][1:]).Hash}) {
		t.Error("a hint alone found a piece")
	}
	path := s.path(checkedDir, mustList(t, s, checkedDir)[0])
	whole, err := vfs.ReadFile(s.fs, path)
	must.Pass(t, err)
	for length := range whole {
		must.Pass(t, vfs.ReplaceFile(s.fs, path, whole[:length], 0o666))
		if !recalled(t, s, Describe(a.pieces[1][1:])) {
			t.Errorf("a receipt of %d bytes hid a sound piece", length)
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
	age(t, s, scrubEvery)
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
		t.Error("a receipt outlived its pack")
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
