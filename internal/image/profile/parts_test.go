package profile

import (
	"fmt"
	"slices"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

// snapshot makes an image with one part. A disk with no contents has only zeros. offsets has the place of each content.
func (f *fixture) snapshot(disk, memory []int) (_ *index.Index, offsets map[int]int64) {
	w := must.Get(f.store.NewWriter())
	diskSize, offsets := int64(1+len(disk))*piece.BlockSize, map[int]int64{}
	parts := []index.Part{{Name: "memory", Size: int64(len(memory)) * piece.BlockSize}}
	must.Get(index.PlaceParts(diskSize, parts))
	tree := func(contents []int, place index.Range) index.Tree {
		builder := index.NewBuilder(w.Add)
		for i, content := range contents {
			stored := fmt.Appendf([]byte{0}, "content %d", content)
			entry := index.Entry{Offset: int64(i) * piece.BlockSize, Length: piece.BlockSize, Ref: piece.Ref{Name: piece.Sum(stored), Size: uint32(len(stored))}}
			must.Pass(f, w.Add(entry.Ref.Name, stored), builder.Add(entry))
			f.contents[entry.Ref.Name], offsets[content] = content, place.Offset+entry.Offset
		}
		return must.Get(builder.FinishTree(place.Length))
	}
	digest := must.Get(index.Join(w.Add, tree(disk, index.Range{Length: diskSize}), parts, []index.Tree{tree(memory, parts[0].Range())}))
	must.Pass(f, w.Commit())
	return index.New(f.store, digest, diskSize), offsets
}

func reading(offsets map[int]int64, contents ...[]int) (b Boot) {
	for _, content := range slices.Concat(contents...) {
		b.Offsets = append(b.Offsets, offsets[content])
	}
	return b
}

// N3460: above a disk of zeros, the root was taken for a leaf, and no boot was inherited.
func TestOnePlanCoversTheDiskAndThePartsAndIsInherited(t *testing.T) {
	for _, disk := range [][]int{count(0, 10), nil} {
		f := newFixture(t)
		old, offsets := f.snapshot(disk, count(100, 200))
		next, _ := f.snapshot(disk, slices.Concat(count(180, 200), count(100, 180)))
		read := slices.Concat(count(150, 155), disk, count(190, 193))
		booted := Generation{old, []Boot{reading(offsets, read)}}
		f.want("hot", f.hot(f.compile(booted)), read)
		inherited := f.compile(Generation{Index: next}, booted)
		if inherited == nil {
			t.Fatalf("with the disk %v, there is no plan", disk)
		}
		f.want("inherited", f.hot(inherited), read)
	}
}

func TestOnlyAScanOfEveryFileIsACopy(t *testing.T) {
	f := newFixture(t)
	for _, disk := range [][]int{count(0, MinSweep), nil} {
		memory := count(1000, 1000+4*MinSweep)
		x, offsets := f.snapshot(disk, memory)
		must.Get(x.Lookup(t.Context(), piece.Need{}, nil, 0, index.MaxSize))
		if reading(offsets, disk, memory[:MinSweep]).IsCopy(x) || !reading(offsets, disk, memory).IsCopy(x) {
			t.Errorf("with a disk of %d pieces, a start is taken for a copy, or the reverse", len(disk))
		}
	}
}
