package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// Whatever happens to the runs, the stamps and the sections, the store answers as one that has only the packs.
func TestDerivedFilesNeverChangeAnAnswer(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		disk := crashfs.New(rapid.Uint64().Draw(r, "seed"))
		s, live, ever, earlier := openKept(t, disk), map[string]testImage{}, []testImage{}, map[string][]byte{}
		choose := func(r *rapid.T, among []string) string {
			if len(among) == 0 {
				r.Skip()
			}
			return among[rapid.IntRange(0, 1000).Draw(r, "which")%len(among)]
		}
		harm := func(r *rapid.T, change func(data []byte, at int) []byte) {
			path := choose(r, derivedFiles(t, disk))
			if data := must.Get(vfs.ReadFile(disk, path)); len(data) > 0 {
				overwrite(t, disk, path, change(data, rapid.IntRange(0, 1<<20).Draw(r, "at")%len(data)))
			}
		}
		r.Repeat(map[string]func(*rapid.T){
			"publish": func(r *rapid.T) {
				all := numbers(0, 24, 1)
				for _, at := range rapid.SliceOfN(rapid.IntRange(0, 23), 0, 12).Draw(r, "changed") {
					all[at] = rapid.IntRange(0, 60).Draw(r, "to")
				}
				m := newLeafyImage(fmt.Sprint("rc", len(ever)), all...)
				must.Pass(t, m.publish(s), s.Tidy(t.Context()))
				live[m.Name], ever = m, append(ever, m)
			},
			"remove": func(r *rapid.T) {
				name := choose(r, slices.Sorted(maps.Keys(live)))
				must.Pass(t, s.Remove(name))
				delete(live, name)
			},
			"collect": func(*rapid.T) { collect(t, s); must.Pass(t, s.Tidy(t.Context())) },
			"an earlier release collects": func(*rapid.T) {
				collect(t, open(t, withoutDerived{disk}, "store"))
				s = openKept(t, disk)
			},
			"crash":    func(*rapid.T) { disk = disk.Crash(); s = openKept(t, disk) },
			"flip":     func(r *rapid.T) { harm(r, func(data []byte, at int) []byte { data[at] ^= 1 << (at % 8); return data }) },
			"truncate": func(r *rapid.T) { harm(r, func(data []byte, at int) []byte { return data[:at] }) },
			"misplace": func(r *rapid.T) {
				other := must.Get(vfs.ReadFile(disk, choose(r, derivedFiles(t, disk))))
				harm(r, func([]byte, int) []byte { return other })
			},
			"put back": func(*rapid.T) {
				for path, data := range earlier {
					must.Pass(t, disk.MkdirAll(filepath.Dir(path), 0o777), vfs.ReplaceFile(disk, path, data, 0o666))
				}
				for _, path := range derivedFiles(t, disk) {
					earlier[path] = must.Get(vfs.ReadFile(disk, path))
				}
			},
			"": func(r *rapid.T) {
				truth := bare(t, disk)
				for _, m := range ever[max(0, len(ever)-4):] {
					got, want := must.Get(s.Missing(t.Context(), m.Record)), must.Get(truth.Missing(t.Context(), m.Record))
					if !maps.Equal(setOf(got), setOf(want)) {
						r.Fatalf("%s lacks %v, and not %v", m.Name, want, got)
					}
				}
				for _, m := range live {
					m.mustBeWhole(t, s)
				}
			},
		})
	})
}

// withoutDerived hides the folders that earlier releases do not know.
type withoutDerived struct{ vfs.FS }

func isDerived(path string) bool {
	return strings.Contains(path, "/"+tableDir) || strings.Contains(path, "/"+usesDir)
}

func (d withoutDerived) ReadDir(path string) ([]fs.DirEntry, error) {
	if isDerived(path) {
		return nil, fs.ErrNotExist
	}
	return d.FS.ReadDir(path)
}

func (d withoutDerived) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	if isDerived(path) {
		return nil, fs.ErrNotExist
	}
	return d.FS.OpenFile(path, flag, perm)
}

func TestNoFlippedBitInADerivedFileFreesAPieceOrHidesItsLoss(t *testing.T) {
	start := crashfs.New(1)
	_, removed, kept := halfRemovedAndSaved(t, start)
	for _, path := range derivedFiles(t, start) {
		data := must.Get(vfs.ReadFile(start, path))
		for at := 0; at < len(data); at += 1 + len(data)/100 {
			disk, damaged := start.Kill(), slices.Clone(data)
			damaged[at] ^= 1 << (at % 8)
			overwrite(t, disk, path, damaged)
			s := openKept(t, disk)
			collect(t, s)
			kept.mustBeWhole(t, bare(t, disk))
			if len(must.Get(s.Missing(t.Context(), removed.Record))) == 0 {
				t.Fatalf("with byte %d of %s changed, a freed image passes", at, path)
			}
		}
	}
}

