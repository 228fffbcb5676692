package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestARunningStoreSeesLaterPublishes(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "store")
	reader, a := open(t, vfs.OS, dir), newImage("a", 0, 2000, 1)
	if _, err := reader.Read(a.Digest); !errors.Is(err, ErrNotFound) || reader.Has(a.Digest) {
		t.Fatal(err)
	}
	writer := open(t, vfs.OS, dir)
	writer.packBytes = 1 << 20
	must.Pass(t, a.publish(writer))
	if !reader.Has(a.Digest) {
		t.Fatal("Has missed a new piece")
	}
	a.mustBeWhole(t, reader)
	if images, err := reader.Images(); err != nil || len(images) != 1 || images[0] != first(a.Record) {
		t.Fatal(images, err)
	}
}

// first is a record as an empty store binds it.
func first(r Record) Record {
	r.Seq = 1
	return r
}

func TestNamesAreBoundForGood(t *testing.T) {
	s := open(t, crashfs.New(1), "store")
	a, other := newImage("a", 0, 5, 1), newImage("a", 5, 10, 1)
	expect := func(err, want error) {
		t.Helper()
		if !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
	expect(s.Bind(a.Record), ErrIncomplete)
	must.Pass(t, a.publish(s), newImage("a", 0, 5, 1).publish(s))
	if r, _ := s.Image("a"); r != first(a.Record) {
		t.Fatalf("a repeat changed the record to %+v", r)
	}
	expect(other.publish(s), ErrTaken)
	expect(s.Restore(other.Record), ErrTaken)
	wrongSize := Record{Name: "b", Digest: a.Digest, Size: a.Size + 1}
	if s.Bind(wrongSize) == nil {
		t.Fatal("bound a record with the wrong size")
	}

	must.Pass(t, s.Remove("a"), s.Remove("a"), s.Remove("never-seen"))
	if r, err := s.ByDigest(a.Digest); err != nil || r != first(a.Record) {
		t.Fatal(r, err)
	}
	_, err := s.Collect(t.Context(), freeRemoved(s))
	must.Pass(t, err)
	_, err = s.Image("a")
	expect(err, ErrRemoved)
	_, err = s.ByDigest(a.Digest)
	expect(err, ErrNotFound)
	expect(a.publish(s), ErrRemoved)
	expect(newImage("never-seen", 0, 1, 1).publish(s), ErrRemoved)
}

func TestBadNamesAndPiecesAreRefused(t *testing.T) {
	s := open(t, crashfs.New(1), "store")
	for _, name := range []string{"", ".", "..", "../x", "a/b", "-a", "a@b", "a b", "a\n", strings.Repeat("a", 129)} {
		_, err := s.Image(name)
		if err == nil || s.Remove(name) == nil || newImage(name, 0, 1, 1).publish(s) == nil {
			t.Errorf("accepted %q", name)
		}
	}
	w, err := s.NewWriter()
	must.Pass(t, err)
	defer w.Abort()
	long := make([]byte, piece.MaxStored+1)
	if w.Add(piece.Name{1}, []byte("x")) == nil || w.Add(piece.Sum(nil), nil) == nil || w.Add(piece.Sum(long), long) == nil {
		t.Fatal("accepted a bad piece")
	}
}

func TestOneOfManyPublishersWins(t *testing.T) {
	dir := t.TempDir()
	images, errs := make([]testImage, 8), make([]error, 8)
	for i := range images {
		images[i] = newImage("a", i, i+3, 1)
		must.Pass(t, images[i].upload(open(t, vfs.OS, dir)))
	}
	var group sync.WaitGroup
	for i, m := range images {
		s := open(t, vfs.OS, dir)
		group.Go(func() { errs[i] = s.Bind(m.Record) })
	}
	group.Wait()
	winner := slices.Index(errs, nil)
	for i, err := range errs {
		if i != winner && !errors.Is(err, ErrTaken) {
			t.Fatalf("results: %v", errs)
		}
	}
	images[winner].mustBeWhole(t, open(t, vfs.OS, dir))
}

func TestHardLinkedStoresAreIndependent(t *testing.T) {
	one, two := filepath.Join(t.TempDir(), "one"), filepath.Join(t.TempDir(), "two")
	a, b, s := newImage("a", 0, 20, 1), newImage("b", 0, 20, 2), open(t, vfs.OS, one)
	must.Pass(t, a.publish(s), b.publish(s), exec.Command("cp", "-al", one, two).Run())
	finder, err := open(t, vfs.OS, two).NewFinder(t.Context()) // must not hold up the other store
	must.Pass(t, err, s.Remove("a"))
	defer finder.Close()
	_, err = s.Collect(t.Context(), freeRemoved(s))
	must.Pass(t, err)
	a.mustBeWhole(t, open(t, vfs.OS, two))
}

func TestOpenFilesAreBounded(t *testing.T) {
	s, a := open(t, vfs.OS, t.TempDir()), newImage("a", 0, 100, 1)
	must.Pass(t, a.publish(s))
	s.files.limit = 3
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			for range 500 {
				if _, err := s.Read(piece.Sum(a.pieces[rand.IntN(len(a.pieces))])); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	opened := 0
	for _, p := range s.table.Load().packs {
		if p.file != nil {
			opened++
		}
	}
	if opened > 3 {
		t.Fatalf("%d packs are open", opened)
	}
}

func TestAnIdleStoreKeepsNoPackOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, a := open(t, crashfs.New(1), "store"), newImage("a", 0, 100, 1)
		must.Pass(t, a.publish(s))
		for range 2 {
			a.mustBeWhole(t, s)
			time.Sleep(openFor)
			synctest.Wait()
			if slices.ContainsFunc(s.files.queue, func(p *pack) bool { return p.file != nil }) || len(s.files.queue) == 0 {
				t.Fatal("a pack is still open, or none was")
			}
		}
	})
}

