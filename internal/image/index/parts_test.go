package index

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

// file is a disk or a part, with so many pieces. Its last piece ends inside a block.
type file struct {
	name   string
	pieces int
}

// join builds an image whose files' trees differ in depth, and returns its entries by file.
func join(t *testing.T, files ...file) (*Index, *memory, []Part, [][]Entry) {
	t.Helper()
	_, m := build(t, standardShape, nil, 0)
	emit := func(name piece.Name, stored []byte) error { m.pages[name] = stored; return nil }
	var trees []Tree
	var parts []Part
	var all [][]Entry
	for i, f := range files {
		entries, size := randomEntries(uint64(i), f.pieces)
		if f.pieces > 0 {
			entries[f.pieces-1].Length -= 7
			size = entries[f.pieces-1].End()
		}
		b := NewBuilder(emit)
		b.shape = shape{minLeaf: 2, maxLeaf: 4, inner: 4}
		for _, e := range entries {
			must.Pass(t, b.Add(e))
		}
		trees, parts, all = append(trees, must.Get(b.FinishTree(size))), append(parts, Part{Name: f.name, Size: size}), append(all, entries)
	}
	parts = parts[1:]
	must.Get(PlaceParts(trees[0].Size, parts))
	for i, p := range parts {
		for e := range all[i+1] {
			all[i+1][e].Offset += p.Offset
		}
	}
	return New(m, must.Get(Join(emit, trees[0], parts, trees[1:])), trees[0].Size), m, parts, all
}

func TestAWalkCoversThePartsAndACommitKeepsNone(t *testing.T) {
	for _, files := range [][]file{
		{{"", 100}, {"a", 1}, {"b", 0}, {"c", 10}},
		{{"", 1}, {"memory", 100}},
		{{"", 1}, {"a", 1}},
		{{"", 0}, {"a", 3}},
		{{"", 3}, {"a", 0}},
	} {
		x, _, parts, entries := join(t, files...)
		if got := must.Get(x.Parts(t.Context(), piece.Need{})); !slices.Equal(got, parts) {
			t.Errorf("%v: the parts are %v", files, got)
		}
		var walked []Entry
		must.Pass(t, x.Walk(t.Context(), piece.Bulk, nil, func(e Entry) error { walked = append(walked, e); return nil }))
		if !slices.Equal(walked, slices.Concat(entries...)) {
			t.Errorf("%v: a walk found %v", files, walked)
		}
		for i, p := range parts {
			if got := must.Get(x.Lookup(t.Context(), piece.Need{}, nil, p.Offset, p.Size)); !slices.Equal(got, entries[i+1]) {
				t.Errorf("%v: the part %s has %v", files, p.Name, got)
			}
		}
		var end int64
		must.Pass(t, x.Unchanged(t.Context(), func(Range) (bool, error) { return false, nil }, func(r Reusable) error {
			if end = r.End(); r.Leaf && r.Length == x.Size() { // N3564
				t.Errorf("%v: a commit would keep the disk's root as a leaf", files)
			}
			return nil
		}))
		if end != x.Size() {
			t.Errorf("%v: a disk of %d bytes would keep what ends at %d", files, x.Size(), end)
		}
	}
}

func TestAPartKeepsItsOffsetWhileTheFilesGrow(t *testing.T) {
	small, large := []Part{{Name: "a"}, {Name: "b", Size: 1}}, []Part{{Name: "a", Size: 64 << 30}, {Name: "b", Size: 1 << 40}}
	must.Get(PlaceParts(1, small))
	must.Get(PlaceParts(200<<30, large))
	if small[0].Offset != large[0].Offset || small[1].Offset != large[1].Offset {
		t.Errorf("%v have moved to %v", small, large)
	}
	if _, err := PlaceParts(MaxSize-1, small); err == nil {
		t.Error("parts fit after the largest disk")
	}
}

// A root whose bytes have been altered must not crash its reader, nor give it a row that is not a whole file.
func TestEveryAlterationOfARootWithPartsIsRefusedOrWellFormed(t *testing.T) {
	x, m, _, _ := join(t, file{"", 5}, file{"a", 0}, file{"b", 5})
	root := must.Get(piece.Decode(nil, must.Get(m.Get(context.Background(), piece.Ref{Name: x.Digest()}, piece.Need{}))))
	for at := range root {
		for value := range 256 {
			altered := bytes.Clone(root)
			altered[at] = byte(value)
			for _, data := range [][]byte{altered, altered[:at+1]} {
				p, err := parsePage(data)
				if err == nil && p.parts != nil && slices.ContainsFunc(p.rows, func(r row) bool { return !slices.Contains(p.files(), Range{r.start, r.length}) }) {
					t.Fatalf("%x gives %+v", data, p)
				}
			}
		}
	}
	if _, _, err := new(Opener).Open(piece.Raw.Encode(nil, root), Branch{Length: x.Size(), Level: int(root[1])}); err == nil {
		t.Error("a page below the root has parts")
	}
}