// A checksum does not show a mistake that was made before it.
func TestAWrongSectionFreesNothingAndPassesNoVerify(t *testing.T) {
	disk := crashfs.New(1)
	s, _, kept := halfRemovedAndSaved(t, disk)
	sections := s.sectionsOf(must.Get(s.outline(t.Context(), kept.Digest, kept.Size)))
	root := must.Get(s.recent().find(keyOf(kept.Digest)))[0]
	wrong := rowSet{}
	wrong.add(root.pack, root.row)
	s.saveSection(s.recent(), sections[0].key, wrong)

	damaged := openKept(t, disk.Kill())
	flip(t, damaged, kept.pieces[0])
	if found := must.Get(damaged.Verify(t.Context())); len(found) != 1 || len(found[0].Pieces) != 1 {
		t.Errorf("verify found %v", found)
	}

	s = openKept(t, disk)
	wantRefusal(t, s, freeRemoved(s))
	if collect(t, s).Freed == 0 {
		t.Error("the next gc freed nothing")
	}
	kept.mustBeWhole(t, bare(t, disk))
}

func TestAWrongRunFreesNothing(t *testing.T) {
	disk := crashfs.New(1)
	s, _, kept := halfRemovedAndSaved(t, disk)
	s.pruneSections(nil)
	s = open(t, withoutDerived{disk}, "store")
	names := s.recent().runs[0].memory.Load()[byName]
	at := names.search(keyOf(piece.Sum(kept.pieces[0])))
	names[at].row++ // the next is the removed image's alone
	wantRefusal(t, s, freeRemoved(s))
	collect(t, s)
	kept.mustBeWhole(t, bare(t, disk))
}

func TestAPackThatChangesWhileTheStoreIsClosedIsReadAgain(t *testing.T) {
	for harm, change := range map[string]func(disk vfs.FS, path string, data []byte){
		"deleted": func(disk vfs.FS, path string, _ []byte) { must.Pass(t, disk.Remove(path)) },
		"cut":     func(disk vfs.FS, path string, data []byte) { overwrite(t, disk, path, data[:len(data)-1]) },
		"a wrong name": func(disk vfs.FS, path string, data []byte) {
			rows, _, _ := readPackTable(disk, path)
			data[rows[0].place.offset] ^= 1
			overwrite(t, disk, path, data)
		},
	} {
		disk := crashfs.New(1)
		s, _, kept := halfRemovedAndSaved(t, disk)
		path := s.recent().packs[must.Get(s.recent().find(keyOf(piece.Sum(kept.pieces[0]))))[0].pack].path
		backup := must.Get(vfs.ReadFile(disk, path))
		change(disk, path, slices.Clone(backup))
		s = openKept(t, disk)
		if err := settle(s); !errors.Is(err, ErrIncomplete) {
			t.Errorf("with a pack %s: %v", harm, err)
		}
		must.Pass(t, s.Tidy(t.Context()))
		overwrite(t, disk, path, backup)
		must.Pass(t, settle(openKept(t, disk)))
	}
}

func TestASectionDoesNotHideAPieceThatReadsWrong(t *testing.T) {
	s, _, kept := halfRemovedAndSaved(t, crashfs.New(1))
	flip(t, s, kept.pieces[0])
	if _, err := s.Read(piece.Sum(kept.pieces[0])); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
	if missing := must.Get(s.Missing(t.Context(), kept.Record)); len(missing) != 1 || missing[0].Name != piece.Sum(kept.pieces[0]) {
		t.Errorf("it lacks %v", missing)
	}
	must.Pass(t, kept.upload(s), settle(s))
}

func TestSavingAndCollectingSurviveACrashAtEveryStep(t *testing.T) {
	start := crashfs.New(2)
	s := open(t, start, "store")
	s.packBytes = 1200
	gone, kept := newLeafyImage("gone", numbers(0, 24, 1)...), newLeafyImage("kept", numbers(0, 24, 2)...)
	must.Pass(t, gone.publish(s), kept.publish(s), s.Remove("gone"))
	work := func(disk vfs.FS) error {
		s, err := tryKept(disk)
		if err == nil {
			err = settle(s)
		}
		if err == nil {
			_, err = s.Collect(t.Context(), Plan{Free: []string{"gone"}})
		}
		if err == nil {
			err = settle(s)
		}
		return err
	}
	run := func(disk *crashfs.FS) {
		_ = work(disk) // it is meant to fail
		for _, after := range []*crashfs.FS{disk.Kill(), disk.Crash()} {
			kept.mustBeWhole(t, openKept(t, after.Kill()))
			must.Pass(t, work(after))
			kept.mustBeWhole(t, bare(t, after))
		}
	}
	t.Logf("%d crashes, %d errors", start.CrashEach(run), start.FailEach(syscall.EIO, run))
}