func TestAskingForANearNameCondemnsNothing(t *testing.T) {
	s, a := open(t, crashfs.New(1), "store"), newImage("a", 0, 10, 1)
	must.Pass(t, a.publish(s))
	name := piece.Sum(a.pieces[0])
	near := name
	near[len(near)-1] ^= 1
	if got, err := s.Read(near); got != nil || !errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged) {
		t.Errorf("got %d bytes and %v", len(got), err)
	}
	if !s.Has(name) {
		t.Error("the sound piece counts as damaged")
	}
}

// A publisher does not send what Find has found, so binding must not miss it.
func TestAPieceThatIsFoundSoundIsHeldAgain(t *testing.T) {
	s, a := open(t, crashfs.New(1), "store"), newImage("a", 0, 10, 1)
	must.Pass(t, a.publish(s))
	name := piece.Sum(a.pieces[0])
	s.suspect(must.Get(s.recent().find(keyOf(name)))[0].location) // as after a passing read error
	plain, decodeErr := piece.Decode(nil, a.pieces[0])
	finder, err := s.NewFinder(t.Context())
	must.Pass(t, decodeErr, err)
	defer finder.Close()
	if found := finder.Find(Describe(plain))[0]; !found.Held || !s.Has(name) {
		t.Errorf("found: %v; held: %v", found, s.Has(name))
	}
}

func TestDamageStaysLocalAndIsRepaired(t *testing.T) {
	a, b := newImage("a", 0, 600, 1), newImage("b", 1000, 1010, 1)
	lastPack := func(s *Store) string { return s.path(packsDir, slices.Max(mustList(t, s, packsDir))) }
	for name, damage := range map[string]func(*Store){
		"piece":        func(s *Store) { flip(t, s, a.pieces[3]) },
		"root page":    func(s *Store) { flip(t, s, a.pieces[len(a.pieces)-1]) },
		"deleted pack": func(s *Store) { must.Pass(t, s.fs.Remove(lastPack(s))) },
		"cut pack":     func(s *Store) { rewrite(t, s, lastPack(s), func(d []byte) []byte { return d[:len(d)/2] }) },
		"pack's table": func(s *Store) {
			rewrite(t, s, lastPack(s), func(d []byte) []byte { d[len(d)-footerBytes-len(key{})-1]++; return d })
		},
		"record": func(s *Store) {
			rewrite(t, s, s.recordPath("a"), func(d []byte) []byte { return bytes.Replace(d, []byte(`"size":2`), []byte(`"size":3`), 1) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, crashfs.New(1), "store")
			must.Pass(t, b.publish(s), a.publish(s))
			damage(s)
			s = open(t, s.fs, "store")
			b.mustBeWhole(t, s)
			found, err := s.Verify(t.Context())
			if err != nil || len(found) != 1 || found[0].Name != "a" {
				t.Fatal(found, err)
			}
			for _, stored := range a.pieces {
				if got, err := s.Read(piece.Sum(stored)); !bytes.Equal(got, stored) && (got != nil || !errors.Is(err, ErrNotFound)) {
					t.Fatalf("a read gave wrong bytes, or %v", err)
				}
			}
			w, err := s.NewWriter()
			must.Pass(t, err)
			for _, stored := range a.pieces {
				must.Pass(t, w.Add(piece.Sum(stored), stored))
			}
			must.Pass(t, w.Commit(), s.Restore(a.Record))
			_, err = s.Collect(t.Context(), freeRemoved(s)) // must keep the good copy
			must.Pass(t, err)
			s = open(t, s.fs, "store")
			a.mustBeWhole(t, s)
			if found, err := s.Verify(t.Context()); err != nil || len(found)+len(s.recent().unreadable) > 0 {
				t.Fatal(found, err)
			}
		})
	}
}

