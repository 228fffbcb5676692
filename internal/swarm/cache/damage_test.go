package cache

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// damages each turn one file's contents into others. other is the next file's.
var damages = map[string]func(own, other []byte) []byte{
	"flipped": func(own, _ []byte) []byte {
		for i := 100; i < len(own); i += 20011 {
			own[i] ^= 1
		}
		return own
	},
	"cut":     func(own, _ []byte) []byte { return own[:len(own)/2] },
	"emptied": func(_, _ []byte) []byte { return nil },
	"zeroed":  func(own, _ []byte) []byte { return make([]byte, len(own)) },
	"noise":   func(own, _ []byte) []byte { return randomBytes(9, len(own)) },
	"swapped": func(_, other []byte) []byte { return other },
	"stale table": func(own, other []byte) []byte {
		copy(own[:64*recordSize], other)
		return own
	},
}

// damage changes every segment in place.
func damage(t *testing.T, disk vfs.FS, change func(own, other []byte) []byte) {
	files, err := disk.ReadDir(testDir)
	must.Pass(t, err)
	contents := make([][]byte, len(files))
	for i, file := range files {
		contents[i], err = vfs.ReadFile(disk, filepath.Join(testDir, file.Name()))
		must.Pass(t, err)
	}
	for i, file := range files {
		f, err := disk.OpenFile(filepath.Join(testDir, file.Name()), os.O_RDWR|os.O_TRUNC, 0)
		must.Pass(t, err)
		_, err = f.WriteAt(change(slices.Clone(contents[i]), contents[(i+1)%len(files)]), 0)
		must.Pass(t, err)
		must.Pass(t, f.Close())
	}
}

// heals puts what is missing, as the swarm would, and expects it all on disk and advertised.
func (r *rig) heals(all pieces) {
	r.t.Helper()
	for name, stored := range all {
		if _, ok := r.Get(name, nil); !ok {
			r.Put(name, stored, Used)
		}
	}
	settle()
	r.forgetMemory()
	r.holds(all)
	if len(all.only(r.claims())) != len(all) {
		r.t.Fatalf("%d of %d pieces are advertised", len(r.claims()), len(all))
	}
}

func TestDamageWhileDownIsNeverAdvertisedAndHeals(t *testing.T) {
	t.Parallel()
	for name, change := range damages {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := crashfs.New(1)
				r := openRig(t, disk, 4<<20)
				all := r.fill(1, 100, 8000, Used)
				must.Pass(t, r.Close())
				damage(t, disk, change)
				hasty := openRig(t, disk.Kill(), 4<<20)
				hasty.hits(all) // beside the re-verification
				r = openRig(t, disk, 4<<20)
				settle()
				claimed := r.everClaimed()
				r.holds(all.only(claimed))
				if n := r.hits(all); n != len(claimed) || (name == "flipped" || name == "cut") && n < 30 {
					t.Fatalf("%d pieces can be read, and %d are advertised", n, len(claimed))
				}
				r.heals(all)
				must.Pass(t, r.Close())
				openRig(t, disk, 4<<20).holds(all) // the new copies win over the damaged ones
			})
		})
	}
}

func TestDamageWhileRunningIsAMissAndHeals(t *testing.T) {
	t.Parallel()
	for name, change := range damages {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := crashfs.New(1)
				r := openRig(t, disk, 4<<20)
				all := r.fill(1, 100, 8000, Used)
				settle()
				r.forgetMemory()
				damage(t, disk, change)
				n := r.hits(all)
				if settle(); len(r.claims()) != n || int(r.Stats().Damaged) != len(all)-n {
					t.Fatalf("%d pieces can be read, and %d are advertised; %+v", n, len(r.claims()), r.Stats())
				}
				r.heals(all)
			})
		})
	}
}

func TestRecheckDropsOnlyABadPiece(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, MinLimit)
		good, rotten, misnamed := []byte("good piece"), []byte("rotten piece"), piece.Name{1}
		r.Put(piece.Sum(good), good, Used)
		r.Put(piece.Sum(rotten), rotten, Used)
		r.Put(misnamed, good, Used)
		settle()
		damage(t, disk, func(own, _ []byte) []byte { return bytes.Replace(own, []byte("rotten"), []byte("ROTTEN"), 1) })
		for _, name := range r.claims() {
			r.Recheck(name)
		}
		if settle(); !slices.Equal(r.claims(), []piece.Name{piece.Sum(good)}) {
			t.Fatal(r.claims())
		}
	})
}

func TestTheFolderMayBeDeleted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 4<<20)
		all := r.fill(1, 100, 8000, Used)
		must.Pass(t, r.Close())
		must.Pass(t, disk.RemoveAll(testDir))
		r = openRig(t, disk, 4<<20)
		r.heals(all)
		must.Pass(t, disk.RemoveAll(testDir))
		settle()
		if stats := r.Stats(); stats.Bytes != 0 || len(r.claims()) != 0 || r.hits(all) != 0 {
			t.Fatalf("it still holds deleted files: %+v", stats)
		}
		r.heals(all)
		later := r.fill(2, 100, 8000, Used)
		settle()
		must.Pass(t, r.Close())
		r = openRig(t, disk, 4<<20)
		r.holds(all)
		r.holds(later)
	})
}

func FuzzParseTable(f *testing.F) {
	one := record{name: piece.Name{1}, worth: Share, offset: 2 * recordSize, size: 10, clock: 10}
	f.Add(one.appendTo(one.appendTo(nil)), int64(200))
	f.Add(one.appendTo(make([]byte, recordSize)), int64(0))
	f.Fuzz(func(t *testing.T, head []byte, fileSize int64) {
		records, _ := parseTable(head, fileSize)
		for _, r := range records {
			if r.worth > Share || r.size == 0 || r.size > piece.MaxStored || int64(r.offset)+int64(r.size) > fileSize {
				t.Fatalf("accepted %+v", r)
			}
			if again, _ := parseTable(r.appendTo(nil), fileSize); !slices.Equal(again, []record{r}) {
				t.Fatalf("%+v came back as %+v", r, again)
			}
		}
	})
}