func TestEveryReleasesStoreMigratesThoughItIsKilled(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"} {
		start, from := crashfs.New(1), os.DirFS(filepath.Join("../../../test/formats/testdata", release))
		for _, folder := range []string{packsDir, imagesDir, removedDir} {
			must.Pass(t, start.MkdirAll("store/"+folder, 0o777))
			for _, path := range must.Get(fs.Glob(from, "store/"+folder+"/*")) {
				must.Pass(t, vfs.ReplaceFile(start, path, must.Get(fs.ReadFile(from, path)), 0o666))
			}
		}
		must.Pass(t, start.SyncDir("store"), start.SyncDir("/"))
		want := must.Get(open(t, start, "store").Images())
		migrate := func(disk vfs.FS) (*Store, error) {
			s, err := openWith(disk, "store", limits{saveRows: 1, spillRows: 2, leastLeaves: 1, leaves: 1}, true)
			if err != nil {
				return nil, err
			}
			return s, settle(s)
		}
		start.CrashEach(func(disk *crashfs.FS) {
			_, _ = migrate(disk) // it is meant to fail
			for _, after := range []*crashfs.FS{disk.Kill(), disk.Crash()} {
				s, err := migrate(after)
				must.Pass(t, err)
				if damage := must.Get(s.Verify(t.Context())); len(want) == 0 || len(must.Get(s.Images())) != len(want) || len(damage) > 0 {
					t.Fatalf("%s: of %d images, these are damaged: %v", release, len(want), damage)
				} else if slices.ContainsFunc(s.recent().runs, func(r *run) bool { return r.saved == nil }) || len(mustList(t, s, tableDir)) != len(s.recent().runs)+1 {
					t.Fatalf("%s: it has %d runs, and the files %v", release, len(s.recent().runs), mustList(t, s, tableDir))
				}
			}
		})
	}
}

func TestAStoreThatCannotBeWrittenStillServes(t *testing.T) {
	for state, spoil := range map[string]func(*crashfs.FS){
		"full": func(disk *crashfs.FS) { disk.SetCapacity(disk.Used()) },
		"read-only": func(disk *crashfs.FS) {
			disk.SetHook(func(op crashfs.Op) error {
				if op.Changes() {
					return syscall.EROFS
				}
				return nil
			})
		},
	} {
		disk, m := crashfs.New(1), newLeafyImage("a", numbers(0, 200, 1)...)
		must.Pass(t, m.publish(open(t, disk, "store")))
		spoil(disk)
		s := openKept(t, disk)
		if m.mustBeWhole(t, s); settle(s) != nil || len(derivedFiles(t, disk)) > 0 {
			t.Errorf("%s: %v, and it wrote %v", state, settle(s), derivedFiles(t, disk))
		}
	}
}

func TestWorkFollowsWhatHasChanged(t *testing.T) {
	disk, all := crashfs.New(1), numbers(0, 600, 1)
	s, first := openKept(t, disk), newLeafyImage("first", all...)
	s.limits.saveRows = 1 // or the last pack's table is read at a start
	must.Pass(t, first.publish(s), settle(s))
	if reads := countReads(disk, crashfs.Read, func() { s = openKept(t, disk); must.Pass(t, settle(s)) }); reads != 1 {
		t.Errorf("a restart read the packs %d times, and not only for the root page", reads)
	}

	all[300], all[301] = 1000, 1001
	second := newLeafyImage("second", all...)
	must.Pass(t, second.upload(s))
	const twoSections = 2 * 8 * 2
	if reads := countReads(disk, crashfs.Read, func() { must.Pass(t, s.Bind(second.Record)) }); reads > 1+twoSections {
		t.Errorf("a change to one leaf of 200 read %d pages", reads)
	}

	must.Pass(t, s.Remove("first"))
	if collect(t, s).Rewritten == 0 {
		t.Fatal("gc moved nothing")
	}
	s = openKept(t, disk)
	if reads := countReads(disk, crashfs.Read, func() { must.Pass(t, settle(s)) }); reads != 1 {
		t.Errorf("after gc had moved some pieces, the image was counted with %d reads", reads)
	}
}

func TestManyPacksMakeFewRuns(t *testing.T) {
	s := openKept(t, crashfs.New(1))
	for i := range 200 {
		must.Pass(t, newLeafyImage("", 3*i, 3*i+1, 3*i+2).upload(s), s.Tidy(t.Context()))
		if runs := len(s.recent().runs); runs > 6 || len(mustList(t, s, tableDir)) > runs+1 {
			t.Fatalf("%d packs have %d runs, and the files %v", i+1, runs, mustList(t, s, tableDir))
		}
	}
}

