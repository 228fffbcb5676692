package publish

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source"
	"swarmboot/internal/image/store"
)

// A PartFile supplies one of an image's parts, byte for byte.
type PartFile struct{ Name, Path string }

// CheckParts refuses parts that no image can have. It does not look at their files.
func CheckParts(parts []PartFile) error {
	names := make([]string, len(parts))
	for i, p := range parts {
		names[i] = p.Name
	}
	return index.CheckPartNames(names)
}

// partInputs are the open files of an image's parts, in the order of their names.
type partInputs struct {
	table  []index.Part
	inputs []*input
}

// openParts comes before the disk is read, and prove after every file has been. So there is a time during which all of them stood still.
func openParts(ctx context.Context, files []PartFile) (parts partInputs, _ error) {
	for _, file := range slices.SortedFunc(slices.Values(files), func(a, b PartFile) int { return cmp.Compare(a.Name, b.Name) }) {
		in, err := source.OpenBytes(ctx, file.Path)
		if err != nil {
			parts.end()
			return parts, fmt.Errorf("part %s: %w", file.Name, err)
		}
		parts.table = append(parts.table, index.Part{Name: file.Name, Size: in.Size})
		parts.inputs = append(parts.inputs, &input{Input: in, rereadable: in.Rereadable()})
	}
	return parts, nil
}

func (p partInputs) end() {
	for _, in := range p.inputs {
		in.end()
	}
}

func (p partInputs) prove() error {
	for i, in := range p.inputs {
		if err := in.Prove(in.Size); err != nil {
			return fmt.Errorf("part %s: %w", p.table[i].Name, err)
		}
	}
	return nil
}

// encodeAfter encodes a disk and then the parts, and returns the image's digest and the disk's size.
func (p partInputs) encodeAfter(ctx context.Context, disk *input, maker *pieceMaker, report func(Progress)) (digest piece.Name, size int64, _ error) {
	sum := tally{report: report, Progress: Progress{Total: disk.Size}}
	for _, part := range p.table {
		if disk.Size >= 0 {
			sum.Total += part.Size
		}
	}
	diskTree, err := sum.encode(ctx, disk, maker)
	if err != nil {
		return digest, 0, err
	} else if _, err := index.PlaceParts(diskTree.Size, p.table); err != nil {
		return digest, 0, err
	}
	trees := make([]index.Tree, len(p.inputs))
	for i, in := range p.inputs {
		in.cutting, in.placed = disk.cutting, p.table[i].Offset
		trees[i], err = sum.encode(ctx, in, maker)
		if err != nil {
			return digest, 0, err
		}
	}
	if err := p.showRoots(disk, maker.to); err != nil {
		return digest, 0, err
	}
	pages := newPageWriter(maker.to)
	digest, err = index.Join(pages.add, diskTree, p.table, trees)
	added, pagesErr := pages.wait()
	sum.show(Progress{Added: added})
	return digest, diskTree.Size, cmp.Or(err, pagesErr)
}

// showRoots asks once more for each file's root page, which may be that of another team's image.
// An origin takes that as proof that the publisher has the page, but remembers only the latest questions.
func (p partInputs) showRoots(disk *input, to Destination) error {
	if len(p.inputs) == 0 {
		return nil
	}
	var roots []store.Content
	for _, in := range append([]*input{disk}, p.inputs...) {
		plain, err := piece.Decode(nil, in.root)
		if err != nil {
			return err
		}
		roots = append(roots, store.Describe(plain))
	}
	to.Find(roots...)
	return nil
}

// A tally is the progress of the files that are finished.
type tally struct {
	Progress
	report func(Progress)
}

// show reports and returns the sum with one more file's progress.
func (t *tally) show(file Progress) Progress {
	sum := t.Progress
	sum.Done += file.Done
	sum.Data += file.Data
	sum.Known += file.Known
	sum.Unread += file.Unread
	sum.Added += file.Added
	if t.report != nil {
		t.report(sum)
	}
	return sum
}

func (t *tally) encode(ctx context.Context, in *input, maker *pieceMaker) (index.Tree, error) {
	var last Progress
	tree, err := encode(ctx, in, maker, func(file Progress) { last = t.show(file) })
	t.Progress = last
	return tree, err
}