func TestVerifyReadsARemovedImageThatIsHeld(t *testing.T) {
	s, a := open(t, crashfs.New(1), "store"), newImage("a", 0, 5, 1)
	must.Pass(t, a.publish(s), s.Remove("a"))
	flip(t, s, a.pieces[3])
	if found, err := s.Verify(t.Context()); err != nil || len(found) != 0 {
		t.Fatal(found, err)
	}
	if found, err := s.Verify(t.Context(), a.Digest, a.Digest); err != nil || len(found) != 1 || !found[0].Removed || len(found[0].Pieces) != 1 {
		t.Fatal(found, err)
	}
}

// An origin that refills an empty disk takes in every removal at once, and must still stop promptly.
func TestALongListOfRemovalsSharesItsSyncs(t *testing.T) {
	disk, names, syncs := crashfs.New(1), make([]string, 1000), 0
	s := open(t, disk, "store")
	for i := range names {
		names[i] = fmt.Sprint("rc", i)
	}
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.Sync || op.Kind == crashfs.SyncDir {
			syncs++
		}
		return nil
	})
	must.Pass(t, s.Remove(names...))
	if removed, err := open(t, disk.Crash(), "store").Removed(); err != nil || len(removed) != len(names) || syncs > 16 {
		t.Fatalf("%d removals outlived a power loss, after %d syncs (%v)", len(removed), syncs, err)
	}
}

func TestClosestSharesMost(t *testing.T) {
	s := open(t, crashfs.New(1), "store")
	much, little := newImage("much", 0, 20, 1), newImage("little", 18, 40, 1)
	must.Pass(t, much.publish(s), little.publish(s))
	for _, c := range []struct {
		image testImage
		want  piece.Name
	}{{newImage("x", 5, 25, 1), much.Digest}, {newImage("x", 90, 95, 1), piece.Name{}}, {newImage("twin", 0, 20, 1), piece.Name{}}} {
		must.Pass(t, c.image.upload(s))
		if got := s.Closest(t.Context(), c.image.Record); got != c.want {
			t.Errorf("got %v; want %v", got, c.want)
		}
	}
}

func FuzzPackTable(f *testing.F) {
	f.Add(appendPackTable([]byte("\x00abc"), []packRow{{name: piece.Sum([]byte("\x00abc")), size: 4}}))
	f.Add([]byte("\x00\x00\x00\x00swbpack1"))
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := crashfs.New(1)
		must.Pass(t, disk.MkdirAll(packsDir, 0o777), vfs.ReplaceFile(disk, packsDir+"/a.pack", data, 0o666))
		rows, _, _ := readPackTable(disk, packsDir+"/a.pack")
		s := open(t, disk, ".")
		for _, row := range rows {
			if int(row.offset+row.size) > len(data) {
				t.Fatalf("accepted %+v", row)
			}
			if stored, err := s.Read(row.name); err == nil && piece.Sum(stored) != row.name {
				t.Fatal("read wrong bytes")
			}
		}
	})
}

func FuzzParseRecord(f *testing.F) {
	data, err := marshalRecord(newImage("a", 0, 1, 1).Record)
	must.Pass(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		body := fmt.Appendf(nil, `{"version":1,"record":%s,"sha256":"%s"}`, data, piece.Sum(data)) // gets past the checksum
		for _, data := range [][]byte{data, body} {
			if r, err := parseRecord(data); err == nil && (CheckName(r.Name) != nil || r.Size < 0) {
				t.Fatalf("accepted %+v", r)
			}
		}
	})
}

func benchmarkStore(b *testing.B, count, size int) (string, []piece.Name) {
	dir := b.TempDir()
	s, err := Open(vfs.OS, dir)
	must.Pass(b, err)
	w, err := s.NewWriter()
	must.Pass(b, err)
	names, stored := make([]piece.Name, count), make([]byte, size)
	for i := range names {
		copy(stored[1:], fmt.Sprint(i))
		names[i] = piece.Sum(stored)
		must.Pass(b, w.AddEncoded(names[i], stored, Content{}))
	}
	must.Pass(b, w.Commit())
	return dir, names
}

func BenchmarkRead(b *testing.B) {
	dir, names := benchmarkStore(b, 10_000, 24<<10)
	s := open(b, vfs.OS, dir)
	b.SetBytes(24 << 10)
	for b.Loop() {
		_, err := s.Read(names[rand.IntN(len(names))])
		must.Pass(b, err)
	}
}

func BenchmarkOpenWithTwoMillionPieces(b *testing.B) {
	dir, _ := benchmarkStore(b, 2_000_000, 16)
	b.ReportAllocs()
	for b.Loop() {
		_, err := Open(vfs.OS, dir)
		must.Pass(b, err)
	}
}
