package store

import (
	"bytes"
	"io/fs"
	"os"
	"path"
	"reflect"
	"slices"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/recipe"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// These files appear only in large stores, so the fixtures of test/formats lack them. A store ignores those that it cannot read.
// 0.7.0 wrote testdata/v1: the store of halfRemovedAndSaved, the ends of storedDonor's pieces, and the sample of one large image.

// withStored returns a store that has some folders of testdata/v1.
func withStored(t *testing.T, folders ...string) *crashfs.FS {
	disk, from := crashfs.New(1), os.DirFS("testdata/v1")
	for _, folder := range folders {
		must.Pass(t, disk.MkdirAll(path.Join("store", folder), 0o777))
		for _, name := range must.Get(fs.Glob(from, folder+"/*")) {
			must.Pass(t, vfs.ReplaceFile(disk, path.Join("store", name), must.Get(fs.ReadFile(from, name)), 0o666))
		}
	}
	return disk
}

func storedDonor(n int) []byte { return bytes.Repeat([]byte{byte(n + 1)}, 2*piece.BlockSize) }

func TestRunsAndSectionsOfVersion1AreUsed(t *testing.T) {
	disk, kept := withStored(t, packsDir, imagesDir, removedDir, tableDir, usesDir), newLeafyImage("b", numbers(0, 24, 2)...)
	s, before := openKept(t, disk), derivedFiles(t, disk)
	if !slices.ContainsFunc(s.recent().runs, func(r *run) bool { return r.saved != nil }) {
		t.Error("no saved run was opened")
	}
	for _, c := range s.sectionsOf(must.Get(s.outline(t.Context(), kept.Digest, kept.Size))) {
		if !s.loadSection(s.recent(), c.key).soundIn(s.recent(), rowSet{}) {
			t.Errorf("the section %x was not read", c.key)
		}
	}
	must.Pass(t, settle(s))
	if after := derivedFiles(t, disk); !slices.Equal(before, after) {
		t.Errorf("the files %v have become %v", before, after)
	}
	if collect(t, s).Rewritten == 0 {
		t.Error("gc moved nothing")
	}
	kept.mustBeWhole(t, bare(t, disk))
}

func TestEndsOfVersion1FindDonors(t *testing.T) {
	s := open(t, withStored(t, endsDir), "store")
	stored, w := piece.Raw.Encode(nil, storedDonor(7)), must.Get(s.NewWriter())
	must.Pass(t, w.Add(piece.Sum(stored), stored), w.Commit()) // one piece is too few for a file of its own
	if plan := s.Donors().Plans([][]uint64{recipe.Hashes(storedDonor(7))})[0]; !slices.Equal(plan.Donors, []piece.Name{piece.Sum(stored)}) {
		t.Errorf("the plan is %v", plan)
	}
}

func TestASampleOfVersion1IsTheOneThatItsIndexGives(t *testing.T) {
	m, old, fresh := newImage("large", 0, 5*maxSample/4, 1), open(t, withStored(t, samplesDir), "store"), open(t, crashfs.New(1), "store")
	must.Pass(t, m.upload(fresh))
	fresh.keepSample(t.Context(), m.Record)
	if !old.loadSample(m.Digest) || !reflect.DeepEqual(old.samples.of(m.Digest), fresh.samples.of(m.Digest)) {
		t.Error("the stored sample is unreadable, or differs")
	}
}