func TestALargeFolderIsListedOnlyWhenItMayHaveChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, first := crashfs.New(1), newImage("first", 0, 1, 1)
		s := open(t, disk, "store")
		must.Pass(t, first.upload(s))
		model := s.path(packsDir, mustList(t, s, packsDir)[0])
		for range manyPacks {
			must.Pass(t, disk.Link(model, s.path(packsDir, newPackName())))
		}
		idle := func(seconds int) {
			for range seconds {
				time.Sleep(time.Second)
				must.Get(s.refresh())
			}
		}
		idle(5)
		if listings := countReads(disk, crashfs.ReadDir, func() { idle(30) }); listings > 0 {
			t.Errorf("it was listed %d times", listings)
		}
		for n := 1; n <= 2; n++ { // the second leaves the folder's time as it is
			m := newImage("next", n, n+1, 1)
			must.Pass(t, m.upload(open(t, disk, "store")))
			m.mustBeReadable(t, s)
		}
		time.Sleep(openFor)
	})
}

func TestAKeptStoreTakesInItsOwnPacksWithoutListingALargeFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, first := crashfs.New(1), newImage("first", 0, 1, 1)
		s := openKept(t, disk)
		defer s.Close()
		must.Pass(t, first.publish(s))
		model := s.path(packsDir, mustList(t, s, packsDir)[0])
		for range manyPacks {
			must.Pass(t, disk.Link(model, s.path(packsDir, newPackName())))
		}
		for range 5 {
			time.Sleep(time.Second)
			must.Get(s.refresh())
		}
		own, foreign := newImage("own", 1, 2, 1), newImage("foreign", 2, 3, 1)
		if listings := countReads(disk, crashfs.ReadDir, func() { must.Pass(t, own.publish(s)) }); listings > 0 {
			t.Errorf("it was listed %d times", listings)
		}
		own.mustBeWhole(t, s)

		// Neither of these changes the folder's time.
		must.Pass(t, foreign.upload(open(t, disk, s.dir)))
		time.Sleep(coarsestTime + time.Millisecond)
		foreign.mustBeReadable(t, s)
		freed := newImage("freed", 3, 4, 1)
		must.Pass(t, freed.publish(s), s.Remove(freed.Name))
		must.Get(s.Collect(t.Context(), Plan{Free: []string{freed.Name}}))
		if s.Has(piece.Sum(freed.pieces[0])) {
			t.Error("it has a piece that it has freed")
		}
		time.Sleep(openFor)
	})
}

// The collection asks for the names to mark, to post its guard, and before each pause. A publish comes just after each of those.
func TestAPublishBesideACollectionNeitherWaitsNorLosesAPiece(t *testing.T) {
	for moment := range 3 {
		disk := crashfs.New(1)
		s, removed, kept := halfRemovedAndSaved(t, disk)
		again, plan, calls := removed, freeRemoved(s), 0
		again.Name = "again"
		plan.Named = func() []Record {
			if calls++; calls-1 == moment {
				must.Pass(t, again.publish(s))
			}
			return nil
		}
		must.Get(s.Collect(t.Context(), plan))
		again.mustBeWhole(t, bare(t, disk))
		kept.mustBeWhole(t, bare(t, disk))
	}
}

func TestACollectionStopsIfAPackThatItCountsOnGoes(t *testing.T) {
	disk := crashfs.New(1)
	s, kept := open(t, disk, "store"), newImage("kept", 0, 2, 1)
	must.Pass(t, kept.publish(s))
	w := must.Get(s.NewWriter())
	for _, stored := range kept.pieces {
		must.Pass(t, w.Add(piece.Sum(stored), stored))
	}
	must.Pass(t, w.Commit())
	calls := 0
	_, err := s.Collect(t.Context(), Plan{Named: func() []Record {
		if calls++; calls == 2 { // it has chosen the newer copies
			must.Pass(t, disk.Remove(s.path(packsDir, mustList(t, s, packsDir)[1])))
		}
		return nil
	}})
	if kept.mustBeWhole(t, bare(t, disk)); !errors.Is(err, ErrPublishing) {
		t.Errorf("got %v", err)
	}
}

func TestALeaseOutlivesTheRunsThatItBeganWith(t *testing.T) {
	s, old := must.Get(openWith(vfs.OS, t.TempDir(), tinyLimits, true)), newLeafyImage("old", numbers(0, 24, 1)...)
	defer s.Close()
	must.Pass(t, old.publish(s), settle(s))
	lease, first := must.Get(s.NewLease(t.Context())), s.recent().runs[0]
	defer lease.Close()
	must.Pass(t, newLeafyImage("next", numbers(100, 124, 1)...).publish(s), settle(s))
	if _, err := first.saved.file.Size(); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("a merged run's file gives %v", err)
	}
	if held := reliances["find"](t, lease, old); len(held) != len(old.pieces) {
		t.Errorf("the lease finds %d of %d pieces", len(held), len(old.pieces))
	}
}
